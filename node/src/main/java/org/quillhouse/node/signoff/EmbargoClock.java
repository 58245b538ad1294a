package org.quillhouse.node.signoff;

import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.quillhouse.node.http.Route;
import org.quillhouse.sync.node.cluster.ClusterTime;

/// The clock by which embargoes end. It is never ahead of the median of the nodes' clocks, so no
/// embargo ends early. It may be behind, so a request first waits out that lag, and then sees the
/// end of every embargo that had ended when it arrived. The lag is about one round trip between
/// nodes. For requests' threads.
record EmbargoClock(LongSupplier earliestEpochMillis, LongSupplier maxLagMillis)
    implements InstantSource {
  /// A long lag comes from a pause, and the next readings end it.
  private static final long RECHECK_MILLIS = 20;

  EmbargoClock(ClusterTime time) {
    this(time::earliest, time::maxLagMillis);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(earliestEpochMillis.getAsLong());
  }

  /// Runs `handler` once this clock has reached the time at which its request arrived.
  Route.Handler caughtUp(Route.Handler handler) {
    return request -> {
      catchUp();
      return handler.answer(request);
    };
  }

  void catchUp() throws InterruptedException {
    long arrivedNanos = System.nanoTime();
    for (long leftMillis = maxLagMillis.getAsLong(); leftMillis > 0; ) {
      Thread.sleep(Math.min(leftMillis, RECHECK_MILLIS));
      long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivedNanos);
      leftMillis = maxLagMillis.getAsLong() - waitedMillis;
    }
  }
}
