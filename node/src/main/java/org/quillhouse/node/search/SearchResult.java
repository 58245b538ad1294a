package org.quillhouse.node.search;

import java.util.List;
import org.quillhouse.node.search.index.StorySummary;

/// The story list's answer, latest first.
///
/// @param partial whether stories may be missing, because for some shard no home was both in reach
///   and up to date
public record SearchResult(List<StorySummary> stories, boolean partial) {}
