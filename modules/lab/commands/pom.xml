<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>halyard</groupId>
    <artifactId>halyard</artifactId>
    <version>0.4.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>halyard-lab-commands</artifactId>
  <description>The commands that test and measure a venue.</description>

  <dependencies>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-testbed</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-simulator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-dialects</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-book</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-reference-book</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
  </dependencies>
</project>
