package org.quillhouse.node.search;

import java.util.List;
import java.util.Map;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;

/// What the homes have answered to one question, in its order.
///
/// @param partial whether stories may be missing, because for some shard no home was both in reach
///   and up to date
/// @param counts by desk
/// @param readers as in [PartialResult]
record SearchResult(
    List<StorySummary> stories,
    boolean partial,
    Map<String, StoryCount> counts,
    Map<String, Integer> readers,
    ListSources sources) {
  static final SearchResult NOTHING =
      new SearchResult(List.of(), true, Map.of(), Map.of(), ListSources.ANY);

  /// Changes whenever the counted stories of this desk do, or with no desk those of any.
  int digestOf(String desk) {
    return StoryCount.digestOf(desk, counts);
  }

  /// The same for the restricted matches, on any desk, whose lists have one of these labels.
  int restrictedDigestOf(List<String> labels) {
    return labels.stream().mapToInt(it -> readers.getOrDefault(it, 0)).sum();
  }
}
