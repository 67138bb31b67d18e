<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>halyard</groupId>
    <artifactId>halyard</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>halyard-web</artifactId>
  <description>Orders, queries and streams over HTTP and WebSocket.</description>

  <dependencies>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-adapter</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-load</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
      <version>4.2.21.Final</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
