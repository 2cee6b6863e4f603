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

  <artifactId>genlock-launcher</artifactId>
  <description>Local clusters, the sizing of node processes, and the certificate authority.</description>

  <properties>
    <allowed.modules>*:genlock-core,*:genlock-protocol,*:genlock-client</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
  </dependencies>
</project>
