const COST = 10;
const MOST = 4 * COST;

/**
 * Limits how often an overdue edit is also offered to the standby: four times in a row, and then
 * once for every ten acknowledgements. So when every node is slow, hedging adds a tenth at most.
 */
export class HedgeBudget {
  #credit = MOST;

  onAcknowledged(): void {
    this.#credit = Math.min(this.#credit + 1, MOST);
  }

  trySpend(): boolean {
    if (this.#credit < COST) return false;
    this.#credit -= COST;
    return true;
  }
}
