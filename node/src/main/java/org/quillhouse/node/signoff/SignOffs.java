package org.quillhouse.node.signoff;

import static java.util.Comparator.comparing;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.Edit;

/// One story's sign-offs at one moment, each once, and how they bear on each other. Immutable.
final class SignOffs {
  /// A sign-off as callers see it. The last three grow as later sign-offs are made.
  ///
  /// @param conflictsWith the others that follow the same sign-off as this one
  /// @param withdrawn whether it was followed while under embargo, and so never goes out
  record Summary(
      String id,
      String story,
      String uri,
      int revision,
      Kind kind,
      @Nullable String follows,
      String by,
      Instant signedAt,
      @Nullable Words words,
      SortedMap<String, String> fields,
      String reason,
      List<String> followedBy,
      List<String> conflictsWith,
      boolean withdrawn) {}

  private final Map<String, Statement> byId = new TreeMap<>();
  private final Map<String, List<String>> followers = new HashMap<>();

  SignOffs(List<Edit.SignOff> edits) {
    for (Edit.SignOff edit : edits) {
      Statement statement = Statement.decode(edit.statement());
      byId.put(statement.id(), statement);
    }
    byId.forEach((id, statement) -> {
      if (statement.follows() != null) {
        followers.computeIfAbsent(statement.follows(), _ -> new ArrayList<>()).add(id);
      }
    });
  }

  Optional<Statement> find(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  /// Earliest first, in an order that all nodes agree on.
  List<Summary> summaries() {
    return byId.values().stream()
        .sorted(comparing(Statement::signedAt).thenComparingInt(Statement::revision))
        .map(this::summaryOf)
        .toList();
  }

  Summary summaryOf(Statement statement) {
    String id = statement.id();
    List<String> followedBy = followersOf(id);
    return new Summary(
        id,
        statement.story(),
        Ninjs.uriOf(statement),
        statement.revision(),
        statement.kind(),
        statement.follows(),
        statement.by(),
        statement.signedAt(),
        statement.words(),
        statement.fields(),
        statement.reason(),
        followedBy,
        followersOf(statement.follows()).stream().filter(other -> !other.equals(id)).toList(),
        followedBy.stream()
            .flatMap(later -> find(later).stream())
            .anyMatch(later -> statement.isEmbargoedAt(later.signedAt())));
  }

  private List<String> followersOf(@Nullable String id) {
    return id == null ? List.of() : followers.getOrDefault(id, List.of());
  }
}
