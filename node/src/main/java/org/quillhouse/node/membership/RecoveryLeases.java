package org.quillhouse.node.membership;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Freshness;

/// Lets a shard be rebuilt only while `cluster recover` keeps asking for that. A rebuild gives up
/// saved edits, so it must not outlive the operator's wish. For the core's thread.
final class RecoveryLeases {
  /// The command asks twice a second, or every 15 s while nodes leave its requests unanswered.
  static final long LEASE_MILLIS = 30_000;

  private static final long CHECK_MILLIS = 100;

  private final Clock clock;
  private final Freshness freshness;
  private final IntConsumer stopRecovery;

  /// By shard, when the command last asked.
  private final Map<Integer, Long> renewedMillis = new TreeMap<>();

  private boolean isCheckDue;

  /// By the time of day, when a command last said that it was being stopped.
  private long stoppedEpochMillis;

  RecoveryLeases(Clock clock, Freshness freshness, IntConsumer stopRecovery) {
    this.clock = clock;
    this.freshness = freshness;
    this.stopRecovery = stopRecovery;
  }

  /// Returns false, and renews nothing, if the order was overtaken by its command's [#endAll].
  boolean renew(Collection<Integer> shards, long orderedEpochMillis) {
    // An order is refused anyway once it is that old, so this is a clock that has been set back.
    boolean isLongBefore = orderedEpochMillis < stoppedEpochMillis - LEASE_MILLIS;
    if (orderedEpochMillis <= stoppedEpochMillis && !isLongBefore) {
      return false;
    }
    shards.forEach(shard -> renewedMillis.put(shard, clock.nowMillis()));
    checkLater();
    return true;
  }

  void endAll() {
    stoppedEpochMillis = clock.epochMillis();
    endThoseBefore(Long.MAX_VALUE);
  }

  private void checkLater() {
    if (!isCheckDue && !renewedMillis.isEmpty()) {
      isCheckDue = true;
      clock.schedule(
          CHECK_MILLIS,
          () -> {
            isCheckDue = false;
            endThoseBefore(freshness.since(LEASE_MILLIS));
            checkLater();
          });
    }
  }

  private void endThoseBefore(long millis) {
    List<Integer> ended =
        renewedMillis.entrySet().stream()
            .filter(it -> it.getValue() < millis)
            .map(Map.Entry::getKey)
            .toList();
    for (int shard : ended) {
      renewedMillis.remove(shard);
      stopRecovery.accept(shard);
    }
  }
}
