<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foldlake</groupId>
    <artifactId>foldlake-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>foldlake-server</artifactId>
  <description>Committer, bucket owner, commit staging and table access</description>
  <dependencies>
    <dependency>
      <groupId>io.foldlake</groupId>
      <artifactId>foldlake-table</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.foldlake</groupId>
      <artifactId>foldlake-coordinator</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
