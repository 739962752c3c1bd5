<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wayline</groupId>
    <artifactId>wayline-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>wayline-simulator</artifactId>
  <description>A fault-injecting object store that speaks S3</description>

  <dependencies>
  </dependencies>
</project>
