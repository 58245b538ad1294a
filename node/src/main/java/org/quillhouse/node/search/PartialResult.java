package org.quillhouse.node.search;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.sync.Shards;

/// One home's share of a [SearchResult].
///
/// @param covered the shards, of those asked for, for which nobody else need be asked
/// @param counts how many match in each shard, if that was asked
/// @param readers the labels of those who may read a restricted story that belongs on the page,
///   each with a digest of those stories
/// @param datings for each covered shard, a number that changes if its stories may be dated anew
record PartialResult(
    List<StorySummary> stories,
    List<Integer> covered,
    List<StoryCount.Part> counts,
    Map<String, Integer> readers,
    Map<Integer, Long> datings,
    AccessSeen access) {
  static final PartialResult NOTHING =
      new PartialResult(List.of(), List.of(), List.of(), Map.of(), Map.of(), AccessSeen.NONE);

  /// What a home is asked.
  record Request(SearchQuery question, List<Integer> shards) {
    Request {
      Objects.requireNonNull(question);
      shards.forEach(shard -> Objects.checkIndex(shard, Shards.MAX_COUNT));
    }
  }
}
