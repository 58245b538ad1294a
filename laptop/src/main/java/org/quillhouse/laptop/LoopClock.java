package org.quillhouse.laptop;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quillhouse.sync.Clock;

/// Real time, for a state machine that lives on `loop`. Its tasks run through `guard`.
record LoopClock(EventLoop loop, FailureGuard guard) implements Clock {
  private static final long ORIGIN_NANOS = System.nanoTime();

  /// Shared by a process's laptops. Its threads are daemons, and end when they are idle. They have
  /// a low priority and leave a quarter of the processors, so that a key need not wait for one.
  private static final Executor BACKGROUND =
      new ForkJoinPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4),
          LoopClock::newBackgroundThread,
          null,
          /* asyncMode= */ true);

  // The priority affects only speed.
  @SuppressWarnings("ThreadPriorityCheck")
  private static ForkJoinWorkerThread newBackgroundThread(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setPriority(Thread.MIN_PRIORITY);
    return thread;
  }

  @Override
  public long nowMillis() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  @Override
  public long epochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public <T> void inBackground(Supplier<T> work, Consumer<T> then) {
    var result = CompletableFuture.supplyAsync(work, BACKGROUND);
    // `join` throws on the loop whatever the work threw.
    var _ = result.whenComplete((_, _) -> guard.execute(() -> then.accept(result.join())));
  }

  @Override
  public <T> Supplier<T> ahead(Supplier<T> part) {
    return ForkJoinTask.adapt(part::get).fork()::join;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    if (delayMillis == 0) {
      guard.execute(task);
    } else {
      // A scheduled task's exception would vanish into its future. A plain task's is logged.
      loop.schedule(() -> guard.execute(task), delayMillis, TimeUnit.MILLISECONDS);
    }
  }
}
