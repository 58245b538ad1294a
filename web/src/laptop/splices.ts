import type { Author, Replica, Section } from "../text";
import { Protocol } from "./protocol/protocol";

/** A replacement. Its position is in the text as it was before any of its list. */
export interface Splice {
  readonly section: Section;
  readonly at: number;
  readonly deleted: number;
  readonly inserted: string;
}

/**
 * Has `author` make `splices`, which are in the order of the text: as one transaction if a node would
 * take that, and otherwise in edits that it will take. They were then several edits to begin with.
 */
export function makeSplices(
  replica: Replica,
  splices: readonly Splice[],
  author: Author,
  epochSeconds: number,
): void {
  let [length, pieces] = [0, 0];
  for (const { section, at, deleted, inserted } of splices) {
    length += inserted.length;
    pieces += Math.sign(inserted.length) + replica.idsBetween(at, at + deleted, section).length;
  }
  const make = () => {
    // Inserts come first, so that each is placed after its neighbour even if that is to go.
    const shifts = new Map<Section, number>();
    for (const { section, at, inserted } of splices) {
      const shift = shifts.get(section) ?? 0;
      for (let done = 0; done < inserted.length; ) {
        let part = inserted.slice(done, done + Protocol.MAX_TRANSACTION_LENGTH);
        if (!part.isWellFormed()) part = part.slice(0, -1);
        replica.insert(author, at + shift + done, part, epochSeconds, section);
        done += part.length;
      }
      shifts.set(section, shift + inserted.length);
    }
    shifts.clear();
    for (const { section, at, deleted, inserted } of splices) {
      const shift = (shifts.get(section) ?? 0) + inserted.length;
      const start = at + shift;
      for (let rest = deleted; rest > 0; ) {
        const near = start + Math.min(rest, Protocol.MAX_TRANSACTION_RANGES);
        const end = replica.positionOf(replica.caretAt(near, section), section) ?? near;
        replica.delete(author, start, end, epochSeconds, section);
        rest -= end - start;
      }
      shifts.set(section, shift - deleted);
    }
  };
  if (length <= Protocol.MAX_TRANSACTION_LENGTH && pieces <= Protocol.MAX_TRANSACTION_RANGES)
    replica.transact(author, epochSeconds, make);
  else make();
}
