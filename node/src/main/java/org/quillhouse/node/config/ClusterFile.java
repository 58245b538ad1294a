package org.quillhouse.node.config;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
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

  /// If `dir` has been copied or moved, paths into its old place are given as paths into `dir`. So
  /// work on a copy never changes the original.
  public static ClusterFile read(Path dir) {
    ClusterFile file = Json.read(dir.resolve(NAME), ClusterFile.class);
    UnaryOperator<String> here = path -> file.moved(path, dir);
    return new ClusterFile(
        file.nodes.stream()
            .map(it ->
                new Entry(it.name, it.rack, it.url, here.apply(it.config), here.apply(it.data)))
            .toList(),
        file.ca == null ? null : here.apply(file.ca));
  }

  private String moved(String path, Path dir) {
    for (Entry node : nodes) {
      String inside = "/nodes/" + node.name + "/node.json";
      if (node.config.endsWith(inside)) {
        String old = node.config.substring(0, node.config.length() - inside.length());
        if (path.startsWith(old + "/")) {
          return dir + path.substring(old.length());
        }
      }
    }
    return path;
  }
}
