package org.quillhouse.trials.simulator;

import java.util.ArrayDeque;
import java.util.Queue;
import org.quillhouse.sync.Clock;

/// One process, from its start to its death, and the clock that it sees.
///
/// All that happens to a process passes through [#run]. While it is paused that waits, and after
/// its death it is dropped.
final class Life implements Clock {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  final Host host;
  private final Timeline time;
  private final long originMillis;
  private final Queue<Runnable> backlog = new ArrayDeque<>();
  private boolean paused;
  private boolean dead;

  Life(Host host, Timeline time, Dice dice) {
    this.host = host;
    this.time = time;
    originMillis = dice.scaled(1, 1_000_000_000) - 1 - time.nowMicros() / Timeline.MILLI;
  }

  @Override
  public long nowMillis() {
    return originMillis + time.nowMicros() / Timeline.MILLI;
  }

  @Override
  public long epochMillis() {
    return EPOCH_MILLIS + host.clockErrorMillis + time.nowMicros() / Timeline.MILLI;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    after(Math.max(0, delayMillis) * Timeline.MILLI, task);
  }

  void after(long delayMicros, Runnable task) {
    time.after(delayMicros, () -> run(task));
  }

  void run(Runnable task) {
    if (isRunning()) {
      task.run();
    } else if (!dead) {
      backlog.add(task);
    }
  }

  boolean isRunning() {
    return !dead && !paused;
  }

  boolean isDead() {
    return dead;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    while (isRunning() && !backlog.isEmpty()) {
      backlog.remove().run();
    }
  }

  void end() {
    dead = true;
    backlog.clear();
  }
}
