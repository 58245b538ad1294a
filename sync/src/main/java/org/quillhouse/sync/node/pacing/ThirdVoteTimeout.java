package org.quillhouse.sync.node.pacing;

/// How long a node waits for a third vote before it asks the homes for pledges (R5), unless that
/// vote is a [LateHome]'s.
///
/// Asking early shortens a save that one slow home holds up, but costs each home a message and a
/// write. So the wait is a multiple of the time that two votes usually take, which grows with the
/// load, and the multiple rises while more than one wait in ten ends in asking. The time of a whole
/// save would not do as the measure: it includes this wait, and the two would drive each other up.
public final class ThirdVoteTimeout {
  /// The clock counts whole milliseconds, so a wait of one might be no wait at all.
  private static final int LEAST_MILLIS = 2;

  private static final int MOST_MILLIS = 200;
  private static final double MOST_MULTIPLE = 4;
  private static final double STEP = 0.01;
  private static final int WAITS_PER_ROUND = 10;

  private final SaveLatency twoVotes = new SaveLatency();
  private double multiple = 1;

  public long millis() {
    return Math.clamp(Math.round(multiple * twoVotes.usualMillis()), LEAST_MILLIS, MOST_MILLIS);
  }

  /// How long two votes usually take.
  public long usualMillis() {
    return Math.clamp(Math.round(twoVotes.usualMillis()), LEAST_MILLIS, MOST_MILLIS);
  }

  public void onTwoVotes(long nowMillis, long tookMillis) {
    twoVotes.onSaved(nowMillis, tookMillis);
  }

  /// @param inVain whether the third vote had not come by the end of the wait
  public void onWaited(boolean inVain) {
    multiple = Math.clamp(multiple + (inVain ? WAITS_PER_ROUND - 1 : -1) * STEP, 1, MOST_MULTIPLE);
  }

  void tick() {
    twoVotes.tick();
  }
}
