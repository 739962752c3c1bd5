<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wayline</groupId>
    <artifactId>wayline-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>wayline-backup</artifactId>
  <description>Backup, restore and the checks of a recovery, on any store</description>

  <dependencies>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
  </dependencies>
</project>
