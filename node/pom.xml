<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.quillhouse</groupId>
    <artifactId>quillhouse</artifactId>
    <version>1.0</version>
  </parent>

  <artifactId>quillhouse-node</artifactId>
  <description>The edges of a server: sockets, disk, membership, HTTP and sign-in.</description>

  <dependencies>
    <dependency>
      <groupId>org.quillhouse</groupId>
      <artifactId>quillhouse-sync</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.quillhouse</groupId>
      <artifactId>quillhouse-web</artifactId>
      <version>${project.version}</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
