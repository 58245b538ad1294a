package org.quillhouse.laptop;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.quillhouse.sync.Clock;

/// Real time, for a state machine that lives on `loop`.
record LoopClock(EventLoop loop) implements Clock {
  private static final long ORIGIN_NANOS = System.nanoTime();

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
      loop.execute(task);
    } else {
      // A scheduled task's exception would vanish into its future. A plain task's is logged.
      loop.schedule(() -> loop.execute(task), delayMillis, TimeUnit.MILLISECONDS);
    }
  }
}
