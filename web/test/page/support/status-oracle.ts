/**
 * Who has checked what, worked out step by step from the annotations' JSON and promise 27.
 * It uses nothing of the review.
 */
import type { Author, IdRange, Replica } from "../../../src/text";

export const STATUSES = ["unchecked", "checked", "cleared"] as const;
type Status = (typeof STATUSES)[number];

interface Listing {
  /** The annotation's own step. */
  readonly own: string;
  readonly tab: string;
  readonly isEditors: boolean;
  readonly steps: ReadonlySet<string>;
}

interface OneStep {
  readonly author: Author;
  readonly step: number;
}

const nameOf = ({ author, step }: OneStep) => `${author.user} ${author.nonce} ${step}`;

const eachOf = (ranges: readonly IdRange[]): OneStep[] =>
  ranges.flatMap(({ author, from, to }) =>
    Array.from({ length: to - from }, (_, at) => ({ author, step: from + at })),
  );

export class StatusOracle {
  readonly #replica: Replica;
  readonly #checks: Listing[];
  readonly #keeps: Listing[];
  readonly #tabs: { tab: string; isEditors: boolean; steps: Set<string> }[];

  constructor(replica: Replica) {
    const counts = new Map(
      [...replica.history.version()].map(([{ user, nonce }, count]) => [`${user} ${nonce}`, count]),
    );
    const listings = (kind: "check" | "kept") =>
      replica.history.annotations.flatMap(({ author, number, privileged, body }): Listing[] => {
        const lists: [string, string, ...number[]][] | undefined = body.startsWith(`{"${kind}"`)
          ? JSON.parse(body)[kind]
          : undefined;
        if (!lists) return [];
        const steps = new Set<string>();
        for (const [user, nonce, ...ends] of lists) {
          if (kind === "check" && Math.max(...ends) > (counts.get(`${user} ${nonce}`) ?? 0))
            return [];
          for (let at = 0; at < ends.length; at += 2)
            for (let step = Number(ends[at]); step < Number(ends[at + 1]); step++)
              steps.add(`${user} ${nonce} ${step}`);
        }
        const tab = `${author.user} ${author.nonce} ${privileged}`;
        return [{ own: nameOf({ author, step: number }), tab, isEditors: privileged, steps }];
      });
    this.#replica = replica;
    this.#checks = listings("check");
    this.#keeps = listings("kept");
    this.#tabs = [...groupBy(this.#checks, ({ tab }) => tab)].map(([tab, checks]) => ({
      tab,
      isEditors: checks.some(({ isEditors }) => isEditors),
      steps: new Set(checks.flatMap(({ steps }) => [...steps])),
    }));
  }

  /** One tab must have checked them all. After a Keep it must also have seen that, and every check which had not. */
  ofClash(ranges: readonly IdRange[]): Status {
    if (this.#tabs.length === 0) return "unchecked";
    const steps = eachOf(ranges).map(nameOf);
    const touches = (listing: Listing) => steps.some((step) => listing.steps.has(step));
    const keeps = this.#keeps.filter(touches).map(({ own }) => own);
    const behind = this.#tabs.filter((it) => keeps.some((keep) => !it.steps.has(keep)));
    const crossed = this.#checks.filter(
      (check) => !check.isEditors && touches(check) && behind.some(({ tab }) => tab === check.tab),
    );
    const needed = [...steps, ...keeps, ...crossed.map(({ own }) => own)];
    const tabs = this.#tabs.filter((tab) => needed.every((step) => tab.steps.has(step)));
    if (tabs.length === 0) return "unchecked";
    return tabs.some(({ isEditors }) => isEditors) ? "cleared" : "checked";
  }

  /** A card is no further than its clashes, nor than any two unaware changes that nobody has checked together. */
  ofCard(ofClashes: Status, ranges: readonly IdRange[]): Status {
    if (ofClashes === "unchecked") return "unchecked";
    const steps = eachOf(ranges);
    if (ofClashes === "cleared" && this.#wereSeenTogether(steps, true)) return "cleared";
    return this.#wereSeenTogether(steps, false) ? "checked" : "unchecked";
  }

  /** An author's steps that the same tabs have checked count as one change. */
  #wereSeenTogether(steps: readonly OneStep[], byEditors: boolean): boolean {
    const tabs = this.#tabs.filter(({ isEditors }) => isEditors || !byEditors);
    const checked = steps.map((it) => ({
      ...it,
      by: tabs.filter((tab) => tab.steps.has(nameOf(it))).map(({ tab }) => tab),
    }));
    const changes = [...groupBy(checked, ({ author, by }) => `${author.key} ${by}`).values()].map(
      (same) => {
        const inOrder = same.toSorted((a, b) => a.step - b.step);
        return { first: inOrder[0] as (typeof same)[0], last: inOrder.at(-1) as OneStep };
      },
    );
    return changes.every((a) =>
      changes.every(
        (b) =>
          a.first.author === b.first.author ||
          a.first.by.some((tab) => b.first.by.includes(tab)) ||
          this.#follows(a.first, b.last) ||
          this.#follows(b.first, a.last),
      ),
    );
  }

  #follows(later: OneStep, earlier: OneStep): boolean {
    const { history } = this.#replica;
    const withBurst = (author: Author, step: number) => ({
      author,
      step,
      burst: history.logs.of(author).burstOf(step),
    });
    const end = history.transactionOf(later.author, later.step)?.to ?? later.step + 1;
    const [a, b] = [withBurst(later.author, end - 1), withBurst(earlier.author, earlier.step)];
    return a.burst > b.burst && !this.#replica.wereUnaware(a, b);
  }
}

function groupBy<T>(all: readonly T[], keyOf: (one: T) => string): Map<string, T[]> {
  const groups = new Map<string, T[]>(all.map((one) => [keyOf(one), []]));
  for (const one of all) groups.get(keyOf(one))?.push(one);
  return groups;
}
