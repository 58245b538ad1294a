import type { AuthorLog } from "../history/author-log";
import type { Step } from "./attributed-text";
import { BURST, DELETION, FROM, LOG, type Nodes, type Piece, ROOT, TO } from "./nodes";

/** For each author, the first step that typed below a branch, and the last that typed or deleted. */
export class StepBounds {
  readonly firstTyped = new Map<AuthorLog, Step>();
  readonly last = new Map<AuthorLog, Step>();

  /** Call this again whenever the piece is typed on or deleted. */
  addPiece(nodes: Nodes, piece: Piece): void {
    if (nodes.get(piece, LOG) === ROOT) return;
    const { logs } = nodes;
    const [from, to] = [nodes.get(piece, FROM), nodes.get(piece, TO)];
    this.#lower(nodes.logOf(piece), from, nodes.get(piece, BURST));
    this.#raise(nodes.logOf(piece), to - 1, nodes.get(piece, BURST));
    for (let by = nodes.get(piece, DELETION); by; by = nodes.earlierThan(by)) {
      const span = nodes.spanOf(by);
      this.#raise(
        logs.at(logs.spans.log(span)),
        nodes.lastStepOn(by, from, to),
        logs.spans.burst(span),
      );
    }
  }

  addAll({ firstTyped, last }: StepBounds): void {
    for (const [log, { step, burst }] of firstTyped) this.#lower(log, step, burst);
    for (const [log, { step, burst }] of last) this.#raise(log, step, burst);
  }

  #lower(log: AuthorLog, step: number, burst: number): void {
    if (step < (this.firstTyped.get(log)?.step ?? Infinity))
      this.firstTyped.set(log, { author: log.author, step, burst });
  }

  #raise(log: AuthorLog, step: number, burst: number): void {
    if (step > (this.last.get(log)?.step ?? -1))
      this.last.set(log, { author: log.author, step, burst });
  }
}
