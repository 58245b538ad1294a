import { Protocol } from "../protocol/protocol";

const SHORTEST_LULL_MILLIS = 25;

/**
 * Notices when a busy stream of edits stops, which is long before a heartbeat would be missed.
 *
 * A lull is a silence of four times the stream's usual gap. Either the typing has stopped or the
 * node has, and one ping tells which.
 */
export class LullDetector {
  /** When the lull begins, or began. Infinity unless the stream is busy. */
  lullAtMillis = Infinity;

  #usualGapMillis: number = Protocol.HEARTBEAT_MILLIS;
  #editsAtMillis = -Infinity;

  get isBusy(): boolean {
    return this.lullAtMillis !== Infinity;
  }

  onEdits(nowMillis: number): void {
    const gapMillis = Math.min(nowMillis - this.#editsAtMillis, Protocol.HEARTBEAT_MILLIS);
    this.#usualGapMillis += (gapMillis - this.#usualGapMillis) / 16;
    this.#editsAtMillis = nowMillis;
    const lullMillis = Math.max(SHORTEST_LULL_MILLIS, 4 * this.#usualGapMillis);
    this.lullAtMillis = lullMillis < Protocol.HEARTBEAT_MILLIS ? nowMillis + lullMillis : Infinity;
  }

  /** The node has answered in this lull, so there is no other until more edits come. */
  onExplained(): void {
    this.lullAtMillis = Infinity;
  }
}
