package org.quillhouse.sync.node.env;

import java.util.function.BooleanSupplier;
import org.quillhouse.sync.Clock;

/// Whether this node has just started together with others, as after a blackout. Every node is then
/// slow, and a laptop that moved would only begin its wait again. So the node tells its laptops
/// that it is busy. For the node's thread.
public final class JointStart {
  /// Homes that are behind for longer may be waiting for an operator.
  public static final int LONGEST_MILLIS = 10_000;

  /// For the stories that were waiting, once their homes have caught up.
  private static final int AFTERWARDS_MILLIS = 2_000;

  /// After a blackout no story can open until its homes are in sync. That takes some thirty steps
  /// between nodes, and each would queue behind the work of the opens. So those wait, for up to
  /// this.
  private static final int HOLD_MILLIS = 2_500;

  /// Or for up to this, if all that the node needs has answered and it is only slow.
  private static final int LONGEST_HOLD_MILLIS = 5_000;

  /// Who else had just started, when a joint start was first seen.
  private enum Company {
    UNKNOWN,
    ALL_PEERS,
    NOT_ALL
  }

  private Company company = Company.UNKNOWN;
  private boolean isRestart;
  private boolean isHolding;
  private final Clock clock;
  private final long startedMillis;
  private long putOffUntilMillis = Long.MIN_VALUE;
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

  /// The node's disk shows that it has run before.
  public void onRestart() {
    isRestart = true;
  }

  /// The last two are true only if the first is.
  ///
  /// @param haveAllJustStarted whether all the node's peers have just started too
  /// @param isRejoining whether the node is catching up, and some fellow home answers
  /// @param isOnlySlow whether it is catching up like most others, and both do
  public void tick(
      BooleanSupplier haveAllJustStarted, BooleanSupplier isRejoining, BooleanSupplier isOnlySlow) {
    if (company == Company.UNKNOWN && wasSeen()) {
      company = haveAllJustStarted.getAsBoolean() ? Company.ALL_PEERS : Company.NOT_ALL;
    }
    long ageMillis = clock.nowMillis() - startedMillis;
    isHolding =
        (ageMillis < HOLD_MILLIS && isRejoining.getAsBoolean())
            || (ageMillis < LONGEST_HOLD_MILLIS && isOnlySlow.getAsBoolean());
  }

  /// Whether laptops' opens must wait.
  public boolean isHolding() {
    return isHolding;
  }

  public boolean wasSeen() {
    return untilMillis != Long.MIN_VALUE;
  }

  /// Whether one was seen, and the node's code is still cold from it.
  public boolean isRecent() {
    return wasSeen() && clock.nowMillis() - startedMillis < LONGEST_MILLIS;
  }

  /// Whether it is holding or recent, and is not the cluster's first start. A node that returns
  /// alone may see a joint start too, since a home that has yet to report seems to be catching up.
  public boolean isAfterABlackout() {
    return isRestart && (isHolding || (isRecent() && company != Company.NOT_ALL));
  }

  /// The node's `HeadStart` has ended.
  public void onHeadStartOver() {
    putOffUntilMillis = clock.nowMillis() + AFTERWARDS_MILLIS;
  }

  /// Whether the subscriptions that other nodes have put off for this one may be coming now.
  public boolean expectsPutOffOpens() {
    return clock.nowMillis() < putOffUntilMillis;
  }

  public boolean isUnderWay() {
    return clock.nowMillis() < untilMillis;
  }
}
