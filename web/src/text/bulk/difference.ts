import type { Author } from "../edit/author";
import type { Section } from "../edit/section";
import {
  DELETION,
  type Deletion,
  FROM,
  LOG,
  NEXT,
  type Piece,
  RIGHT_DEPTH,
  TO,
  WIDTH,
} from "../order/nodes";
import type { PieceTree } from "../order/piece-tree";
import type { SectionChange } from "../order/text-order";

/** Changes with fewer units than this between them may be given as one. So a story gets a few thousand at most. */
const JOINED_GAP = 512;

export interface Range {
  readonly from: number;
  readonly to: number;
}

/**
 * The changes that lead from a text to a later one, which has all of its edits and more. They follow from
 * which characters each has, and not from comparing letters. It reads every piece of the later tree once, in order.
 */
export class Difference {
  readonly changes: SectionChange[] = [];
  /** For each change, what it replaces in the earlier text. */
  readonly replaced: ({ readonly section: Section } & Range)[] = [];
  /** How many of the earlier text's units each author's deletes have taken. */
  readonly removed = new Map<Author, number>();
  readonly #earlier: PieceTree;
  readonly #later: PieceTree;
  /** By an author's index in the later tree, how many of their steps the earlier has. */
  readonly #had: Int32Array;
  #section: Section = "body";
  #text = "";
  #exact: readonly Range[] | undefined;
  /** The first of `#exact` that does not end before the latest change. */
  #nextExact = 0;
  /** How far each text has been read. */
  #old = 0;
  #new = 0;
  /** The latest change, in both texts. It may still grow. */
  #oldFrom = -1;
  #oldTo = 0;
  #newFrom = 0;
  #newTo = 0;
  /** The change after it that is being read, if `#nextOldFrom` is not negative. */
  #nextOldFrom = -1;
  #nextNewFrom = 0;

  constructor(earlier: PieceTree, later: PieceTree) {
    this.#earlier = earlier;
    this.#later = later;
    const { logs } = earlier.nodes;
    this.#had = Int32Array.from(
      later.nodes.logs.all,
      ({ author }) => logs.find(author)?.count ?? 0,
    );
  }

  /**
   * @param text all of that section in the later tree
   * @param exact if given, changes that lie close together are joined, with the text between them, unless one would
   *   then touch any of these ranges of the earlier text. They are in the order of their starts.
   */
  add(section: Section, text: string, exact?: readonly Range[]): void {
    const { nodes, roots } = this.#later;
    const had = this.#had;
    [this.#section, this.#text, this.#exact] = [section, text, exact];
    this.#old = this.#new = this.#nextExact = 0;
    let piece = nodes.get(roots[section], NEXT);
    // The next section's root is the first piece with a right depth of zero.
    for (; nodes.get(piece, RIGHT_DEPTH) > 0; piece = nodes.get(piece, NEXT)) {
      const from = nodes.get(piece, FROM);
      const oldTo = Math.min(nodes.get(piece, TO), had[nodes.get(piece, LOG)] as number);
      const width = nodes.get(piece, WIDTH);
      if (width === 0) {
        if (from < oldTo) this.#readTombstones(piece, from, oldTo);
        continue;
      }
      const kept = from < oldTo ? nodes.widthBefore(piece, oldTo) : 0;
      if (kept > 0) {
        this.#endChange();
        this.#old += kept;
        this.#new += kept;
      }
      if (kept < width) this.#change(0, width - kept);
    }
    this.#endChange();
    this.#flush();
  }

  /** The earlier text has these characters, and may have shown them. */
  #readTombstones(piece: Piece, from: number, to: number): void {
    const { nodes } = this.#later;
    const { spans } = nodes.logs;
    const log = nodes.logOf(piece);
    const deletion: Deletion = nodes.get(piece, DELETION);
    const span = nodes.spanOf(deletion);
    const had = this.#had[spans.log(span)] as number;
    if (nodes.lastStepOn(deletion, from, to) < had) return;
    let units = 0;
    if (nodes.countOf(deletion) === 1 && spans.start(span) >= had) {
      units = log.characters.unitsIn(from, to);
    } else {
      const old = this.#earlier.nodes;
      const oldLog = old.logs.of(log.author);
      for (let step = from, end: number; step < to; step = end) {
        const oldPiece = this.#earlier.find(oldLog, step);
        end = Math.min(to, old.get(oldPiece, TO));
        units += old.widthBefore(oldPiece, end) - old.widthBefore(oldPiece, step);
      }
    }
    if (units === 0) return;
    const { author } = nodes.logs.at(spans.log(span));
    if (this.#section === "body") this.removed.set(author, (this.removed.get(author) ?? 0) + units);
    this.#change(units, 0);
  }

  #change(deleted: number, inserted: number): void {
    if (this.#nextOldFrom < 0) {
      this.#nextOldFrom = this.#old;
      this.#nextNewFrom = this.#new;
    }
    this.#old += deleted;
    this.#new += inserted;
  }

  #endChange(): void {
    if (this.#nextOldFrom < 0) return;
    if (!this.#mayJoin()) {
      this.#flush();
      this.#oldFrom = this.#nextOldFrom;
      this.#newFrom = this.#nextNewFrom;
    }
    this.#oldTo = this.#old;
    this.#newTo = this.#new;
    this.#nextOldFrom = -1;
  }

  #mayJoin(): boolean {
    const exact = this.#exact;
    if (!exact || this.#oldFrom < 0 || this.#nextOldFrom - this.#oldTo >= JOINED_GAP) return false;
    while ((exact[this.#nextExact]?.to ?? Infinity) < this.#oldFrom) this.#nextExact++;
    return (exact[this.#nextExact]?.from ?? Infinity) > this.#old;
  }

  #flush(): void {
    if (this.#oldFrom < 0) return;
    this.replaced.push({ section: this.#section, from: this.#oldFrom, to: this.#oldTo });
    this.changes.push({
      section: this.#section,
      at: this.#newFrom,
      deleted: this.#oldTo - this.#oldFrom,
      inserted: this.#text.slice(this.#newFrom, this.#newTo),
    });
    this.#oldFrom = -1;
  }
}
