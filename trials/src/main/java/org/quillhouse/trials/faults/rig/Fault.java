package org.quillhouse.trials.faults.rig;

import java.util.Locale;

/// The kinds of round in a fault run. `Nemesis` injects them. Their names, in lower case with
/// hyphens, are the values of `--faults`, and `docs/promises.md` has the promises that they test.
public enum Fault {
  NONE(Kind.PROCESSES),
  KILL(Kind.PROCESSES),
  PAUSE(Kind.PROCESSES),
  ROLLING_RESTART(Kind.PROCESSES),
  RACK_LOSS(Kind.PROCESSES),
  BLACKOUT(Kind.PROCESSES),
  LAPTOPS_KILLED(Kind.LAPTOPS),
  LAPTOPS_RESTORED(Kind.LAPTOPS),
  LAPTOPS_OFFLINE(Kind.LAPTOPS),
  CROWDED_GAP(Kind.LAPTOPS),
  BACK_TO_FRONT(Kind.LAPTOPS),
  FORGERY(Kind.LAPTOPS),
  POWER_CUT(Kind.POWER),
  RACK_POWER_CUT(Kind.POWER),
  LAPTOPS_POWER_CUT(Kind.POWER),
  FAILED_DISK(Kind.WRITES),
  FAILED_DISKS(Kind.WRITES),
  WIPED_DISK(Kind.DISKS),
  OLD_DISK(Kind.DISKS),
  LONE_WITNESS(Kind.DISKS),
  OLD_WITNESS(Kind.DISKS),
  TWO_DISKS_LOST(Kind.DISKS),
  DEAD_NODE(Kind.MOVES),
  NODE_SWAPPED(Kind.MOVES),
  NODE_CUT(Kind.PACKETS),
  BALANCER_CUT(Kind.PACKETS),
  ONE_WAY_CUT(Kind.PACKETS),
  PARTIAL_CUT(Kind.PACKETS),
  THREE_WAY_CUT(Kind.PACKETS),
  LONG_RACK_CUT(Kind.PACKETS),
  DESK_CUT(Kind.PACKETS),
  MIXED(Kind.PACKETS),
  KEEPER_CUTS(Kind.PACKETS),
  KEEPER_CUT_OFF(Kind.MOVES),
  STUCK_DISK(Kind.POWER),
  HALF_EDIT(Kind.PROCESSES),
  ATTACK(Kind.PROCESSES),
  LONG_MERGE(Kind.PROCESSES),
  FLOOD(Kind.PROCESSES),
  SATURATION(Kind.PROCESSES);

  private enum Kind {
    PROCESSES,
    LAPTOPS,
    POWER,
    WRITES,
    DISKS,
    MOVES,
    PACKETS
  }

  private final Kind kind;

  Fault(Kind kind) {
    this.kind = kind;
  }

  public static Fault named(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  public boolean dropsPackets() {
    return kind == Kind.PACKETS || this == KEEPER_CUT_OFF;
  }

  public boolean cutsPower() {
    return kind == Kind.POWER;
  }

  public boolean needsOnlyLaptops() {
    return kind == Kind.LAPTOPS;
  }

  public boolean failsWrites() {
    return kind == Kind.WRITES;
  }

  public boolean needsARackMate() {
    return kind == Kind.MOVES || this == OLD_WITNESS || this == FLOOD;
  }

  /// Whether stories that nobody has touched for long need repair after it too.
  public boolean touchesOldStories() {
    return kind == Kind.DISKS || kind == Kind.MOVES || kind == Kind.POWER;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
