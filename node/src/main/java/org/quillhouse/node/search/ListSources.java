package org.quillhouse.node.search;

import java.util.List;

/// The copies from which a page of the story list came.
///
/// @param slots for each shard, which of its homes answered
/// @param dating the sum of those homes' [PartialResult#datings]
record ListSources(List<Integer> slots, long dating) {
  /// Any will do.
  static final ListSources ANY = new ListSources(List.of(), 0);

  /// Those of a page that is made of two answers. If they differ, no later page can match both.
  ListSources and(ListSources other) {
    return equals(other) ? this : new ListSources(slots, 0);
  }
}
