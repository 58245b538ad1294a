import type { Author } from "../edit/author";
import type { AuthorLog } from "../history/author-log";
import type { CausalIndex } from "../history/causal-index";
import { type Deletion, MAX_DELETIONS, type Piece } from "./piece";

/** One step of one author. */
export interface Step {
  readonly author: Author;
  readonly step: number;
  /** The burst's number, which means something only in the replica that gave it. */
  readonly burst: number;
}

/** A step, and about when it was taken: the time is that of its burst. */
export interface Deed extends Step {
  readonly timeMillis: number;
  /** As `burst`, but for a transaction of several bursts it is the first of them. */
  readonly leadingBurst: number;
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
  readonly #deletion: Deletion | undefined;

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
    this.#deletion = piece.deletion;
  }

  /** How many characters it has, even if they are deleted. */
  get size(): number {
    return this.#to - this.typed.step;
  }

  /** Whether more deletes may have hit it than `deleted` has room for. */
  get mayLackDeletes(): boolean {
    return this.deleted.length === MAX_DELETIONS;
  }

  /** The step that typed its `index`th character, and then the steps that deleted that. */
  stepsOn(index: number): Step[] {
    const { author, step: first, burst } = this.typed;
    const steps: Step[] = [];
    for (let by = this.#deletion; by; by = by.earlier) {
      const step = by.step + Math.abs(first + index - by.log.spanOf(by.step).targetStep);
      steps.push({ author: by.log.author, step, burst: by.burst });
    }
    steps.push({ author, step: first + index, burst });
    return steps.reverse();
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

  /** The length of its text before the character that `step` typed, even if that is deleted. */
  unitsBefore(step: number): number {
    return step > this.typed.step ? this.#log.characters.unitsIn(this.typed.step, step) : 0;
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
  };
}

export function lastStepOn({ from, to }: Piece, { log, step }: Deletion): number {
  const { kind, targetStep } = log.spanOf(step);
  return step + (kind === "forward" ? to - 1 - targetStep : targetStep - from);
}
