const MAX_UNDER_WAY = 8;

/**
 * Lets only a few of a connection's stories be in the middle of a large transaction, and has the
 * others wait in line. Hundreds would spend their user's rate on first parts, and a node keeps only 256.
 */
export class UploadTurns {
  readonly #underWay = new Set<() => void>();
  readonly #waiting = new Set<() => void>();

  /** Says whether `story` has a turn. If not, it is called when it gets one. */
  tryTake(story: () => void): boolean {
    const hasTurn = this.#underWay.has(story) || this.#underWay.size < MAX_UNDER_WAY;
    (hasTurn ? this.#underWay : this.#waiting).add(story);
    return hasTurn;
  }

  /** Ends the story's turn, if it has one. */
  giveBack(story: () => void): void {
    const [next] = this.#waiting;
    if (!this.#underWay.delete(story) || !next) return;
    this.#waiting.delete(next);
    this.#underWay.add(next);
    next();
  }

  leave(story: () => void): void {
    this.#waiting.delete(story);
    this.giveBack(story);
  }
}
