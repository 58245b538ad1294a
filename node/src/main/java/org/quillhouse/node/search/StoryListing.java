package org.quillhouse.node.search;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;

/// One page of the story list.
///
/// @param partial whether stories may be missing
/// @param cursor null on the last page
/// @param count of all pages together, or null if it was not asked for
/// @param desks the same for each desk, in a list of ready stories
public record StoryListing(
    List<StorySummary> stories,
    boolean partial,
    @Nullable String cursor,
    @Nullable Long count,
    Map<String, StoryCount> desks) {}
