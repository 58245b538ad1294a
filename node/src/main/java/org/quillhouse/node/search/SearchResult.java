package org.quillhouse.node.search;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
    ListSources sources,
    AccessSeen access) {
  static final SearchResult NOTHING =
      new SearchResult(List.of(), true, Map.of(), Map.of(), ListSources.ANY, AccessSeen.NONE);

  /// This answer about the open stories, with one about restricted ones.
  SearchResult plus(SearchResult restricted) {
    var sums = new TreeMap<>(counts);
    restricted.counts.forEach((desk, count) -> sums.merge(desk, count, StoryCount::plus));
    return new SearchResult(
        Stream.concat(stories.stream(), restricted.stories.stream()).toList(),
        partial || restricted.partial,
        sums,
        readers,
        sources.and(restricted.sources),
        access);
  }

  /// With only some of its stories. It is partial if any are gone, since they used up the limit.
  SearchResult keeping(Predicate<StorySummary> isKept) {
    List<StorySummary> kept = stories.stream().filter(isKept).toList();
    return kept.size() == stories.size()
        ? this
        : new SearchResult(kept, true, counts, readers, sources, access);
  }

  /// Changes whenever the counted stories of this desk do, or with no desk those of any.
  int digestOf(String desk) {
    return StoryCount.digestOf(desk, counts);
  }

  /// The same for the restricted matches, on any desk, whose lists have one of these labels.
  int restrictedDigestOf(List<String> labels) {
    return labels.stream().mapToInt(it -> readers.getOrDefault(it, 0)).sum();
  }
}
