package org.quillhouse.node.http;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/// A few platform threads for requests' long computations. Nothing preempts a request's own virtual
/// thread, so two that computed would hold up every other request, kills included.
///
/// A user has at most one of these threads, and users are served round robin. So with two threads,
/// nobody waits for any one other user. The callers' [ConcurrencyLimit]s bound the queues. Any
/// thread may call it.
public final class FairThreads {
  private final int size;
  private final Executor threads;
  private final Map<String, ArrayDeque<Runnable>> queues = new LinkedHashMap<>();
  private final Set<String> served = new HashSet<>();

  public FairThreads(String name, int size) {
    this.size = size;
    threads = Executors.newFixedThreadPool(size, Thread.ofPlatform().name(name).daemon().factory());
  }

  /// Waits for the result, and throws what `work` throws.
  public <T> T run(String user, Supplier<T> work) throws InterruptedException {
    var task = new FutureTask<>(work::get);
    join(user, task);
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private synchronized void join(String user, Runnable task) {
    queues.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(task);
    serveNext();
  }

  /// Whatever else that user has waiting goes to the back.
  private synchronized void leave(String user) {
    served.remove(user);
    ArrayDeque<Runnable> rest = queues.remove(user);
    if (rest != null) {
      queues.put(user, rest);
    }
    serveNext();
  }

  private void serveNext() {
    String user =
        queues.keySet().stream().filter(it -> !served.contains(it)).findFirst().orElse(null);
    if (user == null || served.size() == size) {
      return;
    }
    ArrayDeque<Runnable> queue = Objects.requireNonNull(queues.get(user));
    Runnable task = queue.remove();
    if (queue.isEmpty()) {
      queues.remove(user);
    }
    served.add(user);
    threads.execute(() -> {
      task.run();
      leave(user);
    });
  }
}
