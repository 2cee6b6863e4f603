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

  <artifactId>genlock-cli</artifactId>
  <description>The genlock command.</description>

  <properties>
    <allowed.modules>*:genlock-core,*:genlock-location,*:genlock-protocol,*:genlock-client,*:genlock-transform,*:genlock-aggregate,*:genlock-registry,*:genlock-store,*:genlock-gateway,*:genlock-ingest,*:genlock-history,*:genlock-training,*:genlock-backup,*:genlock-launcher</allowed.modules>
  </properties>

  <dependencies>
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
      <artifactId>genlock-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-ingest</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-training</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-backup</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.genlock</groupId>
      <artifactId>genlock-launcher</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>me.tongfei</groupId>
      <artifactId>progressbar</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
