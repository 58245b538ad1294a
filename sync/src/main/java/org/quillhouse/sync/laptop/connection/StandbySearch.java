package org.quillhouse.sync.laptop.connection;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;

/// Where a laptop looks for a standby, and when.
///
/// A good standby is in another rack than the current node, and is the home that that node
/// recommends, if any.
///
/// When a rack fails, two laptops in three lose a standby at once. Their handshakes would cost the
/// other racks more than the failure itself, so each laptop then waits for a *turn* of its own.
final class StandbySearch {
  /// A try comes after one to three times this, so a short-lived script makes none. Each doubles
  /// it.
  private static final long DELAY_MILLIS = 500;

  private static final int MAX_DOUBLINGS = 7;
  private static final long FIRST_TURN_MILLIS = 1_000;
  private static final long TURNS_MILLIS = 5_000;

  /// A load balancer picks the wrong rack one time in three, so that is no reason to slow down.
  /// After this many in a row, it is probably a proxy for one node.
  private static final int MAX_WRONG_RACKS = 8;

  private final Clock clock;
  private final RandomGenerator random;
  private final NodeChooser nodeChooser;
  private final Dials dials;
  private List<String> homes = List.of();
  private int tries;
  private int wrongRacks;
  private long tryAtMillis;
  private long turnAtMillis = Long.MIN_VALUE;

  StandbySearch(Clock clock, RandomGenerator random, NodeChooser nodeChooser, Dials dials) {
    this.clock = clock;
    this.random = random;
    this.nodeChooser = nodeChooser;
    this.dials = dials;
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

  /// The more trouble the current node is in, the less the next try waits for.
  long nextAtMillis(FailoverState state) {
    if (state == FailoverState.LEAVING) {
      return Long.MIN_VALUE;
    }
    boolean mayHurry = state.isTroubled() && (tries == 0 || dials.isRacing());
    return mayHurry ? turnAtMillis : Math.max(tryAtMillis, turnAtMillis);
  }

  /// @param current the node to avoid, or null if any will do
  void dial(@Nullable NodeConnection current) {
    long now = clock.nowMillis();
    String home = current == null ? null : bestHome(current);
    String url = home == null ? null : nodeChooser.ifTrusted(home, now).orElse(null);
    String except = current == null ? null : current.node();
    dials.race(url != null ? url : nodeChooser.choose(homes, except, now));
    tries++;
    putOffNextTry();
  }

  void onFound(NodeConnection standby, NodeConnection current) {
    if (isInAnotherRack(standby, current)) {
      wrongRacks = 0;
    } else {
      tries = ++wrongRacks < MAX_WRONG_RACKS ? 0 : MAX_DOUBLINGS;
    }
    putOffNextTry();
  }

  /// `standby` has ended, or has taken a failed node's place. If it was brief, the delays go on
  /// growing.
  void onLost(NodeConnection standby) {
    long now = clock.nowMillis();
    if (now - standby.welcomedAtMillis() >= Deadlines.FLAPPING_MILLIS) {
      startOver();
    }
    turnAtMillis = now + FIRST_TURN_MILLIS + (long) (random.nextDouble() * TURNS_MILLIS);
  }

  void onMoved() {
    tries = 0;
    putOffNextTry();
  }

  void startOver() {
    tries = 0;
    tryAtMillis = clock.nowMillis();
  }

  private void putOffNextTry() {
    long least = DELAY_MILLIS << Math.min(tries, MAX_DOUBLINGS);
    tryAtMillis = clock.nowMillis() + least + (long) (random.nextDouble() * 2 * least);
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
