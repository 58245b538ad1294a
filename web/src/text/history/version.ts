import type { ByteReader } from "../codec/byte-reader";
import type { ByteWriter } from "../codec/byte-writer";
import { type Author, compareAuthors } from "../edit/author";
import type { Edit } from "../edit/edit";

const UTF8 = new TextEncoder();

/** A version vector: for each author, how many steps a replica has, with no gap. */
export type Version = ReadonlyMap<Author, number>;

/** Raises each count to the end of that author's `edits`. */
export function raise(
  version: Map<Author, number>,
  edits: readonly Pick<Edit, "author" | "end">[],
): Map<Author, number> {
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

/**
 * `version` if it is written in at most `maxBytes`, and otherwise a part of it that is. The part
 * keeps the authors of `users` first, in that order, and then those with the most steps.
 */
export function versionWithin(version: Version, maxBytes: number, ...users: string[]): Version {
  const lastFirst = users.toReversed();
  const rank = (author: Author) => lastFirst.indexOf(author.user);
  const entries = [...version].sort(([a, m], [b, n]) => rank(b) - rank(a) || n - m);
  let bytes = 0;
  return new Map(
    entries.filter(([author]) => {
      // The name after its length, the nonce and the count.
      bytes += 2 + UTF8.encode(author.user).length + 8 + 5;
      return bytes <= maxBytes;
    }),
  );
}

export function readVersion(input: ByteReader): Version {
  return new Map(input.readList(() => [input.readAuthor(), input.readInt()] as const));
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
