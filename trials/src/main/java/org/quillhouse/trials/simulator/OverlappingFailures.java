package org.quillhouse.trials.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.quillhouse.trials.simulator.world.FaultKind;

/// Counts the failures that each shard has met since it was last whole. One alone must need no
/// [Operator].
///
/// A failure lasts until the injector has repaired it, the shard has three homes in sync, and each
/// node has what witnesses it can have. Moves, delays and whatever clients do are no failures.
final class OverlappingFailures {
  private final int[] sinceWhole;

  /// For each failure that is under way, how many repairs it waits for.
  private final Map<Object, Integer> repairsDue = new HashMap<>();

  OverlappingFailures(int shards) {
    sinceWhole = new int[shards];
  }

  /// How many failures a fault consists of. With witnesses, a power cut that costs a machine is
  /// one.
  static int failuresIn(FaultKind fault) {
    return switch (fault) {
      case ISOLATED_NODE, ISOLATED_RACK, PARTIAL_CUT, ONE_WAY_CUT, FLAPPING_CUT -> 1;
      // It is counted when the write comes.
      case CRASH_AFTER_WRITE -> 0;
      case NODE_CRASH, BLACKOUT, NODE_PAUSE, COSTLY_POWER_CUT, DEAD_NODE -> 1;
      case STUCK_DISK, FULL_DISK, FAILED_FSYNC, CORRUPT_DISK, WIPED_DISK, OLD_DISK -> 1;
      case REGISTER_DOWN, REGISTER_WIPED, REGISTER_OLD -> 1;
      case ORIGINAL_DISK_RETURNS, LOSS_UNSEEN, LOSS_DURING_MOVE, LONE_WITNESS -> 2;
      case TWO_DISKS_LOST, REBOOT_DURING_REFILL, SPLIT_VOTE -> 2;
      case PACKET_LOSS, RESET, CLOGGED_LINE, BUSY_NODE, FULL_MEMORY, CLOCK_JUMP, SLOW_DISK -> 0;
      case NEW_NODE, RETIRED_NODE, MOVED_SHARD, TOKEN_REVOKED, SIGN_OFF -> 0;
      case LAPTOP_CRASH, LAPTOP_CRASH_AFTER_SAVE, LAPTOP_RESTART, LAPTOP_PAUSE, LAPTOP_CUT -> 0;
      case LAPTOP_OFFLINE, LAPTOP_LOST, LAPTOP_RESTORED, CLONED_LAPTOP -> 0;
      case FORGERY, FLOOD, COSTLY_EDITS, DEAF_READER -> 0;
    };
  }

  void add(int failures) {
    IntStream.range(0, sinceWhole.length).forEach(shard -> sinceWhole[shard] += failures);
  }

  void onRepairDue(Object failure) {
    repairsDue.merge(failure, 1, Integer::sum);
  }

  void onRepaired(Object failure) {
    repairsDue.computeIfPresent(failure, (_, due) -> due == 1 ? null : due - 1);
  }

  int sinceWhole(int shard) {
    return sinceWhole[shard];
  }

  boolean areAllOver() {
    return repairsDue.isEmpty() && IntStream.of(sinceWhole).allMatch(it -> it == 0);
  }

  /// Forgets the failures of each shard that is whole, unless one is still under way.
  void forgetWhere(IntPredicate isWhole) {
    for (int shard = 0; repairsDue.isEmpty() && shard < sinceWhole.length; shard++) {
      if (sinceWhole[shard] > 0 && isWhole.test(shard)) {
        sinceWhole[shard] = 0;
      }
    }
  }
}
