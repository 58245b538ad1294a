import type { Author } from "../edit/author";
import type { AuthorLog } from "../history/author-log";
import type { CausalIndex } from "../history/causal-index";
import type { Deletion, Piece } from "./piece";

/** One step, with its author and about when it was taken: the time is that of its burst. */
export interface Deed {
  readonly author: Author;
  readonly step: number;
  readonly timeMillis: number;
  /** The burst's number, which means something only in the replica that gave it. */
  readonly burst: number;
  /** The same, but for a transaction of several bursts it is the first of them. */
  readonly leadingBurst: number;
  /** Whether its stamp may have had no room to name the words near it. */
  readonly isStampFull: boolean;
}

const NONE: readonly Deed[] = [];

/** Text that was typed in one burst and hit by the same deletes, as it stood when it was asked for. */
export class AttributedText {
  /** In UTF-16 units; 0 for tombstones. */
  readonly length: number;
  readonly typed: Deed;
  /** Of each of the first few deletes, the last step that hit this stretch. */
  readonly deleted = NONE;
  readonly #log: AuthorLog;
  readonly #to: number;

  constructor(
    readonly at: number,
    piece: Piece,
    causalIndex: CausalIndex,
  ) {
    this.length = piece.width;
    this.typed = deed(piece.log, piece.from, piece.burst, causalIndex);
    for (let by = piece.deletion; by; by = by.earlier) {
      this.deleted = [deed(by.log, lastStepOn(piece, by), by.burst, causalIndex), ...this.deleted];
    }
    this.#log = piece.log;
    this.#to = piece.to;
  }

  /** As `typed`, which is of the first character, but of the last. */
  get typedLast(): Deed {
    return { ...this.typed, step: this.#to - 1 };
  }

  /** As `typed`, but of the character at `position`, or the nearest to it. Not for tombstones. */
  typedAt(position: number): Deed {
    const offset = Math.max(0, Math.min(position - this.at, this.length - 1));
    return { ...this.typed, step: this.#log.characters.stepAt(this.typed.step, offset) };
  }

  /** The characters, even if they are deleted. */
  get text(): string {
    return this.#log.characters.text(this.typed.step, this.#to);
  }
}

export function deed(
  { author }: AuthorLog,
  step: number,
  burst: number,
  causalIndex: CausalIndex,
): Deed {
  return {
    author,
    step,
    timeMillis: 1000 * causalIndex.epochSeconds(burst),
    burst,
    leadingBurst: causalIndex.leader(burst),
    isStampFull: causalIndex.isFull(burst),
  };
}

function lastStepOn({ from, to }: Piece, { log, step }: Deletion): number {
  const { kind, targetStep } = log.spanOf(step);
  return step + (kind === "forward" ? to - 1 - targetStep : targetStep - from);
}
