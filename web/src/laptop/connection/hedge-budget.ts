const COST = 10;
const MOST = 4 * COST;

/**
 * Limits how often a laptop insists in vain that its standby stand in: four times in a row, and
 * then once for every ten acknowledgements. So when every node is slow, it adds a tenth at most.
 */
export class HedgeBudget {
  #credit = MOST;

  get hasCredit(): boolean {
    return this.#credit >= COST;
  }

  onAcknowledged(): void {
    this.#credit = Math.min(this.#credit + 1, MOST);
  }

  spend(): void {
    this.#credit -= COST;
  }

  /** The standby answered first, so it was not in vain. */
  refund(): void {
    this.#credit = Math.min(this.#credit + COST, MOST);
  }
}
