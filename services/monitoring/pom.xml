<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foldlake</groupId>
    <artifactId>foldlake-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>foldlake-monitoring</artifactId>
  <description>Metrics, health checks, diagnosis and the web console</description>
  <dependencies>
    <dependency>
      <groupId>io.foldlake</groupId>
      <artifactId>foldlake-http</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.foldlake</groupId>
      <artifactId>foldlake-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>1.10.0</version>
    </dependency>
  </dependencies>
</project>
