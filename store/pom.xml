<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wayline</groupId>
    <artifactId>wayline-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>wayline-store</artifactId>
  <description>The S3 adapter and the store probe</description>

  <dependencies>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-core</artifactId>
    </dependency>
  </dependencies>
</project>
