<?xml version="1.0" encoding="UTF-8"?>
<!-- A user's project, built by PackagingTest. The property `jdk` is the home of a JDK 17. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>consumer</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.fork>true</maven.compiler.fork>
    <maven.compiler.executable>${jdk}/bin/javac</maven.compiler.executable>
  </properties>

  <repositories>
    <repository>
      <id>wayline</id>
      <url>${project.baseUri}repository</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>dev.wayline</groupId>
      <artifactId>wayline-client</artifactId>
      <version>${wayline.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.4</version>
        <configuration>
          <executable>${jdk}/bin/java</executable>
          <commandlineArgs>-cp %classpath JobCycle</commandlineArgs>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
