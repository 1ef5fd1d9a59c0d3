<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.chainmail</groupId>
    <artifactId>chainmail</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>chainmail-scim</artifactId>
  <dependencies>
    <dependency>
      <groupId>org.chainmail</groupId>
      <artifactId>chainmail-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>com.unboundid.product.scim2</groupId>
      <artifactId>scim2-sdk-common</artifactId>
      <version>6.1.1</version>
    </dependency>
    <dependency>
      <groupId>org.chainmail</groupId>
      <artifactId>chainmail-authority</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
