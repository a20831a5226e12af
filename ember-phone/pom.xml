<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>ember</groupId>
    <artifactId>ember</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>ember-phone</artifactId>
  <description>The library that an app embeds: capture, durable storage and meetings.</description>

  <properties>
    <android.check.skip>false</android.check.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-disk</artifactId>
    </dependency>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-link</artifactId>
    </dependency>
    <dependency>
      <groupId>com.exceptionfactory.jagged</groupId>
      <artifactId>jagged-framework</artifactId>
    </dependency>
    <dependency>
      <groupId>com.exceptionfactory.jagged</groupId>
      <artifactId>jagged-x25519</artifactId>
    </dependency>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-server</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
