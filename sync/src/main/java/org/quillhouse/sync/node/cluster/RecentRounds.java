package org.quillhouse.sync.node.cluster;

import java.util.OptionalLong;

/// When one shard's last few rounds of [AntiEntropy] with a complete home began and ended. Whatever
/// was saved before such a round began was on this disk when it ended, since it is on two homes of
/// the three. For the node's thread.
final class RecentRounds {
  /// With two other homes, this is about four seconds of rounds.
  private static final int KEPT = 8;

  // Each round is three numbers. Objects would outlive a collection, by the thousand.
  private static final int BEGAN = 0;
  private static final int BEGAN_EPOCH = 1;
  private static final int ENDED = 2;
  private static final int FIELDS = 3;

  private long[] ring = {};
  private long rounds;

  void add(long beganMillis, long beganEpochMillis, long endedMillis) {
    if (ring.length == 0) {
      ring = new long[KEPT * FIELDS];
    }
    int at = placeOf(rounds++);
    ring[at + BEGAN] = beganMillis;
    ring[at + BEGAN_EPOCH] = beganEpochMillis;
    ring[at + ENDED] = endedMillis;
  }

  void clear() {
    rounds = 0;
  }

  /// The time of day at which the round began that ended last, or 0 if there is none.
  long lastBeganEpochMillis() {
    return rounds == 0 ? 0 : ring[placeOf(rounds - 1) + BEGAN_EPOCH];
  }

  /// The end of the first round that began at `millis` or later.
  OptionalLong firstEndSince(long millis) {
    for (long round = Math.max(0, rounds - KEPT); round < rounds; round++) {
      if (ring[placeOf(round) + BEGAN] >= millis) {
        return OptionalLong.of(ring[placeOf(round) + ENDED]);
      }
    }
    return OptionalLong.empty();
  }

  private static int placeOf(long round) {
    return (int) (round % KEPT) * FIELDS;
  }
}
