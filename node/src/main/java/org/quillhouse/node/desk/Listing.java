package org.quillhouse.node.desk;

import java.util.List;

/// The desk's answer, latest first.
///
/// @param partial whether stories may be missing, because for some shard no home was both in reach
///   and up to date
public record Listing(List<Card> stories, boolean partial) {}
