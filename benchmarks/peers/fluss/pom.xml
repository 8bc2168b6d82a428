<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foldlake</groupId>
    <artifactId>foldlake-peers</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>foldlake-peer-fluss</artifactId>
  <description>Apache Fluss under the peer and host workloads</description>
  <dependencies>
    <dependency>
      <groupId>org.apache.fluss</groupId>
      <artifactId>fluss-server</artifactId>
      <version>1.0.0</version>
    </dependency>
    <dependency>
      <groupId>org.apache.fluss</groupId>
      <artifactId>fluss-client</artifactId>
      <version>1.0.0</version>
    </dependency>
    <!-- The projections of the host workload need Arrow's schema classes. -->
    <dependency>
      <groupId>org.apache.arrow</groupId>
      <artifactId>arrow-vector</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
