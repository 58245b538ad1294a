import type { Edit } from "../text";

/** The review reads no more ranges than this of one claim. */
const MAX_AUTHORS = 16;

/**
 * One claim in place of those among `edits`, for the `steps` that are about to make those edits again.
 * A claim is the annotation by which the page says that an edit was made unaware of some steps, so
 * that its sentence is marked. `ReviewAnnotations` has the format.
 */
export function mergedClaim(edits: readonly Edit[], steps: number): string | undefined {
  const unseen = edits.flatMap((edit) => (edit.kind === "annotation" ? rangesIn(edit.body) : []));
  if (unseen.length === 0 || steps === 0) return undefined;
  // One range for each author, from the first such step to the last. It may mark too much.
  const spans = new Map<string, [string, string, number, number]>();
  for (const [user, nonce, ...ends] of unseen) {
    const [, , from = Infinity, to = 0] = spans.get(`${user} ${nonce}`) ?? [];
    spans.set(`${user} ${nonce}`, [user, nonce, Math.min(from, ...ends), Math.max(to, ...ends)]);
  }
  return JSON.stringify({
    unseen: [...spans.values()].slice(-MAX_AUTHORS),
    steps,
    reason: "too-soon",
  });
}

function rangesIn(body: string): [string, string, ...number[]][] {
  try {
    return JSON.parse(body).unseen.filter(Array.isArray);
  } catch {
    return [];
  }
}
