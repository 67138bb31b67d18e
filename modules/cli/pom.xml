<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>halyard</groupId>
    <artifactId>halyard</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>halyard-cli</artifactId>
  <description>The halyard command.</description>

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
      <artifactId>halyard-testbed</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>halyard</groupId>
      <artifactId>halyard-simulator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>halyard-cli</finalName>
  </build>

  <profiles>
    <!-- The launcher names a new folder for each build's jars, so that running nodes keep theirs. -->
    <profile>
      <id>launcher</id>
      <activation>
        <property>
          <name>halyard.lib</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <version>3.8.1</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputDirectory>${halyard.lib}</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
