package org.quillhouse.cli.delivery;

import java.util.List;
import org.quillhouse.node.delivery.TurnQueue;

/// A deliverer's place in the nodes' [TurnQueue]s. It does no I/O and reads no clock. For any
/// thread.
final class TurnTicket {
  enum Standing {
    /// No node answers. It may still have the turn when one does.
    UNHEARD,
    /// It has drawn a new ticket, and must ask again. Another may have had the turn.
    QUEUED,
    STANDING_BY,
    DELIVERING
  }

  private long number;
  private long lastOfAll;
  private long heardUntilMillis = Long.MIN_VALUE;
  private boolean isFirst;

  synchronized long number() {
    return number;
  }

  synchronized boolean hasTurn(long nowMillis) {
    return isFirst && nowMillis < heardUntilMillis;
  }

  /// Lets every other deliverer go first.
  synchronized void goToBack() {
    number = ++lastOfAll;
  }

  /// @param answers of all the nodes that answered a heartbeat, which was sent at `askedMillis`
  synchronized Standing take(List<TurnQueue.Turn> answers, long askedMillis, long nowMillis) {
    if (answers.isEmpty()) {
      return Standing.UNHEARD;
    }
    lastOfAll = answers.stream().mapToLong(TurnQueue.Turn::lastTicket).reduce(lastOfAll, Math::max);
    boolean mayBePassed = nowMillis >= heardUntilMillis && lastOfAll > number;
    heardUntilMillis = askedMillis + TurnQueue.TURN_MILLIS;
    if (number == 0 || mayBePassed) {
      isFirst = false;
      goToBack();
      return Standing.QUEUED;
    }
    isFirst = answers.stream().allMatch(TurnQueue.Turn::isYours);
    return isFirst ? Standing.DELIVERING : Standing.STANDING_BY;
  }
}
