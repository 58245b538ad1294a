package org.quillhouse.sync.laptop.connection;

/// Limits how often a laptop insists in vain that its standby stand in: four times in a row, and
/// then once for every ten acknowledgements. So when every node is slow, it adds a tenth at most.
final class HedgeBudget {
  private static final int COST = 10;
  private static final int MOST = 4 * COST;

  private int credit = MOST;

  void onAcknowledged() {
    credit = Math.min(credit + 1, MOST);
  }

  boolean hasCredit() {
    return credit >= COST;
  }

  void spend() {
    credit -= COST;
  }

  /// The standby answered first, so it was not in vain.
  void refund() {
    credit = Math.min(credit + COST, MOST);
  }
}
