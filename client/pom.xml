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

  <artifactId>genlock-client</artifactId>
  <description>The library for model servers and writers.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <allowed.modules>*:genlock-core,*:genlock-protocol,*:genlock-transform</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-protocol</artifactId>
    </dependency>
    <!-- Evaluates request views. A program whose manifests have one declares it too. -->
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-transform</artifactId>
      <optional>true</optional>
    </dependency>
  </dependencies>
</project>
