package org.quillhouse.sync;

/// Runs a task once by the earliest time asked for, however often it is asked meanwhile.
public final class CoalescingTimer {
  private static final long UNSET = Long.MAX_VALUE;

  private final Clock clock;
  private final Runnable task;
  private long dueMillis = UNSET;
  private long setting;

  public CoalescingTimer(Clock clock, Runnable task) {
    this.clock = clock;
    this.task = task;
  }

  /// Once the events now waiting have been handled.
  public void runSoon() {
    runWithin(0);
  }

  public void runWithin(long delayMillis) {
    long wanted = clock.nowMillis() + delayMillis;
    if (wanted >= dueMillis) {
      return;
    }
    dueMillis = wanted;
    long mine = ++setting;
    clock.schedule(
        delayMillis,
        () -> {
          if (setting == mine) {
            dueMillis = UNSET;
            task.run();
          }
        });
  }
}
