package org.quillhouse.sync.node.ranges;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.sync.node.replica.LastChangeTimes;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.StoredStories;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.sync.node.storage.StoryMerge;
import org.quillhouse.sync.node.storage.StoryMerge.NoWrite;
import org.quillhouse.sync.node.storage.StoryMerge.Outcome;
import org.quillhouse.sync.node.storage.StoryMerge.Write;
import org.quillhouse.sync.node.story.StoryCache;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.StoredStory;

/// Puts a range's stories on this node's disk, as [StoryMerge] says. For the node's thread, but the
/// checking is done off it.
///
/// It writes only stories that are out of memory, and none can be loaded from the moment that its
/// disk is read until the write is durable. Any other is only compared.
final class RangeWriter implements GroupCommit.Writer {
  /// Whole stories of one shard, from one source.
  ///
  /// @param generation nothing is written unless the shard is still in it, and it must have been
  ///   settled in it. Otherwise it may have been deleted, or a dropped story may have a write under
  ///   way.
  /// @param claim what the source said of its replica as it read them
  /// @param isOfAPass whether they are a stretch of the shard in the order of their keys, and not
  ///   stories that were asked for by name
  record Delivery(
      Shard shard,
      int generation,
      Peer source,
      Completeness claim,
      List<StoredStory> stories,
      boolean isOfAPass) {
    long sizeBytes() {
      return stories.stream().mapToLong(StoredStory::sizeBytes).sum();
    }
  }

  private record Unwritten(Delivery delivery, Map<String, Write> writes, Runnable done) {}

  private final NodeContext context;
  private final GroupCommit commit;
  private final StoryCache stories;
  private final HeapBudget heapBudget;
  private final LastChangeTimes lastChangeTimes;
  private final BiConsumer<Shard, String> onLogWritten;
  private final Queue<Unwritten> queue = new ArrayDeque<>();

  /// The stories that are reserved, each with what waits for the end of its write.
  private final Map<String, List<Runnable>> reserved = new HashMap<>();

  RangeWriter(
      NodeContext context,
      GroupCommit commit,
      StoryCache stories,
      HeapBudget heapBudget,
      LastChangeTimes lastChangeTimes,
      BiConsumer<Shard, String> onLogWritten) {
    this.context = context;
    this.commit = commit;
    this.stories = stories;
    this.heapBudget = heapBudget;
    this.lastChangeTimes = lastChangeTimes;
    this.onLogWritten = onLogWritten;
  }

  /// @param done is told of each story of which the disk still lacks something, and why
  void write(Delivery delivery, Consumer<Map<String, NoWrite>> done) {
    for (StoredStory story : delivery.stories()) {
      List<Runnable> waiting = reserved.get(story.story());
      if (waiting != null) {
        // It is on its way from the other source.
        waiting.add(() -> write(delivery, done));
        return;
      }
    }
    var waiting = new ArrayList<Runnable>();
    var left = new LinkedHashMap<String, NoWrite>();
    var taken = new ArrayList<String>();
    for (StoredStory story : delivery.stories()) {
      if (stories.reserve(story.story())) {
        reserved.put(story.story(), waiting);
        taken.add(story.story());
      }
    }
    var loan = new HeapLoan(heapBudget);
    Runnable release =
        () -> {
          loan.close();
          for (String story : taken) {
            reserved.remove(story);
            stories.release(story);
          }
          waiting.forEach(Runnable::run);
          done.accept(left);
        };
    boolean takesUnsaved =
        delivery.shard().takesUnsavedFrom(delivery.source().name(), delivery.claim());
    var merge = new StoryMerge(context.shards(), context.checksum(), takesUnsaved);
    Predicate<String> isArchived = context.archivedStories();
    Set<String> unloadable = stories.unloadable().keySet();
    Function<String, StoryMerge> merges =
        story -> {
          // Only the story in memory can tell whether an edit came too late (R23).
          StoryMerge own = isArchived.test(story) ? merge.ofSavedOnly() : merge;
          return unloadable.contains(story) ? own.shorteningLog() : own;
        };
    context.readInBulk(
        disk -> mergeAll(disk, merges, delivery, loan),
        outcomes -> {
          var writes = new LinkedHashMap<String, Write>();
          for (int i = 0; i < outcomes.size(); i++) {
            String story = delivery.stories().get(i).story();
            switch (outcomes.get(i)) {
              case Write write when reserved.get(story) == waiting -> writes.put(story, write);
              case Write _ -> left.put(story, NoWrite.MUST_BE_LOADED);
              case NoWrite.NOTHING_NEW -> {}
              case NoWrite why -> left.put(story, why);
            }
          }
          if (writes.isEmpty()) {
            release.run();
            return;
          }
          if (queue.isEmpty()) {
            commit.add(this);
          }
          queue.add(new Unwritten(delivery, writes, release));
        });
  }

  /// One full range at a time, since the keys in the same write wait for it.
  @Override
  public void gather(List<Disk.Change> changes, List<Runnable> whenDurable) {
    long bytes = 0;
    do {
      Unwritten next = queue.remove();
      Shard shard = next.delivery().shard();
      if (shard.generation() == next.delivery().generation()) {
        bytes += next.delivery().sizeBytes();
        next.writes()
            .forEach((story, write) -> {
              changes.addAll(write.changes());
              if (write.form() != StoryForm.QUIET) {
                // Already now, since a round may read the new digest before the write is confirmed.
                shard.digests().setForm(story, write.form());
              }
            });
        whenDurable.add(() -> onDurable(next.delivery(), next.writes()));
      }
      whenDurable.add(next.done());
    } while (!queue.isEmpty()
        && bytes + queue.element().delivery().sizeBytes() <= Protocol.MAX_RANGE_BYTES);
    if (!queue.isEmpty()) {
      commit.add(this);
    }
  }

  private void onDurable(Delivery delivery, Map<String, Write> writes) {
    long epochMillis = context.clock().epochMillis();
    Shard shard = delivery.shard();
    writes.forEach((story, write) -> {
      shard.digests().change(story, write.had(), write.digest());
      shard.digests().setForm(story, write.form());
      stories.onCopied(story);
      if (write.had() == write.digest()) {
        return;
      }
      lastChangeTimes.note(story, epochMillis);
      if (write.form() != StoryForm.QUIET) {
        onLogWritten.accept(shard, story);
      }
      if (delivery.isOfAPass()) {
        context.onStoryCopied(story);
      } else {
        context.onStoryStateWritten(story);
        context.onStoryChanged(story, write.time().orElse(new ChangeTime(0, epochMillis)));
      }
    });
    context.meters().add(Meter.RANGE_STORIES_TOTAL, writes.size());
  }

  private List<Outcome> mergeAll(
      Disk.View disk, Function<String, StoryMerge> merges, Delivery delivery, HeapLoan loan) {
    List<StoredStory> sent = delivery.stories();
    boolean hasNone = delivery.isOfAPass() && !sent.isEmpty() && hasNoneOf(disk, sent);
    int shard = delivery.shard().placement().shard();
    var outcomes = new ArrayList<Outcome>(sent.size());
    long rewrittenBytes = 0;
    for (StoredStory story : sent) {
      if (context.shards().of(story.story()) != shard || story.digest() == 0) {
        outcomes.add(NoWrite.DAMAGED);
      } else if (!tryBorrow(loan, rewrittenBytes + StoredStories.bytesToDecode(story))) {
        outcomes.add(NoWrite.NOT_NOW);
      } else {
        StoryMerge merge = merges.apply(story.story());
        long keptBytes = rewrittenBytes;
        LongPredicate hasRoomFor = bytes -> tryBorrow(loan, keptBytes + bytes);
        outcomes.add(hasNone ? merge.ontoNothing(story) : merge.onto(disk, story, hasRoomFor));
        if (outcomes.getLast() instanceof Write write) {
          rewrittenBytes += Math.max(0, write.sizeBytes() - story.sizeBytes());
        }
      }
    }
    return outcomes;
  }

  /// Small work is not counted, and work that needs more than its share must still be done.
  private boolean tryBorrow(HeapLoan loan, long bytes) {
    return bytes <= HeapBudget.SMALL_BYTES
        || loan.tryGrowTo(Math.min(bytes, heapBudget.copyingBytes()));
  }

  /// One look at their whole stretch of keys, which in a refill is empty.
  private static boolean hasNoneOf(Disk.View disk, List<StoredStory> some) {
    byte[] from = DiskLayout.storyPrefix(some.getFirst().story());
    byte[] last = from;
    for (StoredStory story : some.subList(1, some.size())) {
      byte[] next = DiskLayout.storyPrefix(story.story());
      if (Arrays.compareUnsigned(last, next) >= 0) {
        return false;
      }
      last = next;
    }
    return !disk.read(from, DiskLayout.keyAfter(some.getLast().story()), Iterator::hasNext);
  }
}
