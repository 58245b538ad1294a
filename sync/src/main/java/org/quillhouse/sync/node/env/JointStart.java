package org.quillhouse.sync.node.env;

import org.quillhouse.sync.Clock;

/// Whether this node has just started together with others, as after a blackout. Every node is then
/// slow, and a laptop that moved would only begin its wait again. So the node tells its laptops
/// that it is busy. For the node's thread.
public final class JointStart {
  /// Homes that are behind for longer may be waiting for an operator.
  private static final int LONGEST_MILLIS = 10_000;

  /// For the stories that were waiting, once their homes have caught up.
  private static final int AFTERWARDS_MILLIS = 2_000;

  private final Clock clock;
  private final long startedMillis;
  private long untilMillis = Long.MIN_VALUE;

  JointStart(Clock clock) {
    this.clock = clock;
    startedMillis = clock.nowMillis();
  }

  /// Two homes of a story answer, and have yet to catch up on it.
  public void onTwoHomesCatchingUp() {
    if (clock.nowMillis() - startedMillis < LONGEST_MILLIS) {
      untilMillis = clock.nowMillis() + AFTERWARDS_MILLIS;
    }
  }

  public boolean wasSeen() {
    return untilMillis != Long.MIN_VALUE;
  }

  public boolean isUnderWay() {
    return clock.nowMillis() < untilMillis;
  }
}
