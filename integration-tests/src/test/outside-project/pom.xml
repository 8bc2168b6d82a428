<?xml version="1.0" encoding="UTF-8"?>
<!-- A user's project, without Foldlake's parent. bin/lib/package-test.sh builds it outside the checkout. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>outside-project</artifactId>
  <version>1</version>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>
  <repositories>
    <repository>
      <id>foldlake</id>
      <url>${foldlake.repository}</url>
    </repository>
  </repositories>
  <profiles>
    <profile>
      <id>client</id>
      <dependencies>
        <dependency>
          <groupId>io.foldlake</groupId>
          <artifactId>foldlake-client</artifactId>
          <version>${foldlake.version}</version>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
