package org.quillhouse.node.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// Runs the shipped code of several requests, one call to the cluster at a time, in a seeded order.
/// Any call may fail. What it wrote is then stranded, and is saved at any later time.
public final class RacingRequests {
  /// Stands between one request and the cluster.
  public interface Calls {
    Calls DIRECT = Supplier::get;

    Object run(Supplier<?> effect);

    @SuppressWarnings("unchecked")
    default <T> T make(Supplier<T> effect) {
      return (T) run(effect);
    }
  }

  private final Random random;
  private final List<Running> running = new ArrayList<>();
  private final List<Supplier<?>> stranded = new ArrayList<>();

  RacingRequests(Random random) {
    this.random = random;
  }

  boolean isCalm() {
    return running.isEmpty() && stranded.isEmpty();
  }

  /// It does nothing until a [#step] picks it.
  void start(Consumer<Calls> request) {
    running.add(new Running(request));
  }

  void step() {
    if (!stranded.isEmpty() && (running.isEmpty() || random.nextInt(20) == 0)) {
      var _ = stranded.remove(random.nextInt(stranded.size())).get();
    } else if (!running.isEmpty()) {
      // The newest is favoured, so that others are held up over whole requests.
      int last = running.size() - 1;
      running.get(random.nextBoolean() ? last : random.nextInt(last + 1)).advance();
    }
  }

  /// Its thread runs only during [#advance].
  private final class Running implements Calls {
    private final Semaphore mayRun = new Semaphore(0);
    private final Semaphore hasStopped = new Semaphore(0);

    Running(Consumer<Calls> request) {
      Thread.startVirtualThread(() -> {
        mayRun.acquireUninterruptibly();
        try {
          request.accept(this);
        } finally {
          running.remove(this);
          hasStopped.release();
        }
      });
    }

    void advance() {
      mayRun.release();
      hasStopped.acquireUninterruptibly();
    }

    @Override
    public Object run(Supplier<?> effect) {
      hasStopped.release();
      mayRun.acquireUninterruptibly();
      if (random.nextInt(25) == 0) {
        stranded.add(effect);
        throw HttpProblem.notNow("No answer.");
      }
      return effect.get();
    }
  }
}
