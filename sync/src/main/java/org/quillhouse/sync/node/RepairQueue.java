package org.quillhouse.sync.node;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.story.HostedStory;
import org.quillhouse.sync.node.story.StoryCache;

/// Copies stories from peers for `AntiEntropy`, a bounded number at a time for the whole node. What
/// a complete home has missed goes ahead of a shard that is copied whole. A story that somebody
/// opens does not come through here, and so does not wait.
final class RepairQueue {
  /// Copies must match within five seconds. Each story is handed between threads about a dozen
  /// times, which is slow on a busy machine unless many stories go together.
  private static final int STORIES_AT_ONCE = 256;

  /// So many whole stories go together however big they are. If more are asked for than fit, their
  /// sources keep starting to read them, and giving up for want of room.
  private static final int BIG_STORIES_AT_ONCE = 12;

  /// About how many of the latest copies decide [#typicalBytes].
  private static final int RECENT_COPIES = 8;

  private static final int LONG_QUEUE = 32;

  private interface Work {
    void start(HostedStory story, Consumer<Boolean> done);
  }

  private static final class CopyRequest {
    final Work work;
    final BooleanSupplier isWanted;
    final Consumer<Boolean> done;
    int left;
    boolean failed;

    CopyRequest(Work work, BooleanSupplier isWanted, Consumer<Boolean> done, int left) {
      this.work = work;
      this.isWanted = isWanted;
      this.done = done;
      this.left = left;
    }
  }

  private record Job(CopyRequest request, String story) {}

  private final NodeContext context;
  private final StoryCache stories;
  private final long roomBytes;
  private final Queue<Job> missed = new ArrayDeque<>();
  private final Queue<Job> whole = new ArrayDeque<>();
  private final CoalescingTimer starting;
  private int underWay;

  /// A moving average of the stories copied. A listing gives no sizes, so it starts by assuming big
  /// ones.
  private long typicalBytes;

  RepairQueue(NodeContext context, StoryCache stories, HeapBudget heapBudget) {
    this.roomBytes = heapBudget.copyingBytes();
    this.typicalBytes = roomBytes / BIG_STORIES_AT_ONCE;
    this.context = context;
    this.stories = stories;
    this.starting = new CoalescingTimer(context.clock(), this::startMore);
  }

  int backlog() {
    return missed.size() + whole.size() + underWay;
  }

  /// Whether more stories would only wait. Whole ones that may be big are not queued ahead: each
  /// source would list them, and every node would load them again for the second copy.
  boolean isBehind(boolean complete) {
    return missed.size() + whole.size() > LONG_QUEUE
        || (!complete && storiesThatFit() < LONG_QUEUE);
  }

  /// Tells `done` whether this node's disk now has all that `peer` has of the stories.
  void copy(
      List<String> ids,
      String peer,
      boolean complete,
      BooleanSupplier isWanted,
      Consumer<Boolean> done) {
    add(
        ids,
        (story, then) -> story.copyFrom(peer, then),
        complete ? missed : whole,
        isWanted,
        done);
  }

  /// Tells `done` whether each of the stories could do [HostedStory#recordSaved].
  void recordSaved(List<String> ids, Consumer<Boolean> done) {
    add(ids, (story, then) -> then.accept(story.recordSaved()), missed, () -> true, done);
  }

  private void add(
      List<String> ids,
      Work work,
      Queue<Job> queue,
      BooleanSupplier isWanted,
      Consumer<Boolean> done) {
    if (ids.isEmpty()) {
      done.accept(true);
      return;
    }
    var request = new CopyRequest(work, isWanted, done, ids.size());
    ids.forEach(story -> queue.add(new Job(request, story)));
    starting.runSoon();
  }

  private boolean mayStartOne() {
    if (!missed.isEmpty()) {
      return underWay < STORIES_AT_ONCE;
    }
    return !whole.isEmpty()
        && underWay < Math.clamp(storiesThatFit(), BIG_STORIES_AT_ONCE, STORIES_AT_ONCE);
  }

  private long storiesThatFit() {
    return roomBytes / Math.max(1, typicalBytes);
  }

  private void startMore() {
    while (mayStartOne()) {
      Job job = (missed.isEmpty() ? whole : missed).remove();
      underWay++;
      whileWanted(
          job,
          () ->
              stories.withIfReadable(
                  job.story(),
                  story -> copy(job, story),
                  () -> finish(job, stories.purged().contains(job.story()))));
    }
  }

  private void copy(Job job, HostedStory story) {
    whileWanted(job, () -> job.request().work.start(story, ok -> onCopyEnded(job, story, ok)));
  }

  private void onCopyEnded(Job job, HostedStory story, boolean copied) {
    if (copied) {
      typicalBytes += (story.usedBytes() - typicalBytes) / RECENT_COPIES;
    }
    finish(job, copied);
  }

  private void whileWanted(Job job, Runnable step) {
    if (!job.request().failed && job.request().isWanted.getAsBoolean()) {
      step.run();
    } else {
      finish(job, false);
    }
  }

  private void finish(Job job, boolean copied) {
    CopyRequest request = job.request();
    underWay--;
    request.failed |= !copied;
    context.meters().add(Meter.STORIES_REPAIRED_TOTAL, copied ? 1 : 0);
    if (--request.left == 0) {
      // Later, because this may be the middle of closing a story's subscriptions.
      context.clock().schedule(0, () -> request.done.accept(!request.failed));
    }
    starting.runSoon();
  }
}
