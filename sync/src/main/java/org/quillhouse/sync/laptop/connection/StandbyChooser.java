package org.quillhouse.sync.laptop.connection;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;

/// Where a laptop should have its standby, and how long to wait between tries for one.
///
/// A good standby is in another rack than the current node, and is the home that that node
/// recommends, if any.
///
/// When a rack fails, two laptops in three lose a standby at once. Their handshakes would cost the
/// other racks more than the failure itself, so each laptop waits for a *turn* of its own.
final class StandbyChooser {
  /// A try comes after one to three times this, so a short-lived script makes none. Each doubles
  /// it.
  private static final long DELAY_MILLIS = 500;

  private static final int MAX_DOUBLINGS = 7;
  private static final long FIRST_TURN_MILLIS = 1_000;
  private static final long LAST_TURN_MILLIS = 6_000;

  /// A load balancer picks the wrong rack one time in three, so that is no reason to slow down.
  /// After this many in a row, it is probably a proxy for one node.
  private static final int MAX_WRONG_RACKS = 8;

  private final Clock clock;
  private final RandomGenerator random;
  private final NodeChooser nodeChooser;
  private final Dials dials;
  private final long turnMillis;
  private List<String> homes = List.of();
  private int tries;
  private int wrongRacks;
  private long turnAtMillis = Long.MIN_VALUE;

  StandbyChooser(Clock clock, RandomGenerator random, NodeChooser nodeChooser, Dials dials) {
    this.clock = clock;
    this.random = random;
    this.nodeChooser = nodeChooser;
    this.dials = dials;
    turnMillis = random.nextLong(FIRST_TURN_MILLIS, LAST_TURN_MILLIS);
  }

  List<String> homes() {
    return homes;
  }

  /// Returns whether the recommendation is new.
  boolean recommend(List<String> recommended) {
    boolean isNew = !recommended.equals(homes);
    homes = recommended;
    return isNew;
  }

  boolean isInAnotherRack(NodeConnection standby, NodeConnection current) {
    return !nodeChooser.isSameRack(standby.node(), current.node());
  }

  boolean knowsBetterHome(NodeConnection standby, NodeConnection current) {
    String home = bestHome(current);
    return home != null && !home.equals(standby.node());
  }

  /// The URL to try next, or null if there is no other node.
  @Nullable String choose(NodeConnection current) {
    long now = clock.nowMillis();
    String home = bestHome(current);
    String url = home == null ? null : nodeChooser.ifTrusted(home, now).orElse(null);
    return url != null ? url : nodeChooser.choose(homes, current.node(), now);
  }

  long delayMillis() {
    long least = DELAY_MILLIS << Math.min(tries, MAX_DOUBLINGS);
    return least + random.nextLong(2 * least);
  }

  /// Whether an overdue answer is reason to try at once.
  boolean mayHurry() {
    return tries == 0 && clock.nowMillis() >= turnAtMillis;
  }

  void onTry() {
    tries++;
  }

  void onFound(NodeConnection standby, NodeConnection current) {
    if (isInAnotherRack(standby, current)) {
      wrongRacks = 0;
    } else {
      tries = ++wrongRacks < MAX_WRONG_RACKS ? 0 : MAX_DOUBLINGS;
    }
  }

  void startOver() {
    tries = 0;
  }

  /// The standby has closed, or become current. Returns how long to wait before the next try.
  long onLost() {
    turnAtMillis = clock.nowMillis() + Math.max(turnMillis, delayMillis());
    return turnAtMillis - clock.nowMillis();
  }

  /// When to replace a standby that looks dead from `deadAtMillis`, unless it has answered by then.
  /// Its silence has taken two seconds to notice, so these turns are packed into one.
  long replaceAtMillis(long deadAtMillis) {
    return deadAtMillis + (turnMillis - FIRST_TURN_MILLIS) / 5;
  }

  /// The first recommended home that may be dialled, and is in another rack than `current`.
  private @Nullable String bestHome(NodeConnection current) {
    for (String home : homes) {
      if (!nodeChooser.isSameRack(home, current.node())
          && (dials.isDialling(home)
              || nodeChooser.ifTrusted(home, clock.nowMillis()).isPresent())) {
        return home;
      }
    }
    return null;
  }
}
