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

/// Copies stories from peers for `AntiEntropy`, a few at a time for the whole node, so that
/// refilling a disk leaves room for keystrokes. A story that somebody opens does not come through
/// here, and so does not wait.
final class RepairQueue {
  private static final int STORIES_AT_ONCE = 32;

  /// The limit for a complete home. It lacks only a little of each story, and must have it within
  /// five seconds. Each story is handed between threads about a dozen times, which is slow on a
  /// busy machine unless many stories go together.
  private static final int MISSED_STORIES_AT_ONCE = 256;

  private static final class CopyRequest {
    final String peer;
    final int atOnce;
    final BooleanSupplier isWanted;
    final Consumer<Boolean> done;
    int left;
    boolean failed;

    CopyRequest(
        String peer, int atOnce, BooleanSupplier isWanted, Consumer<Boolean> done, int left) {
      this.peer = peer;
      this.atOnce = atOnce;
      this.isWanted = isWanted;
      this.done = done;
      this.left = left;
    }
  }

  private record Job(CopyRequest request, String story) {}

  private final NodeContext context;
  private final StoryCache stories;
  private final Queue<Job> waiting = new ArrayDeque<>();
  private final CoalescingTimer starting;
  private int underWay;

  RepairQueue(NodeContext context, StoryCache stories) {
    this.context = context;
    this.stories = stories;
    this.starting = new CoalescingTimer(context.clock(), this::startMore);
  }

  int backlog() {
    return waiting.size() + underWay;
  }

  boolean isBehind() {
    return waiting.size() > STORIES_AT_ONCE;
  }

  /// Tells `done` whether this node's disk now has all that `peer` has of the stories.
  void copy(
      List<String> ids,
      String peer,
      boolean complete,
      BooleanSupplier isWanted,
      Consumer<Boolean> done) {
    if (ids.isEmpty()) {
      done.accept(true);
      return;
    }
    int atOnce = complete ? MISSED_STORIES_AT_ONCE : STORIES_AT_ONCE;
    var request = new CopyRequest(peer, atOnce, isWanted, done, ids.size());
    ids.forEach(story -> waiting.add(new Job(request, story)));
    starting.runSoon();
  }

  private void startMore() {
    while (!waiting.isEmpty() && underWay < waiting.element().request().atOnce) {
      Job job = waiting.remove();
      underWay++;
      whileWanted(
          job,
          () ->
              stories.withIfReadable(
                  job.story(), story -> copy(job, story), () -> finish(job, false)));
    }
  }

  private void copy(Job job, HostedStory story) {
    whileWanted(job, () -> story.copyFrom(job.request().peer, ok -> finish(job, ok)));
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
