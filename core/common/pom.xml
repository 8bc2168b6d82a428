<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foldlake</groupId>
    <artifactId>foldlake-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>foldlake-common</artifactId>
  <description>Error codes shared by the servers and the client</description>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
