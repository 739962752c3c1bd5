<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wayline</groupId>
    <artifactId>wayline-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>wayline-examples</artifactId>
  <description>An example pipeline on the Java client</description>

  <dependencies>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-cluster</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- Has that jar built first, without putting it on the class path. -->
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-client-shaded</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <!-- What an older application pins, for the test of the shaded client. -->
          <execution>
            <id>copy-pinned-jars</id>
            <phase>process-test-resources</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/pinned</outputDirectory>
              <artifactItems>
                <artifactItem>
                  <groupId>io.netty</groupId>
                  <artifactId>netty-common</artifactId>
                  <version>4.1.141.Final</version>
                </artifactItem>
                <artifactItem>
                  <groupId>io.netty</groupId>
                  <artifactId>netty-transport</artifactId>
                  <version>4.1.141.Final</version>
                </artifactItem>
                <artifactItem>
                  <groupId>com.google.protobuf</groupId>
                  <artifactId>protobuf-java</artifactId>
                  <version>3.25.8</version>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
