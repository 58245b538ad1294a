/**
 * What the review keeps in a story's annotations, each of which is JSON:
 *
 *     {"check": RANGES, "at": MILLIS}                   I have read what these steps did.
 *     {"kept": RANGES}                                  I have given their card another wording.
 *     {"unseen": RANGES, "steps": N, "reason": REASON}  My next N steps are made unaware of these.
 *     {"alert": KIND, "at": MILLIS, "of": STORY}        Something happened to the whole story.
 *
 * With `"more": true`, a claim could not name them all. With `"anywhere": true`, it opens a card
 * wherever they lie. With `"copied": true`, a "too-soon" claim is for a copy that lacks them: it deletes the original or,
 * with "anywhere", pastes the copy. Otherwise a "too-soon" claim with "anywhere" writes cells whose labels they changed.
 * RANGES is a list of `[user, nonce, from, to, from, to...]`.
 */
import { Author, type IdRange } from "../text";

/** No more than this of one claim's ranges are read. */
export const MAX_UNSEEN_RANGES = 16;

/** Why somebody's edit counts as made without a colleague's, though that had arrived. */
export type UnseenReason = "too-soon" | "undo" | "copied";

export interface Claim {
  readonly steps: number;
  readonly reason: UnseenReason;
  readonly ranges: readonly IdRange[];
  /** Whether there were more than it could name. Any earlier step may then be one of them. */
  readonly hasMore: boolean;
  /** Whether it opens a card even if none of them lies in the edit's place. */
  readonly isAnywhere: boolean;
}

export type ReviewEvent =
  | { readonly kind: "check"; readonly ranges: readonly IdRange[]; readonly timeMillis: number }
  | { readonly kind: "kept"; readonly ranges: readonly IdRange[] }
  | ({ readonly kind: "claim" } & Claim)
  | { readonly kind: "returned" | "successor"; readonly timeMillis: number; readonly of: string };

export function encodeCheck(ranges: readonly IdRange[], timeMillis: number): string {
  return JSON.stringify({ check: spelled(ranges), at: timeMillis });
}

export function encodeKept(ranges: readonly IdRange[]): string {
  return JSON.stringify({ kept: spelled(ranges) });
}

export function encodeClaim({ steps, reason, ranges, hasMore, isAnywhere }: Claim): string {
  const named = ranges.length > MAX_UNSEEN_RANGES ? oneForEachAuthor(ranges) : ranges;
  return JSON.stringify({
    unseen: spelled(named.slice(-MAX_UNSEEN_RANGES)),
    more: hasMore || named.length > MAX_UNSEEN_RANGES || undefined,
    steps,
    reason: reason === "copied" ? "too-soon" : reason,
    copied: reason === "copied" || undefined,
    anywhere: isAnywhere || undefined,
  });
}

/** From each author's first step to their last. It may claim too much. */
export function oneForEachAuthor(ranges: readonly IdRange[]): IdRange[] {
  const spans = new Map<Author, IdRange>();
  for (const range of ranges) {
    const { author, from, to } = spans.get(range.author) ?? range;
    spans.set(author, { author, from: Math.min(from, range.from), to: Math.max(to, range.to) });
  }
  return [...spans.values()];
}

/** Undefined for any other annotation. Anybody may have written anything in `body`. */
export function decodeReviewEvent(body: string): ReviewEvent | undefined {
  try {
    const { check, kept, unseen, alert, at, of, steps, reason, more, anywhere, copied } =
      JSON.parse(body);
    const timeMillis = typeof at === "number" ? at : 0;
    if (alert === "returned" || alert === "successor")
      return { kind: alert, timeMillis, of: typeof of === "string" ? of : "" };
    if (check) return { kind: "check", ranges: parsed(check), timeMillis };
    if (kept) return { kind: "kept", ranges: parsed(kept) };
    if (!isCount(steps) || (reason !== "too-soon" && reason !== "undo")) return undefined;
    const ranges = parsed(unseen);
    return {
      kind: "claim",
      steps,
      reason: copied === true && reason === "too-soon" ? "copied" : reason,
      ranges: ranges.slice(0, MAX_UNSEEN_RANGES),
      hasMore: more === true || ranges.length > MAX_UNSEEN_RANGES,
      isAnywhere: anywhere === true,
    };
  } catch {
    return undefined;
  }
}

function spelled(ranges: readonly IdRange[]): (string | number)[][] {
  const lists = new Map<Author, (string | number)[]>();
  for (const { author, from, to } of ranges) {
    if (!lists.has(author)) lists.set(author, [author.user, author.nonce]);
    lists.get(author)?.push(from, to);
  }
  return [...lists.values()];
}

/** Throws unless it is given RANGES. */
function parsed(json: unknown): IdRange[] {
  return (json as unknown[][]).flatMap(([user, nonce, ...steps]) => {
    if (typeof user !== "string" || typeof nonce !== "string") throw new RangeError("no author");
    const author = Author.of(user, nonce);
    return Array.from({ length: Math.ceil(steps.length / 2) }, (_, index) => {
      const [from, to] = [steps[2 * index], steps[2 * index + 1]];
      if (!isCount(from) || !isCount(to) || from >= to) throw new RangeError("no range");
      return { author, from, to };
    });
  });
}

function isCount(value: unknown): value is number {
  return Number.isSafeInteger(value) && (value as number) >= 0;
}
