package org.quillhouse.sync.node.cluster;

import java.util.LinkedHashSet;
import java.util.Set;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;

/// Asks other nodes for their news and clocks, once for all who need them in a millisecond, and
/// tells those when an answer has come (R9). For the node's thread.
public final class NewsRequests {
  private final Clock clock;
  private final Runnable ping;
  private final CoalescingTimer asking;
  private final CoalescingTimer telling;
  private Set<Runnable> waiting = new LinkedHashSet<>();
  private long wantedAsOfMillis;

  NewsRequests(Clock clock, Runnable ping) {
    this.clock = clock;
    this.ping = ping;
    asking = new CoalescingTimer(clock, this::askNow);
    telling = new CoalescingTimer(clock, this::tell);
  }

  /// Returns a time that is later than this call, and has pings sent once it has come. The present
  /// millisecond would not do, since an earlier ping may have been sent in it.
  public long ask() {
    wantedAsOfMillis = clock.nowMillis() + 1;
    asking.runWithin(1);
    return wantedAsOfMillis;
  }

  /// Runs `task` once, after the next answer to any ping.
  public void afterNextAnswer(Runnable task) {
    waiting.add(task);
  }

  public void cancel(Runnable task) {
    waiting.remove(task);
  }

  void onAnswer() {
    if (!waiting.isEmpty()) {
      telling.runSoon();
    }
  }

  private void askNow() {
    if (clock.nowMillis() < wantedAsOfMillis) {
      asking.runWithin(1);
    }
    ping.run();
  }

  private void tell() {
    Set<Runnable> tasks = waiting;
    waiting = new LinkedHashSet<>();
    tasks.forEach(Runnable::run);
  }
}
