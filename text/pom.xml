<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.quillhouse</groupId>
    <artifactId>quillhouse</artifactId>
    <version>1.0</version>
  </parent>

  <artifactId>quillhouse-text</artifactId>
  <description>The CRDT: edits, versions, runs, hold-back and their encoding.</description>
</project>
