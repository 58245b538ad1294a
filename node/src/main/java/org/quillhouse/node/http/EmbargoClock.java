package org.quillhouse.node.http;

import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.feature.ClusterView;

/// The clock by which embargoes end. It is never ahead of the median of the nodes' clocks, so no
/// embargo ends early. It may be behind, so a request first waits out that lag, and then sees the
/// end of every embargo that had ended when it arrived. The lag is about one round trip between
/// nodes. For requests' threads.
///
/// @param newReadings are needed after a start, and after a suspension, which the lag misses
public record EmbargoClock(
    LongSupplier earliestEpochMillis, LongSupplier maxLagMillis, Readings newReadings)
    implements InstantSource {
  /// A long lag comes from a pause, and the next readings end it.
  private static final long RECHECK_MILLIS = 20;

  public interface Readings {
    /// Throws a 503 if they are needed, and do not come.
    void await() throws InterruptedException;
  }

  public EmbargoClock(CoreLoop core, ClusterView node) {
    this(
        node.clusterTime()::earliest,
        node.clusterTime()::maxLagMillis,
        () -> ClockCheck.awaitClusterTime(core, node));
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(earliestEpochMillis.getAsLong());
  }

  /// Runs `handler` once this clock has reached the time at which its request arrived.
  public Route.Handler caughtUp(Route.Handler handler) {
    return request -> {
      catchUp(request.raw().arrivedNanos());
      return handler.answer(request);
    };
  }

  /// For a hold or a kill, which neither waits out the lag nor fails for want of the time. A clock
  /// that is behind lets nothing out.
  public void readIfPossible() throws InterruptedException {
    try {
      newReadings.await();
    } catch (HttpProblem _) {
      // The story's ledger decides whether its words were out.
    }
  }

  /// The time that the request has taken so far counts, so the later it calls this, the less it
  /// waits.
  public void catchUp(long arrivedNanos) throws InterruptedException {
    newReadings.await();
    while (true) {
      long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivedNanos);
      long leftMillis = maxLagMillis.getAsLong() - waitedMillis;
      if (leftMillis <= 0) {
        return;
      }
      Thread.sleep(Math.min(leftMillis, RECHECK_MILLIS));
    }
  }
}
