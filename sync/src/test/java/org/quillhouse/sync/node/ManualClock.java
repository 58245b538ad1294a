package org.quillhouse.sync.node;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.quillhouse.sync.Clock;

/// A clock whose time passes, and whose tasks run, only when a test says so.
public final class ManualClock implements Clock {
  private record Task(long atMillis, long number, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::number));
  private long nowMillis;
  private long scheduled;

  public void pass(long millis) {
    long endMillis = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().atMillis() <= endMillis) {
      Task next = tasks.remove();
      nowMillis = next.atMillis();
      next.work().run();
    }
    nowMillis = endMillis;
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    tasks.add(new Task(nowMillis + delayMillis, scheduled++, task));
  }
}
