package org.quillhouse.node.net;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/// Round-robin scheduling of laptops' messages on the core. Each user gets one message in turn, and
/// a user's connections take turns at that. So a flood on any number of connections delays only its
/// own user. It runs for 1 ms of each loop turn, so that other nodes are still heard.
///
/// On a machine that is short of CPU, the rest of a loop turn may take 50 ms, and laptops that have
/// just reconnected would wait for seconds. So if messages were left over, the limit rises to the
/// time that they waited (at most 100 ms), until as many messages have been handled as there were
/// connections waiting. A starved node catches up, and a flooder gains nothing.
///
/// While a node starts, every turn is that long, and each laptop has two messages for each of its
/// stories. So it may then handle [#STARTING_MESSAGES] for each connection in that time.
///
/// Called on the core's thread. Each connection bounds what it may have here: see `LaptopSocket`.
public final class FairQueue {
  /// A connection that has messages waiting.
  public interface Sender {
    /// Senders with equal keys share one place in the queue.
    Object fairnessKey();

    /// Handles one message, and says whether another is waiting.
    boolean handleNext();
  }

  private static final long SLICE_NANOS = 1_000_000;

  /// Well below the timeout after which other nodes treat this one as unreachable.
  private static final long LONGEST_SLICE_NANOS = 100_000_000;

  private static final long LONG_TURN_NANOS = 25_000_000;

  private static final int STARTING_MESSAGES = 32;

  /// One user's connections, and since when the user has waited for a turn.
  private record Place(ArrayDeque<Sender> senders, long sinceNanos) {}

  private final SequencedMap<Object, Place> queue = new LinkedHashMap<>();
  private final LongSupplier nanos;
  private LongConsumer onDelay = _ -> {};
  private int laptops;
  private long bytes;
  private long leftAtNanos;
  private long lastTurnNanos;
  private long unseenNanos;
  private boolean leftWaiting;
  private boolean isPaused;
  private long resumedAtNanos;
  private volatile boolean isStarting;

  public FairQueue() {
    this(System::nanoTime);
  }

  FairQueue(LongSupplier nanos) {
    this.nanos = nanos;
    resumedAtNanos = nanos.getAsLong();
  }

  /// Any thread may call it.
  public void setStarting(boolean starting) {
    isStarting = starting;
  }

  /// While it is paused, messages only queue, and their wait is not reported as a delay.
  public void setPaused(boolean paused) {
    isPaused = paused;
    resumedAtNanos = nanos.getAsLong();
  }

  /// Has `listener` told, in each loop turn with messages, how many milliseconds the first user in
  /// the queue has waited, or a recent turn took if that is more. A user's wait in the queue for
  /// their own messages is left out.
  public void reportDelayTo(LongConsumer listener) {
    onDelay = listener;
  }

  public void join(Sender laptop) {
    queue
        .computeIfAbsent(
            laptop.fairnessKey(), _ -> new Place(new ArrayDeque<>(2), nanos.getAsLong()))
        .senders()
        .add(laptop);
    laptops++;
  }

  public void count(long changeBytes) {
    bytes += changeBytes;
  }

  long bytes() {
    return bytes;
  }

  boolean isIdle() {
    return queue.isEmpty() || isPaused;
  }

  /// How long the user at the head of the queue, which is not empty, has waited.
  long firstWaitNanos() {
    long now = nanos.getAsLong();
    return Math.min(now - queue.sequencedValues().getFirst().sinceNanos(), now - resumedAtNanos);
  }

  /// Notes how long a turn of the loop took. Messages wait that long in their sockets, unseen.
  void onTurn(long tookNanos) {
    // A long turn is often followed by a short one, for what it left over.
    unseenNanos = Math.max(tookNanos, lastTurnNanos);
    lastTurnNanos = tookNanos;
  }

  void serve() {
    if (isPaused) {
      return;
    }
    long start = nanos.getAsLong();
    if (!queue.isEmpty() || unseenNanos > LONG_TURN_NANOS) {
      onDelay.accept(Math.max(queue.isEmpty() ? 0 : firstWaitNanos(), unseenNanos) / 1_000_000);
    }
    long owedNanos = leftWaiting ? Math.min(start - leftAtNanos, LONGEST_SLICE_NANOS) : 0;
    int messagesEach = isStarting ? STARTING_MESSAGES : 1;
    for (int unserved = messagesEach * laptops; !queue.isEmpty(); unserved--) {
      leftAtNanos = nanos.getAsLong();
      if (leftAtNanos - start >= Math.max(SLICE_NANOS, unserved > 0 ? owedNanos : 0)) {
        break;
      }
      var first = queue.pollFirstEntry();
      ArrayDeque<Sender> senders = first.getValue().senders();
      Sender laptop = senders.remove();
      laptops--;
      if (!senders.isEmpty()) {
        queue.put(first.getKey(), first.getValue());
      }
      boolean hasMore = laptop.handleNext();
      // The user's other connections begin to wait only now.
      queue.computeIfPresent(
          first.getKey(), (_, place) -> new Place(place.senders(), nanos.getAsLong()));
      if (hasMore) {
        join(laptop);
      }
    }
    leftWaiting = !queue.isEmpty();
  }
}
