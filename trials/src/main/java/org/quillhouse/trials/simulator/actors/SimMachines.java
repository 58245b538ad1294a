package org.quillhouse.trials.simulator.actors;

import org.quillhouse.trials.simulator.world.SeededRandom;

/// What all the servers of one run have in common.
///
/// @param doubt when a node takes its data folder for a possible snapshot (R16)
/// @param isMemoryShort whether other stories fill so much of each heap that idle ones are evicted
/// @param clockErrorMillis how far a server's time of day may be off from the start
public record SimMachines(Doubt doubt, boolean isMemoryShort, int clockErrorMillis) {
  /// The three values of the `restoresSnapshots` setting.
  public enum Doubt {
    NEVER,
    AFTER_A_REBOOT,
    AT_EVERY_START
  }

  /// For a test that stages every fault itself, reboots included.
  public static final SimMachines PLAIN = new SimMachines(Doubt.NEVER, false, 0);

  public static SimMachines draw(SeededRandom random) {
    Doubt doubt =
        random.oneIn(3)
            ? Doubt.NEVER
            : random.oneIn(8) ? Doubt.AT_EVERY_START : Doubt.AFTER_A_REBOOT;
    return new SimMachines(
        doubt, random.oneIn(4), random.nextBoolean() ? 0 : random.scaled(1, 100_000_000));
  }
}
