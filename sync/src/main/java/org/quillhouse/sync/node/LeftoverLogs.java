package org.quillhouse.sync.node;

import java.util.ArrayDeque;
import java.util.Queue;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.cluster.ShardTable;
import org.quillhouse.sync.node.story.StoryCache;

/// Settles the stories that were in use when this node last stopped, a few each second, once it has
/// caught up. Such a story keeps its log until it is next loaded, which for most is never. Until
/// then no range can carry it, and each reboot must compare it by itself (R5). For the node's
/// thread.
final class LeftoverLogs {
  private static final int STORIES_A_SECOND = 50;

  /// By then, those that people still use have been opened again.
  private static final int WAIT_SECONDS = 8;

  private final ShardTable shards;
  private final StoryCache stories;
  private final Queue<Leftover> queue = new ArrayDeque<>();
  private int secondsToWait = WAIT_SECONDS;

  private record Leftover(Shard shard, String story) {}

  LeftoverLogs(ShardTable shards, StoryCache stories) {
    this.shards = shards;
    this.stories = stories;
  }

  /// Call it once the disk has been read.
  void find() {
    for (Shard shard : shards.all()) {
      shard.digests().unsettled().forEach(story -> queue.add(new Leftover(shard, story)));
    }
  }

  /// Called each second.
  void sweep() {
    if (queue.isEmpty() || --secondsToWait > 0) {
      return;
    }
    for (int left = Math.min(queue.size(), STORIES_A_SECOND); left > 0; left--) {
      Leftover next = queue.remove();
      if (next.shard().isInSync()) {
        stories.useBriefly(next.story());
      } else if (next.shard().isHome()) {
        queue.add(next);
      }
    }
  }
}
