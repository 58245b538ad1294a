package org.quillhouse.sync.node.pacing;

/// Whether one home's vote is worth waiting for when the other two have voted (R5).
///
/// A vote is *late* if it is the third, and has not come after as long again as two votes usually
/// take. Under load many are, but homes that are alike take turns at it, so none is late for half
/// of its votes. A home that is has a slow machine, disk or link, and a round of pledges is then
/// the quicker way. For the node's thread.
public final class LateHome {
  private static final double LATE_FROM = 0.7;
  private static final double LATE_UNTIL = 0.5;

  /// The share is of about so many votes, so that one pause makes no home late for long.
  private static final int VOTES = 128;

  private double share;
  private boolean isLate;

  public boolean isLate() {
    return isLate;
  }

  /// For each of its votes, and not only those that came third.
  public void onVote(boolean wasLate) {
    share += ((wasLate ? 1 : 0) - share) / VOTES;
    isLate = share > (isLate ? LATE_UNTIL : LATE_FROM);
  }
}
