package org.quillhouse.sync.node.env;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/// The reads that the disk has yet to answer, and for how long the oldest has been the oldest. The
/// disk takes them in order, so a long queue that moves does not count as a read that hangs. For
/// the node's thread.
public final class PendingReads {
  private final SequencedSet<Long> tickets = new LinkedHashSet<>();
  private long lastTicket;
  private long oldestForMillis;

  /// Returns for how long one read has now been holding up the rest.
  public long tick(long elapsedMillis) {
    if (!tickets.isEmpty()) {
      oldestForMillis += elapsedMillis;
    }
    return oldestForMillis;
  }

  long begin() {
    tickets.add(++lastTicket);
    return lastTicket;
  }

  void end(long ticket) {
    if (tickets.getFirst() == ticket) {
      oldestForMillis = 0;
    }
    tickets.remove(ticket);
  }
}
