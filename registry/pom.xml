<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.genlock</groupId>
    <artifactId>genlock-parent</artifactId>
    <version>0.4.1</version>
  </parent>

  <artifactId>genlock-registry</artifactId>
  <description>The replicated registry: catalog, leases and placement.</description>

  <properties>
    <allowed.modules>*:genlock-core,*:genlock-protocol,*:genlock-transform,*:genlock-aggregate</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-transform</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-aggregate</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-grpc</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-metrics-default</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-testing</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
