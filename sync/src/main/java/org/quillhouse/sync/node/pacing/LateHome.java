package org.quillhouse.sync.node.pacing;

/// Whether one home's vote is worth waiting for when the other two have voted (R5).
///
/// A third vote is *late* if it has not come after as long again as two votes usually take. Where
/// all homes are alike, that happens to few. A home whose third votes are mostly late has a slow
/// machine, disk or link, and a round of pledges is then the quicker way. For the node's thread.
public final class LateHome {
  private static final double LATE_FROM = 0.5;
  private static final double LATE_UNTIL = 0.25;

  /// The share is of about so many third votes, so that one pause makes no home late for long.
  private static final int VOTES = 128;

  private double share;
  private boolean isLate;

  public boolean isLate() {
    return isLate;
  }

  public void onThirdVote(boolean wasLate) {
    share += ((wasLate ? 1 : 0) - share) / VOTES;
    isLate = share > (isLate ? LATE_UNTIL : LATE_FROM);
  }
}
