package org.quillhouse.sync.node.access;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// The users and groups that a story is restricted to.
public record AccessList(Map<String, AccessLevel> users, Map<String, AccessLevel> groups) {
  public AccessList {
    users = Collections.unmodifiableMap(new TreeMap<>(users));
    groups = Collections.unmodifiableMap(new TreeMap<>(groups));
  }

  /// The highest that the user, or any of their groups, is given.
  AccessLevel levelOf(Authenticator.Pass pass) {
    return pass.groups().stream()
        .map(it -> groups.getOrDefault(it, AccessLevel.NONE))
        .reduce(
            users.getOrDefault(pass.user(), AccessLevel.NONE),
            BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /// Whether this gives each name in `other` at least as much.
  public boolean includes(AccessList other) {
    return includes(users, other.users) && includes(groups, other.groups);
  }

  private static boolean includes(Map<String, AccessLevel> given, Map<String, AccessLevel> other) {
    return other.entrySet().stream()
        .allMatch(it -> given.getOrDefault(it.getKey(), AccessLevel.NONE).includes(it.getValue()));
  }

  void write(ByteWriter out) {
    for (Map<String, AccessLevel> levels : List.of(users, groups)) {
      out.writeVarint(levels.size());
      levels.forEach((name, level) -> {
        out.writeString(name);
        out.writeString(level.name());
      });
    }
  }

  static AccessList read(ByteReader in) {
    return new AccessList(readLevels(in), readLevels(in));
  }

  private static Map<String, AccessLevel> readLevels(ByteReader in) {
    var levels = new TreeMap<String, AccessLevel>();
    for (int left = in.readInt(); left > 0; left--) {
      levels.put(in.readString(), AccessLevel.valueOf(in.readString()));
    }
    return levels;
  }
}
