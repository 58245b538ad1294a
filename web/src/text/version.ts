import { type Author, compareAuthors } from "./author";
import type { ByteWriter } from "./byte-writer";
import type { Edit } from "./edit";

/** For each author, how many steps a replica has, with no gap. */
export type Version = ReadonlyMap<Author, number>;

/** Raises each count to the end of that author's `edits`. */
export function raise(version: Map<Author, number>, edits: readonly Edit[]): Map<Author, number> {
  for (const { author, end } of edits) {
    if (end > (version.get(author) ?? 0)) version.set(author, end);
  }
  return version;
}

/** Whether `version` has every step that `other` has. */
export function covers(version: Version, other: Version): boolean {
  for (const [author, count] of other) {
    if ((version.get(author) ?? 0) < count) return false;
  }
  return true;
}

/** Equal versions have equal bytes. */
export function writeVersion(out: ByteWriter, version: Version): ByteWriter {
  const counts = [...version].filter(([, count]) => count > 0);
  out.writeVarint(counts.length);
  for (const [author, count] of counts.sort(([a], [b]) => compareAuthors(a, b))) {
    out.writeAuthor(author).writeVarint(count);
  }
  return out;
}
