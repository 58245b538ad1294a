package org.quillhouse.cli.backup;

import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/// Since when each shard or story that a follower has left behind is incomplete. While shards move,
/// every round may leave out another, and yet none is far behind. For one thread.
final class Arrears {
  private final Map<Integer, Instant> shards = new HashMap<>();
  private final Map<String, Instant> stories = new HashMap<>();

  /// Everything else has all that was saved before this.
  private Instant others;

  Arrears(Instant completeAt) {
    others = completeAt;
  }

  /// A round that `began` then has copied all but these.
  void onRound(Instant began, Set<Integer> lateShards, Set<String> lateStories) {
    // Such a story may be in a shard that was behind.
    Instant ofNewStories = earliest(shards.values());
    stories.keySet().retainAll(lateStories);
    lateStories.forEach(it -> stories.putIfAbsent(it, ofNewStories));
    shards.keySet().retainAll(lateShards);
    lateShards.forEach(it -> shards.putIfAbsent(it, others));
    others = began;
  }

  /// A late story now has all that was saved before `askedAt`, and from now on goes with its shard.
  void onArrival(String story, Instant askedAt) {
    stories.remove(story);
    others = earliest(List.of(askedAt));
    shards.replaceAll((_, since) -> earliest(List.of(since)));
  }

  /// The folder has all that was saved before this.
  Instant completeAt() {
    return earliest(List.of(earliest(shards.values()), earliest(stories.values())));
  }

  private Instant earliest(Collection<Instant> times) {
    return Stream.concat(times.stream(), Stream.of(others)).min(Instant::compareTo).orElseThrow();
  }
}
