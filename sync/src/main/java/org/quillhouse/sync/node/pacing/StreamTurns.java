package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;

/// Shares one connection to another node among its stories' streams of saved edits. A large batch
/// waits here while the connection has a queue, so votes, heartbeats and other stories' keys pass a
/// paste that a slow link needs many seconds for.
///
/// Each stream keeps its own order, and those that wait take turns. To the reader, a batch that
/// waits here is one that [FanOut] has yet to send. A stream that falls a second behind is dropped,
/// and its reader opens the story again. That then fetches only what it lacks, and from one home,
/// whereas every home streams everything. For the node's thread.
public final class StreamTurns {
  /// As much as the kernel holds unsent.
  private static final int QUEUE_BYTES = 128 << 10;

  /// A busy story's typing is well below this, and a backlog's page is above it.
  private static final int TYPING_BYTES = 4 << 10;

  private static final int LONGEST_WAIT_MILLIS = 1_000;
  private static final int RETRY_MILLIS = 2;

  private record Waiting(byte[] reply, long sinceMillis) {}

  private final Clock clock;
  private final LongSupplier queuedBytes;
  private final Consumer<byte[]> connection;
  private final long maxWaitingBytes;
  private final CoalescingTimer timer;
  private final SequencedMap<FanOut.Reader, ArrayDeque<Waiting>> streams = new LinkedHashMap<>(0);
  private long waitingBytes;

  /// @param queuedBytes what the connection has yet to write
  /// @param connection sends a reply whose turn has come
  public StreamTurns(
      Clock clock, LongSupplier queuedBytes, Consumer<byte[]> connection, long maxWaitingBytes) {
    this.clock = clock;
    this.queuedBytes = queuedBytes;
    this.connection = connection;
    this.maxWaitingBytes = maxWaitingBytes;
    timer = new CoalescingTimer(clock, this::sendWhatFits);
  }

  /// Whether the caller should send this reply itself, now.
  public boolean mayPass(FanOut.Reader reader, byte[] reply) {
    return streams.isEmpty()
        ? reply.length <= TYPING_BYTES || hasRoom()
        : reply.length <= TYPING_BYTES && !streams.containsKey(reader);
  }

  /// Keeps `reply` until its turn, or returns false if too much is waiting.
  public boolean tryAdd(FanOut.Reader reader, byte[] reply) {
    if (waitingBytes > maxWaitingBytes) {
      return false;
    }
    streams
        .computeIfAbsent(reader, _ -> new ArrayDeque<>())
        .add(new Waiting(reply, clock.nowMillis()));
    waitingBytes += reply.length;
    timer.runWithin(RETRY_MILLIS);
    return true;
  }

  /// The subscription has ended, and the next one will ask for what it lacks.
  public void discard(FanOut.Reader reader) {
    ArrayDeque<Waiting> stream = streams.remove(reader);
    if (stream != null) {
      stream.forEach(it -> waitingBytes -= it.reply().length);
    }
  }

  private boolean hasRoom() {
    return queuedBytes.getAsLong() <= QUEUE_BYTES;
  }

  private void sendWhatFits() {
    while (!streams.isEmpty() && hasRoom()) {
      var first = streams.pollFirstEntry();
      byte[] reply = first.getValue().remove().reply();
      waitingBytes -= reply.length;
      if (!first.getValue().isEmpty()) {
        streams.put(first.getKey(), first.getValue());
      }
      connection.accept(reply);
    }
    long lateMillis = clock.nowMillis() - LONGEST_WAIT_MILLIS;
    List<FanOut.Reader> late =
        streams.entrySet().stream()
            .filter(it -> it.getValue().element().sinceMillis() < lateMillis)
            .map(Map.Entry::getKey)
            .toList();
    late.forEach(this::discard);
    late.forEach(FanOut.Reader::reopen);
    if (!streams.isEmpty()) {
      timer.runWithin(RETRY_MILLIS);
    }
  }
}
