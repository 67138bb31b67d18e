<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>halyard</groupId>
    <artifactId>halyard</artifactId>
    <version>0.3.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>halyard-node</artifactId>
  <description>Runs an engine or a gateway: its command, JVM flags and warm-up.</description>

  <dependencies>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-adapter</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
