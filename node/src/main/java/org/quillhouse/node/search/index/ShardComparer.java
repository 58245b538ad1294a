package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.storage.DiskLayout;

/// Ends the doubts of [PendingChanges]: it compares a shard's digests in the index with those on
/// the disk, and has the stories that differ indexed again. For the [Indexer]'s thread.
///
/// A turn's shards are shown together, since each showing writes a segment that must later be
/// merged. That costs as much as indexing dozens of stories, and most shards lack one or two.
///
/// While it is *rebuilding*, after a start, a refill or a restore, it has helper threads for the
/// ordinary stories. They end with the turn, so none can put an old text over a newer one.
final class ShardComparer {
  /// The other half of the processors is for keystrokes, merges and the collector.
  static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  /// Each thread writes segments of its own, which is not worth it for fewer.
  private static final int STORIES_A_THREAD = 500;

  /// Further shards are compared while fewer stories than this are waiting to be indexed.
  private static final int STORIES_AHEAD = THREADS * 5_000;

  interface Reindexer {
    void reindex(String story, long digest) throws IOException, InterruptedException;

    /// The same on any thread, unless the story needs more than that thread can do by itself.
    boolean tryReindex(String story, long digest);
  }

  private record Differing(Comparison of, String story, long digest) {}

  /// A shard that is being compared, and how many of its stories are yet to be indexed.
  private record Comparison(int shard, int doubts, boolean wasUnknown, AtomicInteger left) {}

  private final StoryIndex index;
  private final List<Integer> order;
  private final RocksDisk disk;
  private final PendingChanges changes;
  private final Clock clock;
  private final Reindexer reindexer;
  private final Map<Integer, Comparison> comparisons = new HashMap<>();
  private final Queue<Differing> queue = new ConcurrentLinkedQueue<>();
  private final Queue<Differing> leftByHelpers = new ConcurrentLinkedQueue<>();
  private int place;

  ShardComparer(
      StoryIndex index,
      List<Integer> order,
      RocksDisk disk,
      PendingChanges changes,
      Clock clock,
      Reindexer reindexer) {
    this.index = index;
    this.order = order;
    this.disk = disk;
    this.changes = changes;
    this.clock = clock;
    this.reindexer = reindexer;
  }

  /// One home's index is enough for a whole answer. So each rack begins with another third of the
  /// shards, and after a restore search is whole in a third of the time.
  ///
  /// @param rack counted from 0
  static List<Integer> orderFor(int rack, Shards shards) {
    var order = new ArrayList<>(IntStream.range(0, shards.count()).boxed().toList());
    order.sort(Comparator.comparingLong(shard -> Shards.hash(shard.toString())));
    Collections.rotate(order, rack * order.size() / Placement.HOMES);
    return order;
  }

  boolean isRebuilding() {
    return changes.hasUnknownShards()
        || comparisons.values().stream().anyMatch(Comparison::wasUnknown);
  }

  /// Goes on with the shards that are in doubt, and says whether any may be left. The index must
  /// have been refreshed since anybody else changed it.
  boolean takeTurn(long deadlineMillis, int mostThreads) throws IOException, InterruptedException {
    boolean hasComparedAll = compareMore(deadlineMillis);
    int threads = Math.min(queue.size() / STORIES_A_THREAD, mostThreads);
    var factory = Thread.ofPlatform().name("search-rebuild").daemon().factory();
    try (var helpers = Executors.newThreadPerTaskExecutor(factory)) {
      for (int helper = 1; helper < threads; helper++) {
        helpers.execute(() -> help(deadlineMillis));
      }
      // At least one, however long the comparing took.
      do {
        Differing next = leftByHelpers.isEmpty() ? queue.poll() : leftByHelpers.poll();
        if (next == null) {
          break;
        }
        reindexer.reindex(next.story(), next.digest());
        next.of().left().decrementAndGet();
      } while (clock.nowMillis() < deadlineMillis);
    }
    showFinished();
    return !hasComparedAll || !comparisons.isEmpty();
  }

  private void help(long deadlineMillis) {
    for (Differing next; clock.nowMillis() < deadlineMillis && (next = queue.poll()) != null; ) {
      if (reindexer.tryReindex(next.story(), next.digest())) {
        next.of().left().decrementAndGet();
      } else {
        leftByHelpers.add(next);
      }
    }
  }

  private void showFinished() throws IOException {
    List<Comparison> finished =
        comparisons.values().stream().filter(it -> it.left().get() == 0).toList();
    if (!finished.isEmpty()) {
      index.refresh();
    }
    for (Comparison done : finished) {
      comparisons.remove(done.shard());
      changes.onCompared(done.shard(), done.doubts());
    }
  }

  /// Says whether it got round to every shard.
  private boolean compareMore(long deadlineMillis) throws IOException {
    int waiting = queue.size() + leftByHelpers.size();
    for (int tried = 0; tried < order.size(); tried++) {
      int shard = order.get(place);
      if (changes.isInDoubt(shard) && !comparisons.containsKey(shard)) {
        if (waiting >= STORIES_AHEAD || clock.nowMillis() >= deadlineMillis) {
          return false;
        }
        waiting += compare(shard);
      }
      place = (place + 1) % order.size();
    }
    return true;
  }

  /// Removes from the index what the disk no longer has, and queues what the index lacks.
  private int compare(int shard) throws IOException {
    boolean wasUnknown = changes.beginComparing(shard);
    int doubts = changes.doubtsAbout(shard);
    Map<String, Long> onDisk = disk.readNow(DiskLayout.digestsPrefix(shard), DiskLayout::digests);
    for (Map.Entry<String, Long> indexed : index.digestsIn(shard).entrySet()) {
      if (!onDisk.containsKey(indexed.getKey())) {
        index.remove(indexed.getKey());
      }
      onDisk.remove(indexed.getKey(), indexed.getValue());
    }
    onDisk.keySet().removeIf(story -> !Names.isValid(story));
    var comparison = new Comparison(shard, doubts, wasUnknown, new AtomicInteger(onDisk.size()));
    comparisons.put(shard, comparison);
    // In the disk's order, so that each of its blocks is read once.
    var inOrder = new TreeMap<byte[], Differing>(Arrays::compareUnsigned);
    onDisk.forEach((story, digest) ->
        inOrder.put(DiskLayout.storyPrefix(story), new Differing(comparison, story, digest)));
    queue.addAll(inOrder.values());
    return inOrder.size();
  }
}
