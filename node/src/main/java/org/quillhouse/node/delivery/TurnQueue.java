package org.quillhouse.node.delivery;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/// The deliverers that report to this node. Each draws a ticket above all that it hears of, and the
/// lowest that is still reporting has the turn. A deliverer needs that from every node that answers
/// it, so two have the turn only if they reach no node in common. Then customers get repeats, which
/// [PushPermits] keep in order. For any thread.
public final class TurnQueue {
  public static final long TURN_MILLIS = 3_000;

  /// @param deliverer drawn at its start
  /// @param ticket its place in the queue, or 0 if it has none yet, or is leaving
  /// @param lagSeconds how long its slowest customer has been waiting
  public record Heartbeat(long deliverer, long ticket, long lagSeconds) {}

  /// @param lastTicket the highest that this node has heard of
  public record Turn(boolean isYours, long lastTicket) {}

  private record Heard(Heartbeat beat, long atMillis) {}

  private final LongSupplier nowMillis;
  private final Map<Long, Heard> byDeliverer = new HashMap<>();
  private long lastTicket;
  private long lastHeardMillis;
  private long caughtUpMillis;

  public TurnQueue(LongSupplier nowMillis) {
    this.nowMillis = nowMillis;
    lastHeardMillis = nowMillis.getAsLong();
    caughtUpMillis = lastHeardMillis;
  }

  public synchronized Turn turnFor(Heartbeat beat) {
    lastHeardMillis = nowMillis.getAsLong();
    lastTicket = Math.max(lastTicket, beat.ticket);
    byDeliverer.put(beat.deliverer, new Heard(beat, lastHeardMillis));
    boolean isFirst = first().equals(Optional.of(beat));
    if (isFirst) {
      caughtUpMillis = lastHeardMillis - TimeUnit.SECONDS.toMillis(beat.lagSeconds);
    }
    return new Turn(isFirst, lastTicket);
  }

  /// As the deliverer with the turn last said, and all the time since.
  public synchronized long lagSeconds() {
    return TimeUnit.MILLISECONDS.toSeconds(nowMillis.getAsLong() - caughtUpMillis);
  }

  private Optional<Heartbeat> first() {
    long now = nowMillis.getAsLong();
    byDeliverer.values().removeIf(it -> it.beat.ticket == 0 || now - it.atMillis >= TURN_MILLIS);
    return byDeliverer.values().stream()
        .map(Heard::beat)
        .min(Comparator.comparingLong(Heartbeat::ticket).thenComparingLong(Heartbeat::deliverer));
  }

  synchronized long silentSeconds() {
    return TimeUnit.MILLISECONDS.toSeconds(nowMillis.getAsLong() - lastHeardMillis);
  }
}
