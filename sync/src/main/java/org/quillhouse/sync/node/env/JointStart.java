package org.quillhouse.sync.node.env;

import java.util.ArrayDeque;
import java.util.Queue;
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

  private final Queue<Runnable> held = new ArrayDeque<>(0);
  private boolean isHolding;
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

  /// Runs `opening` now, or once this node has stopped holding its laptops' opens back.
  public void whenNotHeld(Runnable opening) {
    if (isHolding) {
      held.add(opening);
    } else {
      opening.run();
    }
  }

  /// @param isRejoining whether the node is catching up with homes that answer, and all its peers
  ///   have just started too
  /// @param hasMetAnotherRack whether one of those is in another rack
  public void tick(BooleanSupplier isRejoining, BooleanSupplier hasMetAnotherRack) {
    isHolding = clock.nowMillis() - startedMillis < HOLD_MILLIS && isRejoining.getAsBoolean();
    if (isHolding && !held.isEmpty() && hasMetAnotherRack.getAsBoolean()) {
      // The stories that would show it are not loaded yet.
      onTwoHomesCatchingUp();
    }
    while (!isHolding && !held.isEmpty()) {
      held.remove().run();
    }
  }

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

  public boolean isUnderWay() {
    return clock.nowMillis() < untilMillis;
  }
}
