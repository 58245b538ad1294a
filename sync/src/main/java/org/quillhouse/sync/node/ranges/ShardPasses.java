package org.quillhouse.sync.node.ranges;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest.Wanted;

/// Fetches each shard of which this disk lacks many stories from end to end, a range of keys at a
/// time (R12). That spares both nodes the listing and the seeking of each story. For the node's
/// thread.
///
/// A pass proves nothing. The rounds of anti-entropy wait for it, and then compare and fetch
/// whatever still differs. So it may leave out any story.
final class ShardPasses {
  /// A disk that lacks fewer than one story in so many gets them sooner by name.
  private static final int SPEED_UP = 20;

  /// A round that waits for a shard's ranges, and whose peer may send them.
  private record Waiter(
      Peer source, int stories, BooleanSupplier isWanted, Consumer<Boolean> done) {}

  /// One pass over a shard. It outlives connections and rounds, so a copy that is cut off resumes.
  private static final class Pass {
    final Shard shard;
    final int generation;

    /// It is queued or has a range under way for just as long as it has any.
    final List<Waiter> waiters = new ArrayList<>();

    /// The story after which it goes on, or nothing once it has ended.
    Optional<String> last = Optional.of("");

    int rangeBytes;

    /// The most that any source had. What a pass had to leave out must not cause another.
    int stories;

    Pass(Shard shard, int stories) {
      rangeBytes = RangeSizes.first(stories);
      this.shard = shard;
      generation = shard.generation();
    }
  }

  private final NodeContext context;
  private final RangeWriter writer;
  private final Function<Peer, RangeLink> links;
  private final Map<Shard, Pass> passes = new HashMap<>();
  private final Deque<Pass> queue = new ArrayDeque<>();
  private final CoalescingTimer asking;
  private int bytesUnderWay;

  ShardPasses(NodeContext context, RangeWriter writer, Function<Peer, RangeLink> links) {
    this.context = context;
    this.writer = writer;
    this.links = links;
    asking = new CoalescingTimer(context.clock(), this::askForMore);
  }

  void copy(
      Shard shard, Peer source, int stories, BooleanSupplier isWanted, Consumer<Boolean> done) {
    Pass pass = passes.get(shard);
    if (pass != null && pass.generation != shard.generation()) {
      pass = null;
    }
    if (pass == null || pass.last.isEmpty()) {
      int accountedFor = Math.max(shard.digests().stories(), pass == null ? 0 : pass.stories);
      if (!isMuchMore(stories, accountedFor)) {
        done.accept(true);
        return;
      }
      pass = new Pass(shard, stories);
      passes.put(shard, pass);
    }
    if (pass.waiters.isEmpty()) {
      queue.addLast(pass);
      asking.runSoon();
    }
    pass.stories = Math.max(pass.stories, stories);
    pass.waiters.add(new Waiter(source, stories, isWanted, done));
  }

  private static boolean isMuchMore(int stories, int others) {
    return stories - others > stories / SPEED_UP;
  }

  private void askForMore() {
    while (!queue.isEmpty() && RangeSizes.fit(bytesUnderWay + queue.getFirst().rangeBytes)) {
      Pass pass = queue.removeFirst();
      if (dismiss(pass, waiter -> !waiter.isWanted().getAsBoolean(), false)) {
        ask(pass, bestSource(pass.waiters));
      }
    }
  }

  /// A source that is itself being filled would carry the pass past stories that it lacks.
  private Peer bestSource(List<Waiter> waiters) {
    int most = waiters.stream().mapToInt(Waiter::stories).max().orElseThrow();
    return waiters.stream()
        .filter(waiter -> !isMuchMore(most, waiter.stories()))
        .map(Waiter::source)
        .min(
            Comparator.comparing((Peer peer) -> !peer.isAnswering())
                .thenComparingInt(peer -> links.apply(peer).unanswered()))
        .orElseThrow();
  }

  private void ask(Pass pass, Peer source) {
    bytesUnderWay += pass.rangeBytes;
    links
        .apply(source)
        .fetch(
            pass.shard,
            new Wanted.After(pass.last.orElseThrow()),
            pass.rangeBytes,
            range -> write(pass, source, range),
            () -> onFailed(pass, source));
  }

  private void write(Pass pass, Peer source, ClusterReply.Range range) {
    var delivery =
        new RangeWriter.Delivery(
            pass.shard, pass.generation, source, range.completeness(), range.stories(), true);
    writer.write(delivery, _ -> onWritten(pass, range.last(), delivery.sizeBytes()));
  }

  /// A node that is short of CPU for its keys waits between ranges.
  private void onWritten(Pass pass, Optional<String> last, long bytes) {
    context
        .clock()
        .schedule(
            RangeSizes.restMillis(bytes, context.slackMillis()),
            () -> {
              bytesUnderWay -= pass.rangeBytes;
              pass.rangeBytes = RangeSizes.after(pass.rangeBytes);
              pass.last = last;
              goOn(pass, dismiss(pass, _ -> last.isEmpty(), true));
            });
  }

  private void onFailed(Pass pass, Peer source) {
    bytesUnderWay -= pass.rangeBytes;
    goOn(pass, dismiss(pass, waiter -> waiter.source() == source, false));
  }

  /// Shards are finished a few at a time, so that each has its third copy as soon as it can.
  private void goOn(Pass pass, boolean isAwaited) {
    if (isAwaited) {
      queue.addFirst(pass);
    }
    asking.runSoon();
  }

  /// Answers some of the waiters, and says whether any were left.
  private static boolean dismiss(Pass pass, Predicate<Waiter> which, boolean copied) {
    List<Waiter> dismissed = pass.waiters.stream().filter(which).toList();
    pass.waiters.removeAll(dismissed);
    boolean isAwaited = !pass.waiters.isEmpty();
    dismissed.forEach(waiter -> waiter.done().accept(copied));
    return isAwaited;
  }
}
