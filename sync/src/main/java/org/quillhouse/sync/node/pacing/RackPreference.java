package org.quillhouse.sync.node.pacing;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.quillhouse.sync.Clock;

/// Which of a story's guests a home hurries its next send to.
///
/// All three homes stream every edit to every guest, and in a busy story two packets of the three
/// only repeat the first. So each guest is hurried to by the home in its own rack, while the others
/// let their copies gather. They still send often, so a home that stops unnoticed costs its guests
/// little. A guest with no sound home in its rack is hurried to by all.
public final class RackPreference {
  private static final int STANDBY_MILLIS = 25;

  private final Clock clock;
  private final String ownRack;
  private final Supplier<List<String>> healthyRacks;
  private final UnaryOperator<String> rackOf;
  private long allAtMillis = Long.MIN_VALUE;

  /// @param healthyRacks where the story's other homes are, if they vouch for it and answer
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
