package org.quillhouse.node.http;

import java.time.Duration;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.feature.ClusterView;

/// Notices when this node was paused, or cut off from all others. A request may have waited in a
/// socket meanwhile, while its caller gave up, went to another node and made later changes. So one
/// that replaces a value without naming the old one is refused just after such a stall. It is also
/// refused if its caller has hung up, which is the only sign of a delay in the network.
public final class Stalls {
  private static final int TICK_MILLIS = 200;
  private static final int STALL_MILLIS = 1_500;

  /// Time enough to read all that was waiting in the sockets.
  private static final int WARY_MILLIS = 5_000;

  private final CoreLoop core;
  private final ClusterView node;

  // For the core's thread.
  private boolean hasBeenInTouch;
  private long inTouchMillis;
  private long inTouchEpochMillis;
  private long waryUntilMillis = Long.MIN_VALUE;

  public Stalls(CoreLoop core, ClusterView node) {
    this.core = core;
    this.node = node;
  }

  /// Call it once, on the core's thread.
  public void watch() {
    isWary();
    core.schedule(TICK_MILLIS, this::watch);
  }

  /// Throws a 503 if the request may be older than what it would replace. Call it after reading
  /// that, on any thread but the core's.
  public void refuseIfHeldUp(ApiRequest request) {
    try {
      if (!core.ask(this::isWary)
          && !request.isAbandoned()
          && Duration.ofNanos(System.nanoTime() - request.raw().arrivedNanos()).toMillis()
              < 2 * STALL_MILLIS) {
        return;
      }
    } catch (InterruptedException | CoreBusyException _) {
      // It is refused below.
    }
    throw HttpProblem.notNow(
        "This request may have been held up, so nothing was changed. Send it again.");
  }

  private boolean isWary() {
    long now = core.nowMillis();
    // Only the time of day shows a suspension.
    long gapMillis = Math.max(now - inTouchMillis, core.epochMillis() - inTouchEpochMillis);
    if (inTouchEpochMillis != 0 && gapMillis >= STALL_MILLIS) {
      waryUntilMillis = now + WARY_MILLIS;
    }
    boolean isInTouch =
        node.members().stream().filter(it -> node.isReachable(it.name())).limit(2).count() == 2;
    hasBeenInTouch |= isInTouch;
    // A node that waits for the others to start is not cut off.
    if (isInTouch || !hasBeenInTouch) {
      inTouchMillis = now;
      inTouchEpochMillis = core.epochMillis();
    }
    return now < waryUntilMillis;
  }
}
