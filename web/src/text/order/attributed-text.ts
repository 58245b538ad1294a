import type { Author } from "../edit/author";
import type { AuthorLog } from "../history/author-log";
import type { CausalIndex } from "../history/causal-index";
import type { DeleteIndex } from "./delete-index";
import { BURST, DELETION, FROM, MAX_DELETIONS, type Nodes, type Piece, TO, WIDTH } from "./nodes";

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

/** Some of a piece's characters, and the spans of all the deletes that hit them. */
export interface Slice {
  readonly from: number;
  readonly to: number;
  readonly spans: readonly number[];
}

const NONE: readonly never[] = [];

/** Text that was typed in one burst and hit by the same deletes, as it stood when it was asked for. */
export class AttributedText {
  /** In UTF-16 units; 0 for tombstones. */
  readonly length: number;
  readonly typed: Deed;
  /** Of each delete, the last step that hit this stretch. Only a walk gives more than `MAX_DELETIONS`. */
  readonly deleted: readonly Deed[] = NONE;
  readonly #nodes: Nodes;
  readonly #log: AuthorLog;
  readonly #to: number;
  readonly #deletes: readonly number[];

  /** @param last a later piece that goes on from `piece`, if the stretch reaches that far */
  constructor(
    readonly at: number,
    nodes: Nodes,
    causalIndex: CausalIndex,
    piece: Piece,
    last = piece,
    slice?: Slice,
  ) {
    const { logs } = nodes;
    const from = slice?.from ?? nodes.get(piece, FROM);
    this.#nodes = nodes;
    this.#log = nodes.logOf(piece);
    this.#to = slice?.to ?? nodes.get(last, TO);
    this.#deletes = slice?.spans ?? deletesOn(nodes, piece);
    const isOnePiece = last === piece || this.#deletes.length > 0;
    this.length = isOnePiece
      ? nodes.get(piece, WIDTH)
      : this.#log.characters.unitsIn(from, this.#to);
    this.typed = deed(this.#log, from, nodes.get(piece, BURST), causalIndex);
    if (this.#deletes.length === 0) return;
    const { spans } = logs;
    this.deleted = this.#deletes.map((span) => {
      const step = Math.max(
        spans.stepThatDeleted(span, from),
        spans.stepThatDeleted(span, this.#to - 1),
      );
      return deed(logs.at(spans.log(span)), step, spans.burst(span), causalIndex);
    });
  }

  /** How many characters it has, even if they are deleted. */
  get size(): number {
    return this.#to - this.typed.step;
  }

  /** The step that typed its `index`th character, and then the steps that deleted that. */
  stepsOn(index: number): Step[] {
    const { author, step: first, burst } = this.typed;
    const steps: Step[] = [{ author, step: first + index, burst }];
    const { logs } = this.#nodes;
    for (const span of this.#deletes) {
      const step = logs.spans.stepThatDeleted(span, first + index);
      steps.push({
        author: logs.at(logs.spans.log(span)).author,
        step,
        burst: logs.spans.burst(span),
      });
    }
    return steps;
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

function deletesOn(nodes: Nodes, piece: Piece): readonly number[] {
  let spans: readonly number[] = NONE;
  for (let by = nodes.get(piece, DELETION); by; by = nodes.earlierThan(by))
    spans = [nodes.spanOf(by), ...spans];
  return spans;
}

/** Whether more deletes may have hit a piece than it remembers. */
export function mayLackDeletes(nodes: Nodes, piece: Piece): boolean {
  const deletion = nodes.get(piece, DELETION);
  return deletion !== 0 && nodes.countOf(deletion) === MAX_DELETIONS;
}

/** Cuts such pieces wherever one of all their deletes begins or ends. Each slice has its deletes in the order of their authors. */
export function slicesOf(nodes: Nodes, index: DeleteIndex, first: Piece, last: Piece): Slice[] {
  const { logs } = nodes;
  const [start, end] = [nodes.get(first, FROM), nodes.get(last, TO)];
  const deletes = index
    .spansOn(nodes.logOf(first).index, start, end)
    .map((span) => ({
      span,
      key: logs.at(logs.spans.log(span)).author.key,
      hit: logs.spans.deletedBy(span),
    }))
    .sort((a, b) => (a.key === b.key ? a.span - b.span : a.key < b.key ? -1 : 1));
  const inner = deletes.flatMap(({ hit }) => hit).filter((at) => start < at && at < end);
  const edges = [start, ...new Set(inner)].sort((a, b) => a - b);
  return edges.map((from, at) => ({
    from,
    to: edges[at + 1] ?? end,
    spans: deletes.filter(({ hit }) => hit[0] <= from && from < hit[1]).map(({ span }) => span),
  }));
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
