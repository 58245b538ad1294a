/**
 * A clash in a long or crowded sentence does not list all that is in its card, so two people can each check a part, and
 * nobody has read the whole. So a card stays open while it has two unaware steps that no one check has together.
 */
import type { Author, ReadonlyReplica, Step } from "../../laptop";
import type { Card } from "./card-set";
import type { CardStatus, Checker, ReviewAnnotations } from "./review-annotations";
import { had, stepOf } from "./steps";

/** The steps of a card that the same people have checked: each author's first and last. */
interface Share {
  readonly checkers: readonly Checker[];
  readonly ends: Map<Author, { first: Step; last: Step }>;
}

/** The status of a card, which is never above `filedAs`, that of each of its clashes. */
export function statusOfWhole(
  replica: ReadonlyReplica,
  annotations: ReviewAnnotations,
  card: Pick<Card, "filedAs" | "firstSteps" | "steps">,
): CardStatus {
  if (card.filedAs === "unchecked") return "unchecked";
  const all = annotations.checkersOfAuthors(card.firstSteps.keys());
  const isSeenWhole = (checkers: readonly Checker[]) =>
    checkers.length === 1 || !hasUnseenPair(replica, sharesOf(replica, card, checkers));
  if (card.filedAs === "cleared" && isSeenWhole(all.filter(({ isEditor }) => isEditor)))
    return "cleared";
  return isSeenWhole(all) ? "checked" : "unchecked";
}

function sharesOf(
  replica: ReadonlyReplica,
  card: Pick<Card, "steps">,
  all: readonly Checker[],
): Share[] {
  const { steps } = card;
  if (all.some((checker) => steps.every((range) => checker.steps.has(range)))) return [];
  const shares = new Map<string, Share>();
  // Each author's ranges are in order.
  for (const { author, from, to } of steps) {
    for (let step = from, end = to; step < to; [step, end] = [end, to]) {
      const has = all.map((checker) => checker.steps.has({ author, from: step, to: step + 1 }));
      for (const checker of all) end = Math.min(end, checker.steps.edgeAfter(author, step));
      const key = has.map(Number).join("");
      const share = shares.get(key) ?? {
        checkers: all.filter((_, at) => has[at]),
        ends: new Map(),
      };
      // Only a transaction's last stamp may show all that it had seen.
      const stamped = (replica.history.transactionOf(author, step)?.to ?? step + 1) - 1;
      const first = share.ends.get(author)?.first ?? stepOf(replica, author, stamped);
      share.ends.set(author, { first, last: stepOf(replica, author, end - 1) });
      shares.set(key, share);
    }
  }
  return [...shares.values()];
}

/** Two authors' steps count as unaware unless all of one's came after all of the other's, which fails closed. */
function hasUnseenPair(replica: ReadonlyReplica, shares: readonly Share[]): boolean {
  const areUnaware = (one: Share, other: Share) =>
    [...one.ends].some(([author, a]) =>
      [...other.ends].some(
        ([rival, b]) =>
          author !== rival && !had(replica, a.first, b.last) && !had(replica, b.first, a.last),
      ),
    );
  return shares.some((one, at) =>
    shares
      .slice(at + 1)
      .some(
        (other) =>
          !one.checkers.some((it) => other.checkers.includes(it)) && areUnaware(one, other),
      ),
  );
}
