package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.storage.DiskLayout;

/// Ends the doubts of [PendingChanges]: it compares a shard's digests in the index with those on
/// the disk, and has the stories that differ indexed again. For the [Indexer]'s thread.
///
/// A turn's shards are shown together, since each showing writes a segment that must later be
/// merged. That costs as much as indexing dozens of stories, and most shards lack one or two.
final class ShardComparer {
  interface Reindexer {
    void reindex(String story, long digest) throws IOException, InterruptedException;
  }

  /// A shard that is being compared, and its stories that were found to differ.
  private record Comparison(int shard, int doubts, Deque<Map.Entry<String, Long>> differing) {}

  private final StoryIndex index;
  private final Shards shards;
  private final RocksDisk disk;
  private final PendingChanges changes;
  private final Clock clock;
  private final Reindexer reindexer;
  private @Nullable Comparison comparison;
  private int lastCompared;

  ShardComparer(
      StoryIndex index,
      Shards shards,
      RocksDisk disk,
      PendingChanges changes,
      Clock clock,
      Reindexer reindexer) {
    this.index = index;
    this.shards = shards;
    this.disk = disk;
    this.changes = changes;
    this.clock = clock;
    this.reindexer = reindexer;
  }

  /// Goes on with the shards that are in doubt, and says whether any may be left. The index must
  /// have been refreshed since it was last changed.
  boolean takeTurn(long deadlineMillis) throws IOException, InterruptedException {
    var finished = new ArrayList<Comparison>();
    Comparison current = comparison == null ? next(finished) : comparison;
    while (current != null && clock.nowMillis() < deadlineMillis) {
      Map.Entry<String, Long> story = current.differing().poll();
      if (story == null) {
        finished.add(current);
        current = next(finished);
      } else {
        reindexer.reindex(story.getKey(), story.getValue());
      }
    }
    comparison = current;
    if (!finished.isEmpty()) {
      index.refresh();
    }
    finished.forEach(done -> changes.onCompared(done.shard(), done.doubts()));
    return current != null;
  }

  /// It stops short of the shards that are `finished`, which are in doubt until they are shown.
  private @Nullable Comparison next(List<Comparison> finished) throws IOException {
    for (int tried = 0; tried < shards.count(); tried++) {
      int shard = (lastCompared + 1) % shards.count();
      if (!finished.isEmpty() && shard == finished.getFirst().shard()) {
        return null;
      }
      lastCompared = shard;
      int doubts = changes.doubtsAbout(shard);
      if (doubts > 0) {
        return new Comparison(shard, doubts, differing(shard));
      }
    }
    return null;
  }

  /// Removes from the index what the disk no longer has, and gives what the index lacks.
  private Deque<Map.Entry<String, Long>> differing(int shard) throws IOException {
    Map<String, Long> onDisk = disk.readNow(DiskLayout.digestsPrefix(shard), DiskLayout::digests);
    for (Map.Entry<String, Long> indexed : index.digestsIn(shard).entrySet()) {
      if (!onDisk.containsKey(indexed.getKey())) {
        index.remove(indexed.getKey());
      }
      onDisk.remove(indexed.getKey(), indexed.getValue());
    }
    onDisk.keySet().removeIf(story -> !Names.isValid(story));
    return new ArrayDeque<>(onDisk.entrySet());
  }
}
