package org.quillhouse.sync.node.pacing;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;

/// Has an overloaded node *yield*: leave its laptops' messages waiting while any node is at work on
/// a hold or a kill. That takes a dozen round trips in a row, and each would wait behind typing on
/// several nodes. Keys merge meanwhile, so the node does no more work afterwards.
///
/// A node yields for at most a second at a time, and a tenth of all time, so neither a flood of
/// holds nor an asker that dies can stop the typing. For the node's thread.
public final class RightOfWay {
  private static final int MOST_MILLIS = 1_000;
  private static final double EARNED = 0.1;

  private final Clock clock;
  private final BooleanSupplier isOverloaded;
  private final Consumer<Boolean> onYielding;
  private final CoalescingTimer timer;
  private final Map<String, Long> askedUntilMillis = new HashMap<>();
  private boolean isYielding;

  /// Yielding spends it, and all other time earns it.
  private double creditMillis = MOST_MILLIS;

  private long reviewedAtMillis;

  RightOfWay(Clock clock, BooleanSupplier isOverloaded, Consumer<Boolean> onYielding) {
    this.clock = clock;
    this.isOverloaded = isOverloaded;
    this.onYielding = onYielding;
    timer = new CoalescingTimer(clock, this::review);
    reviewedAtMillis = clock.nowMillis();
  }

  public boolean isYielding() {
    return isYielding;
  }

  /// `node`, which may be this one, now has so many holds and kills under way.
  public void onAsked(String node, int underWay) {
    askedUntilMillis.put(node, clock.nowMillis() + (underWay > 0 ? MOST_MILLIS : 0));
    review();
  }

  private void review() {
    long now = clock.nowMillis();
    long elapsedMillis = now - reviewedAtMillis;
    reviewedAtMillis = now;
    creditMillis += isYielding ? -elapsedMillis : elapsedMillis * EARNED;
    creditMillis = Math.min(creditMillis, MOST_MILLIS);
    askedUntilMillis.values().removeIf(until -> until <= now);
    long askedMillis = askedUntilMillis.values().stream().reduce(now, Math::max) - now;
    long yieldMillis = isOverloaded.getAsBoolean() ? Math.min(askedMillis, (long) creditMillis) : 0;
    if (yieldMillis > 0) {
      timer.runWithin(yieldMillis);
    }
    if (isYielding != yieldMillis > 0) {
      isYielding = !isYielding;
      onYielding.accept(isYielding);
    }
  }
}
