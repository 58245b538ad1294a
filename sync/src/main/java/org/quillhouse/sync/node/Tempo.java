package org.quillhouse.sync.node;

/// How long a [FanOut] rests after a send, while more edits gather.
///
/// A send costs a write for each reader, whatever it holds, so a longer rest is cheaper and a
/// shorter one quicker. The best of both is about the square root of the crowd. The crowd is that
/// of all the node's busy stories, because they share its threads and its wire. A small audience
/// never waits.
final class Tempo {
  private static final int SMALL_AUDIENCE = 10;
  private static final int LONGEST_REST_MILLIS = 40;

  private final double millisPerRootOfCrowd;
  private long round = 1;
  private int crowd;
  private int lastCrowd;

  Tempo(double millisPerRootOfCrowd) {
    this.millisPerRootOfCrowd = millisPerRootOfCrowd;
  }

  /// Counts a story's readers into the crowd, unless it was counted in this round, and returns the
  /// round.
  long count(int readers, long countedInRound) {
    if (readers >= SMALL_AUDIENCE && countedInRound != round) {
      crowd += readers;
    }
    return round;
  }

  long restMillis(int readers) {
    if (readers < SMALL_AUDIENCE) {
      return 0;
    }
    long rest = Math.round(millisPerRootOfCrowd * Math.sqrt(Math.max(readers, lastCrowd)));
    return Math.min(rest, LONGEST_REST_MILLIS);
  }

  void tick() {
    round++;
    lastCrowd = crowd;
    crowd = 0;
  }
}
