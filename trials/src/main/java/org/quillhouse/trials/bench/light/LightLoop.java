package org.quillhouse.trials.bench.light;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quillhouse.node.net.Transport;
import org.quillhouse.sync.Clock;
import org.quillhouse.text.edit.Author;

/// The thread of some light laptops.
///
/// It polls, and is never woken by a packet. Over loopback the sender would pay for that waking,
/// which a real node never does.
public final class LightLoop extends SingleThreadIoEventLoop {
  private static final long POLL_NANOS = 250_000;

  /// After a turn with this many sockets, more are surely ready.
  private static final int BUSY_SOCKETS = 16;

  private static final long ORIGIN_NANOS = System.nanoTime();

  private final Map<String, SharedStory> stories = new HashMap<>();
  private final Consumer<Throwable> onFailure;

  final Clock clock =
      new Clock() {
        @Override
        public long nowMillis() {
          return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
        }

        @Override
        public long epochMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {
          if (delayMillis == 0) {
            execute(() -> guard(task));
          } else {
            LightLoop.this.schedule(() -> guard(task), delayMillis, TimeUnit.MILLISECONDS);
          }
        }
      };

  LightLoop(Consumer<Throwable> onFailure) {
    super(
        null, new DefaultThreadFactory("light-laptops", /* daemon= */ true), Transport.handlers());
    this.onFailure = onFailure;
  }

  SharedStory story(String id, Function<Author, ArrivalLog> arrivals) {
    return stories.computeIfAbsent(id, _ -> new SharedStory(id, arrivals));
  }

  void fail(Throwable failure) {
    onFailure.accept(failure);
  }

  @Override
  protected int runIo() {
    int sockets = super.runIo();
    if (sockets < BUSY_SOCKETS && !super.hasTasks()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    return sockets;
  }

  /// Keeps Netty from blocking.
  @Override
  protected boolean hasTasks() {
    return !isShuttingDown() || super.hasTasks();
  }

  private void guard(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      fail(e);
    }
  }
}
