package org.quillhouse.trials.simulator.world;

import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Simulated time, in microseconds, and all that is due to happen in it. Work takes no time, and
/// events that are due together happen in the order in which they were planned.
public final class EventQueue {
  public static final long MILLI = 1_000;
  public static final long SECOND = 1_000 * MILLI;

  /// More events than correct code has at one instant, so reaching it means a livelock.
  private static final int MAX_STEPS_PER_INSTANT = 2_000_000;

  private record Event(long dueMicros, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(dueMicros, other.dueMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable Consumer<String> trace;
  private long nowMicros;
  private long planned;
  private long steps;
  private long stepsBeforeThisInstant;
  private long fingerprint;

  public EventQueue(@Nullable Consumer<String> trace) {
    this.trace = trace;
  }

  public long nowMicros() {
    return nowMicros;
  }

  public long steps() {
    return steps;
  }

  /// A hash of the time of every event and the bytes of every message so far.
  public long fingerprint() {
    return fingerprint;
  }

  void witness(long value) {
    fingerprint = Long.rotateLeft(fingerprint ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  public void after(long delayMicros, Runnable task) {
    events.add(new Event(nowMicros + delayMicros, planned++, task));
  }

  public void runFor(long micros) {
    long endMicros = nowMicros + micros;
    while (!events.isEmpty() && events.element().dueMicros() <= endMicros) {
      Event event = events.remove();
      if (event.dueMicros() > nowMicros) {
        nowMicros = event.dueMicros();
        stepsBeforeThisInstant = steps;
      }
      if (++steps - stepsBeforeThisInstant > MAX_STEPS_PER_INSTANT) {
        throw new Violation("work goes on without end, and time stands still");
      }
      witness(nowMicros);
      event.task().run();
    }
    nowMicros = endMicros;
  }

  /// Runs until `isDone`, which is asked ten times a second, and says whether that came in time.
  public boolean runUntil(BooleanSupplier isDone, long limitMicros) {
    for (long endMicros = nowMicros + limitMicros; !isDone.getAsBoolean(); runFor(100 * MILLI)) {
      if (nowMicros >= endMicros) {
        return false;
      }
    }
    return true;
  }

  boolean isTraced() {
    return trace != null;
  }

  public void note(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%11.6f %s", nowMicros / 1e6, line.get()));
    }
  }
}
