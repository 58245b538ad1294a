package org.quillhouse.sync.node.pacing;

import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;

/// Decides when a story's saved edits go to its readers on this node, so that all nodes send
/// together.
///
/// A key is seen when the last node has sent it. If each node had a period of its own, one of them
/// would always have only just sent, and every key would wait a whole period. So one home *leads*:
/// it sends once in each [FanOutDelay], and then tells the other nodes to flush. They *follow*, and
/// send when they are told to. The median key waits half a period, and only once.
///
/// There is no election. A node that hears no flush for two periods goes by its own delay, and a
/// home that does so leads. For the node's thread.
public final class FanOutTimer {
  /// The readers of one story.
  public interface Readers {
    /// How many laptops there are, or how many nodes if those are more.
    int count();

    default int countOnAllNodes() {
      return count();
    }

    /// See [CrowdNodes#CROWD_LAPTOPS].
    default boolean isCrowd() {
      return false;
    }

    boolean hasUnsent();

    /// Sends one round of what is unsent.
    void send();

    /// Tells the subscribed nodes to flush, if this node is a home.
    void lead(int periodMillis);
  }

  private static final int PERIODS_TO_FOLLOW = 2;

  private final Clock clock;
  private final FanOutDelay fanOutDelay;
  private final Readers readers;
  private final CoalescingTimer timer;
  private long sentAtMillis;
  private int delayMillis;
  private long followUntilMillis;
  private long countedInRound;

  public FanOutTimer(Clock clock, FanOutDelay fanOutDelay, Readers readers) {
    this.clock = clock;
    this.fanOutDelay = fanOutDelay;
    this.readers = readers;
    this.timer = new CoalescingTimer(clock, this::send);
  }

  /// There is something new to send. After a lull it goes at once.
  public void onUnsent() {
    runAt(Math.max(dueMillis(), sentAtMillis + fanOutDelay.busyMillis(readers.count())));
  }

  /// The leading home has sent, and will again in about `periodMillis`.
  public void onFlush(int periodMillis) {
    if (delayMillis > 0) {
      int followMillis =
          PERIODS_TO_FOLLOW * Math.min(periodMillis, FanOutDelay.SEVERAL_CROWDS_MILLIS);
      followUntilMillis = clock.nowMillis() + followMillis;
      if (readers.hasUnsent()) {
        // This node may have far more readers than the leader, or be slower.
        runAt(sentAtMillis + Math.max(delayMillis / 2, fanOutDelay.busyMillis(readers.count())));
      }
    }
  }

  private long dueMillis() {
    return delayMillis == 0 ? 0 : Math.max(sentAtMillis + delayMillis, followUntilMillis);
  }

  private void runAt(long atMillis) {
    timer.runWithin(Math.max(0, atMillis - clock.nowMillis()));
  }

  private void send() {
    sentAtMillis = clock.nowMillis();
    boolean isCrowd = readers.isCrowd();
    countedInRound = fanOutDelay.count(readers.count(), isCrowd, countedInRound);
    delayMillis = fanOutDelay.delayMillis(readers.count(), readers.countOnAllNodes(), isCrowd);
    readers.send();
    if (delayMillis > 0 && sentAtMillis >= followUntilMillis) {
      readers.lead(delayMillis);
    }
    if (readers.hasUnsent()) {
      runAt(Math.max(sentAtMillis + EditLists.ROUND_MILLIS, dueMillis()));
    }
  }
}
