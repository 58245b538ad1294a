package org.quillhouse.sync.node;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.story.HostedStory;
import org.quillhouse.sync.node.story.StoryCache;

/// Loads stories for `AntiEntropy`, a bounded number at a time for the whole node, and has each
/// catch up with a peer over its subscription. That is only for what bytes cannot settle: a story
/// that is in use, a dispute, or a pledge. A story that somebody opens does not come through here,
/// and so does not wait.
final class RepairQueue {
  /// Copies must match within five seconds. Each story is handed between threads about a dozen
  /// times, which is slow on a busy machine unless many stories go together.
  private static final int STORIES_AT_ONCE = 256;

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
  private final Queue<Job> queue = new ArrayDeque<>();
  private final CoalescingTimer starting;
  private int underWay;

  RepairQueue(NodeContext context, StoryCache stories) {
    this.context = context;
    this.stories = stories;
    this.starting = new CoalescingTimer(context.clock(), this::startMore);
  }

  int backlog() {
    return queue.size() + underWay;
  }

  /// Whether more stories would only wait.
  boolean isBehind() {
    return queue.size() > LONG_QUEUE;
  }

  /// Tells `done` whether this node's disk now has all that `peer` has of the stories.
  void copy(List<String> ids, String peer, BooleanSupplier isWanted, Consumer<Boolean> done) {
    add(ids, (story, then) -> story.copyFrom(peer, then), isWanted, done);
  }

  /// Tells `done` whether each of the stories could do [HostedStory#recordSaved].
  void recordSaved(List<String> ids, Consumer<Boolean> done) {
    add(ids, (story, then) -> then.accept(story.recordSaved()), () -> true, done);
  }

  private void add(List<String> ids, Work work, BooleanSupplier isWanted, Consumer<Boolean> done) {
    if (ids.isEmpty()) {
      done.accept(true);
      return;
    }
    var request = new CopyRequest(work, isWanted, done, ids.size());
    ids.forEach(story -> queue.add(new Job(request, story)));
    starting.runSoon();
  }

  private void startMore() {
    while (!queue.isEmpty() && underWay < STORIES_AT_ONCE) {
      Job job = queue.remove();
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
    whileWanted(job, () -> job.request().work.start(story, ok -> finish(job, ok)));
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
