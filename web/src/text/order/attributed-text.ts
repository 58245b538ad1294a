import type { Author } from "../edit/author";
import type { AuthorLog } from "../history/author-log";
import type { CausalIndex } from "../history/causal-index";
import {
  BURST,
  DELETION,
  type Deletion,
  FROM,
  MAX_DELETIONS,
  type Nodes,
  type Piece,
  TO,
  WIDTH,
} from "./nodes";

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
  readonly #nodes: Nodes;
  readonly #log: AuthorLog;
  readonly #to: number;
  readonly #deletion: Deletion;

  /** @param last a later piece that goes on from `piece`, if the stretch reaches that far */
  constructor(
    readonly at: number,
    nodes: Nodes,
    causalIndex: CausalIndex,
    piece: Piece,
    last = piece,
  ) {
    const { logs } = nodes;
    const from = nodes.get(piece, FROM);
    this.#nodes = nodes;
    this.#log = nodes.logOf(piece);
    this.#to = nodes.get(last, TO);
    this.#deletion = nodes.get(piece, DELETION);
    const isOnePiece = last === piece || this.#deletion;
    this.length = isOnePiece
      ? nodes.get(piece, WIDTH)
      : this.#log.characters.unitsIn(from, this.#to);
    this.typed = deed(this.#log, from, nodes.get(piece, BURST), causalIndex);
    for (let by = this.#deletion; by; by = nodes.earlierThan(by)) {
      const span = nodes.spanOf(by);
      const step = nodes.lastStepOn(by, from, this.#to);
      const log = logs.at(logs.spans.log(span));
      this.deleted = [deed(log, step, logs.spans.burst(span), causalIndex), ...this.deleted];
    }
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
    const nodes = this.#nodes;
    const { logs } = nodes;
    for (let by = this.#deletion; by; by = nodes.earlierThan(by)) {
      const span = nodes.spanOf(by);
      const step = logs.spans.stepThatDeleted(span, first + index);
      steps.push({
        author: logs.at(logs.spans.log(span)).author,
        step,
        burst: logs.spans.burst(span),
      });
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
