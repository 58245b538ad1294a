package org.quillhouse.node.search.index;

import java.util.Map;
import org.quillhouse.sync.Shards;

/// How many stories there are in some set.
///
/// @param digest changes whenever the set does
public record StoryCount(int count, int digest) {
  /// The stories that match in one shard.
  ///
  /// @param desk in lower case. Only ready stories are counted by desk, and for others this is
  ///   empty.
  public record Part(int shard, String desk, StoryCount stories) {}

  public static int digestOf(String story) {
    return (int) Shards.hash(story);
  }

  /// The digest of one desk's stories, or of all if `desk` is empty.
  public static int digestOf(String desk, Map<String, StoryCount> byDesk) {
    return desk.isEmpty()
        ? byDesk.values().stream().mapToInt(StoryCount::digest).sum()
        : byDesk.getOrDefault(desk, new StoryCount(0, 0)).digest;
  }

  public StoryCount plus(StoryCount other) {
    return new StoryCount(count + other.count, digest + other.digest);
  }
}
