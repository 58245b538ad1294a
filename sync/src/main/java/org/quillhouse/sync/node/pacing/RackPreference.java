package org.quillhouse.sync.node.pacing;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.quillhouse.sync.Clock;

/// Chooses which of a story's guests get a home's next send urgently. For the rest it is deferred.
///
/// All three homes stream every edit to every guest, so in a busy story two packets in three are
/// duplicates. Therefore only the home in the guest's own rack sends urgently. The other homes
/// flush every 25 ms, so a home that stops unnoticed delays its guests little. A guest with no
/// healthy home in its rack gets urgent sends from all.
public final class RackPreference {
  private static final int STANDBY_MILLIS = 25;

  private final Clock clock;
  private final String ownRack;
  private final Supplier<List<String>> healthyRacks;
  private final UnaryOperator<String> rackOf;
  private long allAtMillis = Long.MIN_VALUE;

  /// @param healthyRacks where the story's other homes are, if they are in sync and answering
  /// @param rackOf gives the rack of a node by its name
  public RackPreference(
      Clock clock,
      String ownRack,
      Supplier<List<String>> healthyRacks,
      UnaryOperator<String> rackOf) {
    this.clock = clock;
    this.ownRack = ownRack;
    this.healthyRacks = healthyRacks;
    this.rackOf = rackOf;
  }

  public Predicate<String> next() {
    long now = clock.nowMillis();
    if (now >= allAtMillis) {
      allAtMillis = now + STANDBY_MILLIS;
      return _ -> true;
    }
    List<String> served = healthyRacks.get();
    return guest -> {
      String rack = rackOf.apply(guest);
      return rack.equals(ownRack) || !served.contains(rack);
    };
  }
}
