package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.sync.Shards;

/// The shape of one run. Most are small and quick, so that many can be tried; a few are large.
///
/// @param keyGapMillis the mean time from one act of a journalist to the next
/// @param pasteCharacters the longest paste
/// @param troubleGapMillis the mean time from one trouble to the next
/// @param nodeMicros the longest that a packet takes from a node to the switch
/// @param diskMicros the longest that a healthy disk takes for half of a write
record Mix(
    int nodes,
    int laptops,
    List<String> stories,
    int stormMillis,
    int keyGapMillis,
    int pasteCharacters,
    List<Trouble> troubles,
    int troubleGapMillis,
    int longestTroubleMillis,
    int nodeMicros,
    int laptopMicros,
    int diskMicros) {

  private static final List<List<Trouble>> THEMES =
      List.of(
          List.of(Trouble.WIPED_DISK),
          List.of(Trouble.OLD_DISK),
          List.of(Trouble.ORIGINAL_DISK_RETURNS, Trouble.LOSS_UNSEEN, Trouble.LONE_WITNESS),
          List.of(Trouble.LOSS_DURING_MOVE, Trouble.LOSS_DURING_MOVE),
          List.of(Trouble.MOVED_SHARD, Trouble.MOVED_SHARD),
          List.of(Trouble.MOVED_SHARD, Trouble.MOVED_SHARD, Trouble.REGISTER_WIPED),
          List.of(Trouble.MOVED_SHARD, Trouble.MOVED_SHARD, Trouble.WIPED_DISK, Trouble.OLD_DISK),
          List.of(Trouble.FORGERY, Trouble.FORGERY),
          List.of(Trouble.FORGERY, Trouble.MOVED_SHARD),
          List.of(Trouble.SPLIT_VOTE, Trouble.SPLIT_VOTE, Trouble.SIGN_OFF),
          List.of(Trouble.CLONED_LAPTOP, Trouble.CLONED_LAPTOP),
          List.of(Trouble.CLONED_LAPTOP, Trouble.SIGN_OFF, Trouble.WIPED_DISK, Trouble.MOVED_SHARD),
          List.of(
              Trouble.LAPTOP_CRASH,
              Trouble.LAPTOP_CRASH_AFTER_SAVE,
              Trouble.LAPTOP_RESTORED,
              Trouble.LAPTOP_OFFLINE));

  private static final List<Trouble> HARDSHIPS =
      List.of(
          Trouble.PACKET_LOSS,
          Trouble.ISOLATED_NODE,
          Trouble.PARTIAL_CUT,
          Trouble.ONE_WAY_CUT,
          Trouble.NODE_CRASH,
          Trouble.CRASH_AFTER_WRITE,
          Trouble.BLACKOUT,
          Trouble.NODE_PAUSE,
          Trouble.SLOW_DISK,
          Trouble.STUCK_DISK);

  static Mix draw(Dice dice) {
    boolean large = dice.oneIn(300);
    boolean lasting = !large && dice.oneIn(25);
    int nodes = large ? dice.nextInt(12, 31) : dice.pick(List.of(3, 3, 3, 4, 4, 4, 5, 6, 6, 9));
    int laptops = large ? dice.scaled(50, 300) : dice.scaled(2, 8);
    int stormMillis =
        lasting ? dice.nextInt(25_000, 70_000) : dice.scaled(1_500, large ? 6_000 : 10_000);
    int acts = large ? dice.scaled(500, 3_000) : dice.scaled(20, dice.oneIn(50) ? 5_000 : 400);

    return new Mix(
        nodes,
        laptops,
        stories(dice, large ? dice.scaled(1, 40) : dice.scaled(1, 4)),
        stormMillis,
        Math.max(1, stormMillis * laptops / acts),
        !large && dice.oneIn(16) ? dice.scaled(20_000, 300_000) : dice.scaled(5, 600),
        troubles(dice),
        stormMillis / dice.scaled(4, 60),
        lasting ? stormMillis : dice.scaled(300, 6_000),
        dice.scaled(50, 5_000),
        dice.scaled(200, 30_000),
        dice.scaled(100, 15_000));
  }

  boolean allows(Trouble trouble) {
    return troubles.contains(trouble);
  }

  /// Low enough for an intruder to reach, and the eighth that one user leaves is enough for the
  /// rest.
  int authorsPerStory() {
    return 8 * (128 + 2 * laptops);
  }

  boolean hasForgers() {
    return allows(Trouble.FORGERY) || allows(Trouble.SPLIT_VOTE) || allows(Trouble.CLONED_LAPTOP);
  }

  /// Half of all runs take a theme, with a few of the troubles that make it hard.
  private static List<Trouble> troubles(Dice dice) {
    var all = List.of(Trouble.values());
    if (dice.oneIn(12)) {
      return all;
    }
    var chosen = new ArrayList<Trouble>();
    boolean themed = dice.nextBoolean();
    if (themed) {
      chosen.addAll(dice.pick(THEMES));
    }
    for (int more = dice.nextInt(2, themed ? 6 : 12); more > 0; more--) {
      chosen.add(dice.pick(themed && !dice.oneIn(5) ? HARDSHIPS : all));
    }
    return chosen.stream().sorted().toList();
  }

  /// In some runs all the stories share one shard.
  private static List<String> stories(Dice dice, int count) {
    int shard = dice.oneIn(3) ? dice.nextInt(Shards.COUNT) : -1;
    return IntStream.iterate(dice.nextInt(10_000), number -> number + 1)
        .mapToObj(number -> "s" + number)
        .filter(story -> shard < 0 || Shards.of(story) == shard)
        .limit(count)
        .toList();
  }
}
