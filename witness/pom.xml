<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.chainmail</groupId>
    <artifactId>chainmail</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>chainmail-witness</artifactId>
  <dependencies>
    <dependency>
      <groupId>org.chainmail</groupId>
      <artifactId>chainmail-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>org.chainmail</groupId>
      <artifactId>chainmail-storage</artifactId>
    </dependency>
  </dependencies>
</project>
