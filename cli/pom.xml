<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.quillhouse</groupId>
    <artifactId>quillhouse</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>quillhouse-cli</artifactId>
  <description>The quillhouse command.</description>

  <dependencies>
    <dependency>
      <groupId>org.quillhouse</groupId>
      <artifactId>quillhouse-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.quillhouse</groupId>
      <artifactId>quillhouse-laptop</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.httpcomponents.client5</groupId>
      <artifactId>httpclient5</artifactId>
      <version>5.6.5</version>
    </dependency>
  </dependencies>
</project>
