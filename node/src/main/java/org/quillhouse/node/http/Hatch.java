package org.quillhouse.node.http;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Serves a few requests at a time, since each may hold much or take long. The rest wait a while in
/// line, and are then told "not now". For any thread.
public final class Hatch {
  private static final int WAIT_MILLIS = 3000;

  private final int size;
  private final Semaphore places;

  public Hatch(int size) {
    this.size = size;
    places = new Semaphore(size, true);
  }

  public Route.Handler serving(Route.Handler handler) {
    return request -> {
      if (!places.tryAcquire(WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw Problem.notNow("This node has too many such requests under way.");
      }
      try {
        return handler.answer(request);
      } finally {
        places.release();
      }
    };
  }

  /// How many are being served, or wait to be.
  public int crowd() {
    return size - places.availablePermits() + places.getQueueLength();
  }
}
