package org.quillhouse.node.signoff;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;

/// Serves a few requests at a time, since each holds a whole story in memory. It has threads of its
/// own, because rebuilding a long story on a virtual thread would hold up other requests.
final class Hatch {
  private static final int WAIT_MILLIS = 3000;

  private final Semaphore places;
  private final ExecutorService threads;

  Hatch(String name, int places) {
    this.places = new Semaphore(places, true);
    threads =
        Executors.newFixedThreadPool(places, Thread.ofPlatform().name(name).daemon().factory());
  }

  Route.Handler serving(Route.Handler handler) {
    return request -> {
      if (!places.tryAcquire(WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw Problem.notNow("This node has too many such requests under way.");
      }
      try {
        return threads
            .submit(() -> {
              try {
                return handler.answer(request);
              } finally {
                places.release();
              }
            })
            .get();
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case Problem problem -> throw problem;
          case CoreBusyException busy -> throw busy;
          case null, default -> throw new IllegalStateException("a request failed", e);
        }
      }
    };
  }
}
