<?xml version="1.0" encoding="UTF-8"?>
<!-- Resolves Feast's Java client, whose gRPC and protobuf versions conflict with the gateway's. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.genlock</groupId>
  <artifactId>feast-client-classpath</artifactId>
  <version>0.4.1</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency>
      <groupId>dev.feast</groupId>
      <artifactId>feast-serving-client</artifactId>
      <version>0.38.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
      </plugin>
    </plugins>
  </build>
</project>
