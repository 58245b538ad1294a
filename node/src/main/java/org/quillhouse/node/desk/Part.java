package org.quillhouse.node.desk;

import java.util.List;
import java.util.Objects;
import org.quillhouse.sync.Shards;

/// One home's share of a [Listing].
///
/// @param covered the shards, of those asked for, for which nobody else need be asked
record Part(List<Card> stories, List<Integer> covered) {
  static final Part NOTHING = new Part(List.of(), List.of());

  /// What a home is asked.
  record Request(Question question, List<Integer> shards) {
    Request {
      Objects.requireNonNull(question);
      shards.forEach(shard -> Objects.checkIndex(shard, Shards.COUNT));
    }
  }
}
