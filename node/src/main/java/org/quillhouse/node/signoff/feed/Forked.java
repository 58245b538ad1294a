package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.net.CoreBusyException;

/// Work that runs on a virtual thread of its own, so that several waits cost the longest of them.
final class Forked<T> {
  private final FutureTask<T> task;
  private final Thread thread;

  Forked(ConcurrencyLimit.Work<T> work) {
    task = new FutureTask<>(work::run);
    thread = Thread.startVirtualThread(task);
  }

  boolean endsWithin(Duration time) throws InterruptedException {
    return thread.join(time);
  }

  /// Waits for it, and throws what it threw.
  T join() throws InterruptedException, CoreBusyException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RuntimeException problem -> throw problem;
        case CoreBusyException busy -> throw busy;
        case null, default -> throw new IllegalStateException("could not read the wire", e);
      }
    }
  }

  void cancel() {
    task.cancel(true);
  }
}
