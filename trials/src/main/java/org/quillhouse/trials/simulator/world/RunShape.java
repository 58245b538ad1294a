package org.quillhouse.trials.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.sync.Shards;

/// The parameters of one run: its size, load, latencies and faults. Most runs are small, so that
/// many can be tried. One in 300 has 12 to 30 nodes.
///
/// @param keyGapMillis the mean time from one action of a user to the next
/// @param pasteCharacters the longest paste
/// @param faultGapMillis the mean time from one fault to the next
/// @param nodeMicros the longest that a packet takes from a node to the switch
/// @param diskMicros the longest that a healthy disk takes for half of a write
public record RunShape(
    int nodes,
    Shards shards,
    int laptops,
    List<String> stories,
    int workloadMillis,
    int keyGapMillis,
    int pasteCharacters,
    List<FaultKind> faults,
    int faultGapMillis,
    int longestFaultMillis,
    int nodeMicros,
    int laptopMicros,
    int diskMicros) {

  /// A story that no laptop opens, and that only `LOSS_DURING_MOVE` writes to.
  public static final String UNOPENED_STORY = "unopened";

  private static final int AIMED_MILLIS = 8_000;
  private static final int LONG_PASTE_ABOVE = 200_000;

  private static final List<List<FaultKind>> THEMES =
      List.of(
          List.of(FaultKind.WIPED_DISK),
          List.of(FaultKind.OLD_DISK),
          List.of(
              FaultKind.COSTLY_POWER_CUT,
              FaultKind.COSTLY_POWER_CUT,
              FaultKind.DEAD_NODE,
              FaultKind.REBOOT_DURING_REFILL,
              FaultKind.FORGERY,
              FaultKind.MOVED_SHARD),
          List.of(FaultKind.ORIGINAL_DISK_RETURNS, FaultKind.LOSS_UNSEEN, FaultKind.LONE_WITNESS),
          List.of(FaultKind.LOSS_DURING_MOVE, FaultKind.LOSS_DURING_MOVE),
          List.of(FaultKind.MOVED_SHARD, FaultKind.MOVED_SHARD),
          List.of(FaultKind.MOVED_SHARD, FaultKind.MOVED_SHARD, FaultKind.REGISTER_WIPED),
          List.of(
              FaultKind.MOVED_SHARD,
              FaultKind.MOVED_SHARD,
              FaultKind.WIPED_DISK,
              FaultKind.OLD_DISK),
          List.of(FaultKind.FORGERY, FaultKind.FORGERY),
          List.of(FaultKind.FORGERY, FaultKind.MOVED_SHARD),
          List.of(FaultKind.SPLIT_VOTE, FaultKind.SPLIT_VOTE, FaultKind.SIGN_OFF),
          List.of(FaultKind.CLONED_LAPTOP, FaultKind.CLONED_LAPTOP),
          List.of(
              FaultKind.CLONED_LAPTOP,
              FaultKind.SIGN_OFF,
              FaultKind.WIPED_DISK,
              FaultKind.MOVED_SHARD),
          List.of(
              FaultKind.LAPTOP_CRASH,
              FaultKind.LAPTOP_CRASH_AFTER_SAVE,
              FaultKind.LAPTOP_RESTORED,
              FaultKind.LAPTOP_OFFLINE));

  private static final List<FaultKind> BACKGROUND_FAULTS =
      List.of(
          FaultKind.PACKET_LOSS,
          FaultKind.ISOLATED_NODE,
          FaultKind.PARTIAL_CUT,
          FaultKind.ONE_WAY_CUT,
          FaultKind.NODE_CRASH,
          FaultKind.CRASH_AFTER_WRITE,
          FaultKind.BLACKOUT,
          FaultKind.NODE_PAUSE,
          FaultKind.FULL_MEMORY,
          FaultKind.FAILED_FSYNC,
          FaultKind.SLOW_DISK,
          FaultKind.STUCK_DISK);

  public static RunShape draw(SeededRandom random) {
    boolean large = random.oneIn(300);
    boolean lasting = !large && random.oneIn(25);
    int nodes = large ? random.nextInt(12, 31) : random.pick(List.of(3, 3, 3, 4, 4, 4, 5, 6, 6, 9));
    int laptops = large ? random.scaled(50, 300) : random.scaled(2, 8);
    int workloadMillis =
        lasting ? random.nextInt(25_000, 70_000) : random.scaled(1_500, large ? 6_000 : 10_000);
    int acts =
        large ? random.scaled(500, 3_000) : random.scaled(20, random.oneIn(50) ? 5_000 : 400);

    // Few shards make a run fast, and make stories share them.
    var shards =
        new Shards(random.oneIn(50) ? Shards.DEFAULT.count() : random.pick(List.of(16, 64, 256)));

    List<String> stories =
        stories(random, shards, large ? random.scaled(1, 40) : random.scaled(1, 4));
    int pasteCharacters =
        !large && random.oneIn(16) ? random.scaled(20_000, 300_000) : random.scaled(5, 600);
    // Only a guest on a fast line can download a long paste faster than its home seals it.
    boolean hasLongPaste = pasteCharacters > LONG_PASTE_ABOVE;

    return new RunShape(
        hasLongPaste ? 9 : nodes,
        shards,
        laptops,
        stories,
        workloadMillis,
        Math.max(1, workloadMillis * laptops / acts),
        pasteCharacters,
        drawFaults(random),
        workloadMillis / random.scaled(4, 60),
        lasting ? workloadMillis : random.scaled(300, 6_000),
        random.scaled(50, hasLongPaste ? 1_000 : 5_000),
        random.scaled(200, 30_000),
        random.scaled(100, 15_000));
  }

  /// A small run in which `fault` comes again and again, each time when the last has ended, and
  /// nothing else does. In an ordinary run a staged fault is rare, and other faults mostly spoil
  /// its later steps.
  public static RunShape aimedAt(FaultKind fault, SeededRandom random) {
    var shards = new Shards(Shards.MIN_COUNT);
    // Witnesses and newcomers need two nodes in each rack.
    boolean needsSpares = fault == FaultKind.LONE_WITNESS || fault == FaultKind.LOSS_DURING_MOVE;
    // Laptops that are offline are there to type into each other's gaps.
    boolean isCrowded = fault == FaultKind.LAPTOP_OFFLINE;
    return new RunShape(
        needsSpares ? 6 : random.pick(List.of(3, 4)),
        shards,
        isCrowded ? 6 : 2,
        stories(random, shards, 1),
        isCrowded ? AIMED_MILLIS / 8 : AIMED_MILLIS,
        isCrowded ? 10 : random.scaled(300, 3_000),
        5,
        List.of(fault),
        random.scaled(300, 600),
        random.scaled(300, 3_000),
        random.scaled(50, 2_000),
        random.scaled(200, 30_000),
        random.scaled(100, 5_000));
  }

  /// A small run with moves, a retirement or a forger, and with three of `failures`.
  public static RunShape amidMoves(List<FaultKind> failures, SeededRandom random) {
    var shards = new Shards(Shards.MIN_COUNT);
    var faults =
        List.of(
            FaultKind.MOVED_SHARD,
            random.pick(List.of(FaultKind.NEW_NODE, FaultKind.RETIRED_NODE, FaultKind.FORGERY)),
            random.pick(
                List.of(FaultKind.BLACKOUT, FaultKind.COSTLY_POWER_CUT, FaultKind.WIPED_DISK)),
            random.pick(failures),
            random.pick(failures));
    return new RunShape(
        random.pick(List.of(3, 4, 6, 7, 9, 12)),
        shards,
        2,
        stories(random, shards, 2),
        AIMED_MILLIS,
        random.scaled(200, 2_000),
        5,
        faults,
        random.scaled(100, 800),
        random.scaled(300, 6_000),
        random.scaled(50, 5_000),
        random.scaled(200, 30_000),
        random.scaled(100, 15_000));
  }

  /// Whether it is [#aimedAt] one fault. Any other run draws at least two.
  public boolean isAimed() {
    return faults.size() == 1;
  }

  public boolean allows(FaultKind fault) {
    return faults.contains(fault);
  }

  /// The limit on a story's authors. It is low enough for the hostile client to reach, and the
  /// eighth of it that one user must leave is enough for all the honest ones.
  public int authorsPerStory() {
    return 8 * (128 + 2 * laptops);
  }

  /// Whether one laptop also makes a paste of five to ten pages, as in one run in 100.
  public boolean hasLongPaste() {
    return pasteCharacters > LONG_PASTE_ABOVE;
  }

  public boolean hasEquivocators() {
    return allows(FaultKind.FORGERY)
        || allows(FaultKind.SPLIT_VOTE)
        || allows(FaultKind.CLONED_LAPTOP);
  }

  /// One run in twelve allows every fault. Half of the rest take a theme, which is a set of related
  /// faults, and add a few background faults to it.
  private static List<FaultKind> drawFaults(SeededRandom random) {
    var all = List.of(FaultKind.values());
    if (random.oneIn(12)) {
      return all;
    }
    var chosen = new ArrayList<FaultKind>();
    boolean themed = random.nextBoolean();
    if (themed) {
      chosen.addAll(random.pick(THEMES));
    }
    for (int more = random.nextInt(2, themed ? 6 : 12); more > 0; more--) {
      chosen.add(random.pick(themed && !random.oneIn(5) ? BACKGROUND_FAULTS : all));
    }
    return chosen.stream().sorted().toList();
  }

  /// In some runs all the stories share one shard.
  private static List<String> stories(SeededRandom random, Shards shards, int count) {
    int shard = random.oneIn(3) ? random.nextInt(shards.count()) : -1;
    return IntStream.iterate(random.nextInt(10_000), number -> number + 1)
        .mapToObj(number -> "s" + number)
        .filter(story -> shard < 0 || shards.of(story) == shard)
        .limit(count)
        .toList();
  }
}
