<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>org.quillhouse</groupId>
  <artifactId>test-provider</artifactId>
  <version>1.0</version>
  <packaging>pom</packaging>
  <description>Fetches an OpenID Connect provider, whose libraries must not meet a node's.</description>

  <dependencies>
    <dependency>
      <groupId>no.nav.security</groupId>
      <artifactId>mock-oauth2-server</artifactId>
      <version>6.0.2</version>
    </dependency>
  </dependencies>
</project>
