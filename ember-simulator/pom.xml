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

  <artifactId>ember-simulator</artifactId>
  <description>Scenarios, the virtual-time runner, attacks, baseline policies and promise checkers.</description>

  <properties>
    <ember.floodHeap>2g</ember.floodHeap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-core</artifactId>
    </dependency>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-table</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.spullara.mustache.java</groupId>
      <artifactId>compiler</artifactId>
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
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>-Xmx${ember.floodHeap} -XX:+UseSerialGC</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
