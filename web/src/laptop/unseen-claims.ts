import {
  type Author,
  type Deed,
  type Edit,
  type Id,
  type IdRange,
  type Replica,
  SECTIONS,
} from "../text";
import { decodeReviewEvent, encodeClaim, oneForEachAuthor } from "./review-codec";

/**
 * One claim for the `steps` that are about to make `edits` again. A claim is the annotation by which
 * the page says that an edit was made unaware of some steps, so that it gets a card.
 *
 * The new edits' stamps will say that they had seen all of `replica`. So the claim names what the old
 * ones had not seen, and what they had claimed not to have noticed. It costs O(story).
 */
export function mergedClaim(
  replica: Replica,
  edits: readonly Edit[],
  isWithdrawn: (step: Id) => boolean,
  steps: number,
): string | undefined {
  if (steps === 0 || edits.length === 0) return undefined;
  const claims = edits
    .map((edit) => (edit.kind === "annotation" ? decodeReviewEvent(edit.body) : undefined))
    .filter((event) => event?.kind === "claim");
  const ranges = oneForEachAuthor([
    ...claims.flatMap((claim) => claim.ranges),
    ...concurrentWith(replica, new Set(edits.map(({ author }) => author)), isWithdrawn),
  ]);
  const hasMore = claims.some((claim) => claim.hasMore);
  if (ranges.length === 0 && !hasMore) return undefined;
  return encodeClaim({ steps, reason: "too-soon", ranges, hasMore, isAnywhere: false });
}

/** The changes to the text that stay, and that one of `authors` lacked at their first that goes. */
function concurrentWith(
  replica: Replica,
  authors: ReadonlySet<Author>,
  isWithdrawn: (step: Id) => boolean,
): IdRange[] {
  const firsts = new Map<Author, Deed>();
  const staying: { last: Deed; count: number }[] = [];
  for (const section of SECTIONS) {
    for (const stretch of replica.stretches(0, replica.lengthOf(section), section)) {
      const { typed, typedLast, deleted } = stretch;
      for (const last of [typedLast, ...deleted]) {
        const { author, step } = last;
        if (!isWithdrawn({ author, number: step }))
          staying.push({ last, count: typedLast.step - typed.step + 1 });
        else if (authors.has(author) && step < (firsts.get(author)?.step ?? Infinity))
          firsts.set(author, last);
      }
    }
  }
  const earliest = [...firsts.values()];
  return staying
    .filter(({ last }) => earliest.some((first) => replica.wereUnaware(first, last)))
    .map(({ last: { author, step }, count }) => ({ author, from: step + 1 - count, to: step + 1 }));
}
