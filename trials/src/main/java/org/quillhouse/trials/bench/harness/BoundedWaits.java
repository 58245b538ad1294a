package org.quillhouse.trials.bench.harness;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/// The ways in which a benchmark's own thread waits. None of them waits for ever.
public final class BoundedWaits {
  private static final long TASK_TIMEOUT_SECONDS = 300;

  private BoundedWaits() {}

  public static void sleepMillis(long millis) {
    sleepUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  public static void sleepUntil(long nanos) {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  public static void until(BooleanSupplier holds, long seconds, String otherwise) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    while (!holds.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new BenchFailure("after " + seconds + " s, " + otherwise);
      }
      sleepMillis(10);
    }
  }

  /// Starts `task` for each item, with at most `atOnce` under way, and returns the results in
  /// order.
  public static <T, R> List<R> forEach(
      Collection<T> items, int atOnce, Function<T, CompletableFuture<R>> task) {
    var room = new Semaphore(atOnce);
    var results = new ArrayList<CompletableFuture<R>>();
    for (T item : items) {
      room.acquireUninterruptibly();
      results.add(
          task.apply(item)
              .orTimeout(TASK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .whenComplete((_, _) -> room.release()));
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  /// The same for work that blocks.
  public static <T, R> List<R> inParallel(Collection<T> items, int atOnce, Function<T, R> work) {
    return forEach(
        items,
        atOnce,
        item -> CompletableFuture.supplyAsync(() -> work.apply(item), Thread::startVirtualThread));
  }
}
