import { type Author, type Deed, type Edit, type Id, type Replica, SECTIONS } from "../text";

/** The review reads no more ranges than this of one claim. */
const MAX_AUTHORS = 16;

/** A user, a nonce, and the ends of some ranges of that author's steps. */
type Ranges = [string, string, ...number[]];

/**
 * One claim for the `steps` that are about to make `edits` again. A claim is the annotation by which
 * the page says that an edit was made unaware of some steps, so that it gets a card.
 * `ReviewAnnotations` has the format.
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
  const unseen = [
    ...edits.flatMap((edit) => (edit.kind === "annotation" ? rangesIn(edit.body) : [])),
    ...concurrentWith(replica, new Set(edits.map(({ author }) => author)), isWithdrawn),
  ];
  const hadMore = edits.some(
    (edit) => edit.kind === "annotation" && claimIn(edit.body)?.more === true,
  );
  if (unseen.length === 0 && !hadMore) return undefined;
  // One range for each author, from the first such step to the last. It may mark too much.
  const spans = new Map<string, [string, string, number, number]>();
  for (const [user, nonce, ...ends] of unseen) {
    const [, , from = Infinity, to = 0] = spans.get(`${user} ${nonce}`) ?? [];
    spans.set(`${user} ${nonce}`, [user, nonce, Math.min(from, ...ends), Math.max(to, ...ends)]);
  }
  return JSON.stringify({
    unseen: [...spans.values()].slice(-MAX_AUTHORS),
    more: hadMore || spans.size > MAX_AUTHORS || undefined,
    steps,
    reason: "too-soon",
  });
}

/** The changes to the text that stay, and that one of `authors` lacked at their first that goes. */
function concurrentWith(
  replica: Replica,
  authors: ReadonlySet<Author>,
  isWithdrawn: (step: Id) => boolean,
): Ranges[] {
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
    .map(({ last: { author, step }, count }) => [
      author.user,
      author.nonce,
      step + 1 - count,
      step + 1,
    ]);
}

function rangesIn(body: string): Ranges[] {
  return (claimIn(body)?.unseen.filter(Array.isArray) ?? []) as Ranges[];
}

function claimIn(body: string): { unseen: unknown[]; more?: unknown } | undefined {
  try {
    const said = JSON.parse(body);
    return Array.isArray(said.unseen) ? said : undefined;
  } catch {
    return undefined;
  }
}
