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

  <artifactId>ember-testbed</artifactId>
  <description>Runs a scenario with one process for each phone, shaped links and faults.</description>

  <dependencies>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-phone</artifactId>
    </dependency>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>ember</groupId>
      <artifactId>ember-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.jnr</groupId>
      <artifactId>jnr-posix</artifactId>
      <version>3.1.20</version>
    </dependency>
    <dependency>
      <groupId>net.bytebuddy</groupId>
      <artifactId>byte-buddy</artifactId>
      <version>1.18.3</version>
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
