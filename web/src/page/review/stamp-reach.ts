import { type AttributedText, MAX_PIECES_NEAR, REVIEW_REACH } from "../../laptop";
import { type Effect, firstWhere } from "./edit-effects";

/**
 * Whether two effects on a sentence are so near that the stamp of one would have named the other's
 * words, if its author had them. Deleted text between them counts, since it may have been there then.
 * The first question costs a sort, and each O(log n).
 */
export class StampReach {
  readonly #effects: readonly Effect[];
  #stretches: AttributedText[] | undefined;
  /** The size of all the stretches before each. */
  readonly #sizes = [0];

  constructor(effects: readonly Effect[]) {
    this.#effects = effects;
  }

  spans({ stretch: a }: Effect, { stretch: b }: Effect): boolean {
    const stretches = this.#stretches ?? this.#measure();
    const from = firstWhere(stretches, ({ at }) => at >= Math.min(a.at, b.at));
    const to = firstWhere(stretches, ({ at }) => at > Math.max(a.at, b.at));
    const size = (this.#sizes[to] as number) - (this.#sizes[from] as number);
    return to - from <= MAX_PIECES_NEAR && size - sizeOf(a) - sizeOf(b) <= REVIEW_REACH;
  }

  #measure(): AttributedText[] {
    const stretches = [...new Set(this.#effects.map(({ stretch }) => stretch))];
    this.#stretches = stretches.sort((a, b) => a.at - b.at);
    for (const each of stretches) this.#sizes.push((this.#sizes.at(-1) as number) + sizeOf(each));
    return stretches;
  }
}

function sizeOf({ length, typed, typedLast }: AttributedText): number {
  return length || typedLast.step - typed.step + 1;
}
