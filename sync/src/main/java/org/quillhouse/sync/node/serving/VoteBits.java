package org.quillhouse.sync.node.serving;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.protocol.ClusterReply.Durable;
import org.quillhouse.sync.protocol.Vote;

/// Sends a home's votes on one connection as bits of [Durable], where that says exactly the same.
///
/// It decides nothing. `Voter` casts each vote as ever, and it becomes a bit only if a record of a
/// recent frame has asked for that very vote. The bits go ahead of any later reply.
public final class VoteBits {
  private record Asked(int subscriptionId, long placement, boolean pledged, Vote vote) {}

  private final Map<Asked, Long> records = new HashMap<>();
  private final BitSet answers = new BitSet();
  private final Consumer<Durable> send;
  private final CoalescingTimer flushing;
  private long received;
  private long toldReceived;

  public VoteBits(Clock clock, Consumer<Durable> send) {
    this.send = send;
    this.flushing = new CoalescingTimer(clock, this::flush);
  }

  /// A frame has come, whose records end before the number `end`.
  public void onFrame(long end) {
    flush();
    if (end / Durable.WINDOW > received / Durable.WINDOW) {
      records.values().removeIf(number -> number < end - Durable.WINDOW);
    }
    received = end;
    if (received - toldReceived >= Durable.WINDOW) {
      tell();
    }
  }

  public void expect(long number, int subscriptionId, long placement, boolean pledged, Vote vote) {
    records.put(new Asked(subscriptionId, placement, pledged, vote), number);
  }

  /// Says whether the vote will go as a bit.
  boolean tryTell(int subscriptionId, long placement, boolean pledged, Vote vote) {
    Long number = records.remove(new Asked(subscriptionId, placement, pledged, vote));
    if (number == null || number < received - Durable.WINDOW) {
      return false;
    }
    if (answers.isEmpty()) {
      flushing.runSoon();
    }
    answers.set((int) (received - 1 - number));
    return true;
  }

  public void flush() {
    if (!answers.isEmpty()) {
      tell();
    }
  }

  private void tell() {
    byte[] bits = answers.toByteArray();
    answers.clear();
    toldReceived = received;
    send.accept(new Durable(received, bits));
  }
}
