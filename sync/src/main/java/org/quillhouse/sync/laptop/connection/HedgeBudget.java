package org.quillhouse.sync.laptop.connection;

/// Limits how often an overdue edit is also offered to the standby: four times in a row, and then
/// once for every ten acknowledgements. So when every node is slow, hedging adds a tenth at most.
public final class HedgeBudget {
  private static final int COST = 10;
  private static final int MOST = 4 * COST;

  private int credit = MOST;

  void onAcknowledged() {
    credit = Math.min(credit + 1, MOST);
  }

  public boolean trySpend() {
    if (credit < COST) {
      return false;
    }
    credit -= COST;
    return true;
  }
}
