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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.LastChangeTimes;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.story.StoryCache;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Protocol;

/// Fetches the quiet stories of each shard of which this disk lacks many, a range of keys at a time
/// (R12). That costs about a twentieth of copying them one by one, and almost none of it is on the
/// node's thread. For that thread.
///
/// It proves nothing. The rounds of anti-entropy wait for it, and then compare and copy whatever
/// still differs. So a range may leave out any story, and needs no order with other messages.
public final class RangeCopier {
  /// A disk that lacks fewer than one story in so many gets them sooner one by one.
  private static final int SPEED_UP = 20;

  /// For all shards together, from asking until written. More would only wait for the disk.
  private static final int MAX_BYTES_UNDER_WAY = 6 * Protocol.MAX_RANGE_BYTES;

  /// A first range has this much room for each story, within the next two bounds. A young cluster
  /// has hundreds of shards with a few stories each, and those must go together.
  private static final int BYTES_A_STORY = 2 << 10;

  private static final int LEAST_FIRST_RANGE_BYTES = 8 << 10;
  private static final int MOST_FIRST_RANGE_BYTES = 64 << 10;

  /// Each further range is so many times larger, up to the protocol's limit.
  private static final int GROWTH = 8;

  /// How long a source that has sent a damaged story is passed over, so that another can send it.
  private static final int SUSPICION_MILLIS = 2_000;

  private record Suspicion(Peer source, Optional<String> after, long untilMillis) {}

  /// A round that waits for a shard's ranges, and whose peer may send them.
  private record Waiter(
      Peer source, int quietStories, BooleanSupplier isWanted, Consumer<Boolean> done) {}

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
    int quietStories;

    @Nullable Suspicion suspicion;

    Pass(Shard shard, int stories) {
      rangeBytes =
          Math.clamp(
              (long) BYTES_A_STORY * stories, LEAST_FIRST_RANGE_BYTES, MOST_FIRST_RANGE_BYTES);
      this.shard = shard;
      generation = shard.generation();
    }
  }

  private final NodeContext context;
  private final RangeWriter writer;
  private final Map<Shard, Pass> passes = new HashMap<>();
  private final Map<Peer, RangeLink> links = new HashMap<>();
  private final Deque<Pass> queue = new ArrayDeque<>();
  private final CoalescingTimer asking;
  private int bytesUnderWay;

  public RangeCopier(
      NodeContext context,
      GroupCommit commit,
      StoryCache stories,
      LastChangeTimes lastChangeTimes) {
    this.context = context;
    writer = new RangeWriter(context, commit, stories, lastChangeTimes);
    asking = new CoalescingTimer(context.clock(), this::askForMore);
  }

  /// See `Cluster.Owner.copyRanges`.
  public void copy(
      Shard shard,
      Peer source,
      int quietStories,
      BooleanSupplier isWanted,
      Consumer<Boolean> done) {
    Pass pass = passes.get(shard);
    if (pass != null && pass.generation != shard.generation()) {
      pass = null;
    }
    if (pass == null || pass.last.isEmpty()) {
      int accountedFor = Math.max(shard.digests().stories(), pass == null ? 0 : pass.quietStories);
      if (!isMuchMore(quietStories, accountedFor)) {
        done.accept(true);
        return;
      }
      pass = new Pass(shard, quietStories);
      passes.put(shard, pass);
    }
    if (pass.waiters.isEmpty()) {
      queue.addLast(pass);
      asking.runSoon();
    }
    pass.quietStories = Math.max(pass.quietStories, quietStories);
    pass.waiters.add(new Waiter(source, quietStories, isWanted, done));
  }

  private static boolean isMuchMore(int stories, int others) {
    return stories - others > stories / SPEED_UP;
  }

  private void askForMore() {
    while (!queue.isEmpty() && bytesUnderWay + queue.getFirst().rangeBytes <= MAX_BYTES_UNDER_WAY) {
      Pass pass = queue.removeFirst();
      if (dismiss(pass, waiter -> !mayAsk(waiter, pass), false)) {
        ask(pass, bestSource(pass.waiters));
      }
    }
  }

  private boolean mayAsk(Waiter waiter, Pass pass) {
    Suspicion suspicion = pass.suspicion;
    return waiter.isWanted().getAsBoolean()
        && (suspicion == null
            || suspicion.source() != waiter.source()
            || context.clock().nowMillis() >= suspicion.untilMillis());
  }

  /// A source that is itself being filled would carry the pass past stories that it lacks.
  private Peer bestSource(List<Waiter> waiters) {
    int most = waiters.stream().mapToInt(Waiter::quietStories).max().orElseThrow();
    return waiters.stream()
        .filter(waiter -> !isMuchMore(most, waiter.quietStories()))
        .map(Waiter::source)
        .min(
            Comparator.comparing((Peer peer) -> !peer.isAnswering())
                .thenComparingInt(peer -> linkTo(peer).unanswered()))
        .orElseThrow();
  }

  private RangeLink linkTo(Peer source) {
    return links.computeIfAbsent(source, _ -> new RangeLink(source, context));
  }

  private void ask(Pass pass, Peer source) {
    bytesUnderWay += pass.rangeBytes;
    linkTo(source)
        .fetch(
            pass.shard.placement().shard(),
            pass.last.orElseThrow(),
            pass.rangeBytes,
            range -> write(pass, source, range),
            () -> onFailed(pass, source));
  }

  /// A range with damage in it is fetched once more. A home that is being filled needs a second
  /// source anyway, so it waits for that one's range. If the story came by itself it would have a
  /// log here, and the round with the damaged source could never end (R5).
  private void write(Pass pass, Peer source, ClusterReply.Range range) {
    writer.write(
        pass.shard,
        pass.generation,
        source,
        range.stories(),
        isSound -> {
          if (isSound || isLastTry(pass, source)) {
            onWritten(pass, range.last());
          } else {
            pass.suspicion =
                new Suspicion(source, pass.last, context.clock().nowMillis() + SUSPICION_MILLIS);
            onFailed(pass, source);
          }
        });
  }

  private static boolean isLastTry(Pass pass, Peer source) {
    Suspicion earlier = pass.suspicion;
    return earlier != null
        && earlier.after().equals(pass.last)
        && (earlier.source() != source || pass.shard.isComplete() || pass.shard.isRecovering());
  }

  /// A node that is short of CPU for its keys waits between ranges.
  private void onWritten(Pass pass, Optional<String> last) {
    context
        .clock()
        .schedule(
            context.slackMillis(),
            () -> {
              bytesUnderWay -= pass.rangeBytes;
              pass.rangeBytes = Math.min(GROWTH * pass.rangeBytes, Protocol.MAX_RANGE_BYTES);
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
