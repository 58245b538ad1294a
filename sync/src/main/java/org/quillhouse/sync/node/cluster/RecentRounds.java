package org.quillhouse.sync.node.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/// When one shard's last few rounds of [AntiEntropy] with a complete home began and ended. Whatever
/// was saved before such a round began was on this disk when it ended, since it is on two homes of
/// the three. For the node's thread.
final class RecentRounds {
  /// With two other homes, this is about four seconds of rounds.
  private static final int KEPT = 8;

  private record Round(long beganMillis, long beganEpochMillis, long endedMillis) {}

  private final Deque<Round> rounds = new ArrayDeque<>(KEPT);

  void add(long beganMillis, long beganEpochMillis, long endedMillis) {
    if (rounds.size() == KEPT) {
      rounds.removeFirst();
    }
    rounds.addLast(new Round(beganMillis, beganEpochMillis, endedMillis));
  }

  void clear() {
    rounds.clear();
  }

  /// The time of day at which the round began that ended last, or 0 if there is none.
  long lastBeganEpochMillis() {
    return rounds.isEmpty() ? 0 : rounds.getLast().beganEpochMillis();
  }

  /// The end of the first round that began at `millis` or later.
  OptionalLong firstEndSince(long millis) {
    for (Round round : rounds) {
      if (round.beganMillis() >= millis) {
        return OptionalLong.of(round.endedMillis());
      }
    }
    return OptionalLong.empty();
  }
}
