<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wayline</groupId>
    <artifactId>wayline-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>wayline-cluster</artifactId>
  <description>Starts a store and servers as local processes</description>

  <dependencies>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-server</artifactId>
    </dependency>
  </dependencies>
</project>
