package org.quillhouse.node.search;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;

/// What the homes have answered to one question, in its order.
///
/// @param partial whether stories may be missing, because for some shard no home was both in reach
///   and up to date
/// @param counts by desk
/// @param readers as in [PartialResult]
/// @param slots for each shard, which of its homes answered
record SearchResult(
    List<StorySummary> stories,
    boolean partial,
    Map<String, StoryCount> counts,
    Set<String> readers,
    List<Integer> slots) {}
