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

  <artifactId>genlock-backup</artifactId>
  <description>Backup, restore and salvage.</description>

  <properties>
    <allowed.modules>*:genlock-core,*:genlock-location,*:genlock-protocol,*:genlock-client,*:genlock-transform,*:genlock-aggregate,*:genlock-registry,*:genlock-store</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-location</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-registry</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-store</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-testing</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
