package org.quillhouse.trials.simulator.world;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quillhouse.sync.Clock;

/// One process, from its start to its death, and the clock that it sees.
///
/// All that happens to a process passes through [#run]. While it is paused that waits, and after
/// its death it is dropped.
public final class SimProcess implements Clock {
  /// The time of day at which every run begins.
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  public final SimHost host;
  private final EventQueue time;
  private long originMillis;
  private final Queue<Runnable> backlog = new ArrayDeque<>();
  private final SplittableRandom backgroundDelays;
  private boolean paused;
  private boolean dead;

  public SimProcess(SimHost host, EventQueue time, SeededRandom random) {
    this.host = host;
    this.time = time;
    originMillis = random.scaled(1, 1_000_000_000) - 1 - time.nowMicros() / EventQueue.MILLI;
    backgroundDelays = new SplittableRandom(originMillis);
  }

  @Override
  public long nowMillis() {
    return originMillis + time.nowMicros() / EventQueue.MILLI;
  }

  @Override
  public long machineMillis() {
    return time.nowMicros() / EventQueue.MILLI - host.stoodStillMillis;
  }

  @Override
  public long boot() {
    return host.boot;
  }

  @Override
  public long epochMillis() {
    return EPOCH_MILLIS + host.clockErrorMillis + time.nowMicros() / EventQueue.MILLI;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    after(Math.max(0, delayMillis) * EventQueue.MILLI, task);
  }

  /// The work is done at the last moment, so that it sees whatever the process has changed since.
  @Override
  public <T> void inBackground(Supplier<T> work, Consumer<T> then) {
    after(
        host.backgroundMicros + (1L << backgroundDelays.nextInt(12)),
        () -> then.accept(work.get()));
  }

  public void after(long delayMicros, Runnable task) {
    time.after(delayMicros, () -> run(task));
  }

  public void run(Runnable task) {
    if (isRunning()) {
      task.run();
    } else if (!dead) {
      backlog.add(task);
    }
  }

  public boolean isRunning() {
    return !dead && !paused;
  }

  public boolean isDead() {
    return dead;
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    while (isRunning() && !backlog.isEmpty()) {
      backlog.remove().run();
    }
  }

  /// Resumes after a pause of the whole machine, which its monotonic clocks have missed.
  public void wakeUp(long sleptMillis) {
    originMillis -= sleptMillis;
    host.stoodStillMillis += sleptMillis;
    resume();
  }

  public void end() {
    dead = true;
    backlog.clear();
  }
}
