package org.quillhouse.sync.node;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.cluster.ShardTable;
import org.quillhouse.sync.node.story.StoryCache;

/// Settles the stories that have a log and are not in memory, a few each second, once their shard
/// is in sync. Those were in use when this node last stopped, or have come with a log from another.
/// Such a story keeps its log until it is next loaded, which for most is never. Until then it must
/// be loaded for each cover, and after each reboot with a home missing (R12). For the node's
/// thread.
final class LeftoverLogs {
  private static final int STORIES_A_SECOND = 50;

  /// By then, those that people still use have been opened again.
  private static final int WAIT_SECONDS = 7;

  private final ShardTable shards;
  private final StoryCache stories;
  private final SequencedSet<Leftover> queue = new LinkedHashSet<>();
  private int secondsToWait = WAIT_SECONDS;

  private record Leftover(Shard shard, String story) {}

  LeftoverLogs(ShardTable shards, StoryCache stories) {
    this.shards = shards;
    this.stories = stories;
  }

  /// Call it once the disk has been read.
  void find() {
    for (Shard shard : shards.all()) {
      shard.digests().unsettled().forEach(story -> add(shard, story));
    }
  }

  void add(Shard shard, String story) {
    queue.add(new Leftover(shard, story));
  }

  /// Called each second.
  void sweep() {
    if (secondsToWait > 0) {
      secondsToWait--;
      return;
    }
    for (int left = Math.min(queue.size(), STORIES_A_SECOND); left > 0; left--) {
      Leftover next = queue.removeFirst();
      if (next.shard().isInSync()) {
        stories.useBriefly(next.story());
      } else if (next.shard().isHome()) {
        queue.add(next);
      }
    }
  }
}
