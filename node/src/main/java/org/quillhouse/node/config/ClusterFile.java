package org.quillhouse.node.config;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Member;

/// `DIR/cluster.json`, which tells scripts and commands where everything is. Paths are absolute.
///
/// @param ca a PEM file, or null without TLS
public record ClusterFile(List<Entry> nodes, @Nullable String ca) {
  public static final String NAME = "cluster.json";

  public record Entry(String name, String rack, String url, String config, String data) {
    public Member member() {
      return new Member(name, rack, url);
    }
  }

  public static ClusterFile read(Path dir) {
    return Json.read(dir.resolve(NAME), ClusterFile.class);
  }
}
