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
  public static final AccessList EMPTY = new AccessList(Map.of(), Map.of());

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

  /// The least that the lists give each name. Nobody is on it if there are none.
  public static AccessList commonTo(List<AccessList> lists) {
    return lists.stream()
        .reduce(
            (one, other) -> one.combined(other, BinaryOperator.minBy(Comparator.naturalOrder())))
        .orElse(EMPTY);
  }

  /// The most that any of the lists gives each name.
  static AccessList unionOf(List<AccessList> lists) {
    return lists.stream()
        .reduce(
            EMPTY,
            (one, other) -> one.combined(other, BinaryOperator.maxBy(Comparator.naturalOrder())));
  }

  AccessList atMost(AccessLevel most) {
    return combined(this, (level, _) -> most.includes(level) ? level : most);
  }

  /// The names to which this gives more than `other` does.
  AccessList beyond(AccessList other) {
    return combined(other, (level, given) -> given.includes(level) ? AccessLevel.NONE : level);
  }

  private AccessList combined(AccessList other, BinaryOperator<AccessLevel> rule) {
    return new AccessList(combined(users, other.users, rule), combined(groups, other.groups, rule));
  }

  private static Map<String, AccessLevel> combined(
      Map<String, AccessLevel> one,
      Map<String, AccessLevel> other,
      BinaryOperator<AccessLevel> rule) {
    var levels = new TreeMap<>(one);
    levels.putAll(other);
    levels.replaceAll((name, _) ->
        rule.apply(
            one.getOrDefault(name, AccessLevel.NONE), other.getOrDefault(name, AccessLevel.NONE)));
    levels.values().removeIf(AccessLevel.NONE::equals);
    return levels;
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
