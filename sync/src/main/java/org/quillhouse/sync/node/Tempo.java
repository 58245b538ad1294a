package org.quillhouse.sync.node;

/// How long a [FanOut] rests after a send, while more edits gather.
///
/// A send costs a write for each reader, whatever it holds, so a longer rest is cheaper and a
/// shorter one quicker. The best of both is about the square root of the crowd. The crowd is that
/// of all the node's busy stories, because they share its threads and its wire.
///
/// When saves are slow, the machines or the network are short of time, and a quick tempo would only
/// lengthen their queues. So the rest is at least the usual save. A small audience never waits.
final class Tempo {
  private static final int SMALL_AUDIENCE = 10;
  private static final double MILLIS_PER_ROOT_OF_CROWD = 0.4;
  private static final int LONGEST_REST_MILLIS = 40;

  /// Each save moves the estimate this far towards itself, so it settles on the median.
  private static final double STEP_MILLIS = 0.125;

  /// What is left of the estimate after a tick, so that it fades when nobody types here.
  private static final double FADING = 0.99;

  private final double share;
  private long round = 1;
  private int crowd;
  private int lastCrowd;
  private double usualSaveMillis;
  private long sampledAtMillis;

  /// @param share of the rest that is best for laptops
  Tempo(double share) {
    this.share = share;
  }

  /// Counts a story's readers into the crowd, unless it was counted in this round, and returns the
  /// round.
  long count(int readers, long countedInRound) {
    if (readers >= SMALL_AUDIENCE && countedInRound != round) {
      crowd += readers;
    }
    return round;
  }

  /// Edits that are saved at one moment count as one, so that a backlog does not.
  void onSaved(long nowMillis, long waitedMillis) {
    if (nowMillis != sampledAtMillis) {
      sampledAtMillis = nowMillis;
      usualSaveMillis += waitedMillis >= usualSaveMillis ? STEP_MILLIS : -STEP_MILLIS;
    }
  }

  long restMillis(int readers) {
    if (readers < SMALL_AUDIENCE) {
      return 0;
    }
    double forCrowd = MILLIS_PER_ROOT_OF_CROWD * Math.sqrt(Math.max(readers, lastCrowd));
    return Math.min(Math.round(share * Math.max(forCrowd, usualSaveMillis)), LONGEST_REST_MILLIS);
  }

  void tick() {
    round++;
    lastCrowd = crowd;
    crowd = 0;
    usualSaveMillis *= FADING;
  }
}
