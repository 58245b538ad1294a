import type { Deed } from "../../laptop";
import { recall, remember } from "../preferences";
import type { Finding } from "./survey";

type Clash = Pick<Finding, "deeds">;

/** Past this the oldest are forgotten, and so are marked again: the safe way to be wrong. */
const MAX_SINGLES = 2_000;

/**
 * The clashes in one story that one user has checked, kept in this browser. "All of them" is kept
 * as a step for each author: a clash that arrives later has a later step on one side at least.
 */
export class Reviewed {
  readonly #name: string;
  #singles = new Set<string>();
  #upTo = new Map<string, number>();

  constructor(user: string, storyId: string) {
    this.#name = `reviewed.${storyId}/${user}`;
    const kept = recall(this.#name);
    if (kept === undefined) return;
    const { singles, upTo } = JSON.parse(kept);
    this.#singles = new Set(singles);
    this.#upTo = new Map(upTo);
  }

  has(clash: Clash): boolean {
    const isOld = ({ author, step }: Deed) => step <= (this.#upTo.get(author.key) ?? -1);
    return clash.deeds.every(isOld) || this.hasOne(clash);
  }

  /** Whether it was checked by itself, and not with all the others. */
  hasOne({ deeds }: Clash): boolean {
    return this.#singles.size > 0 && this.#singles.has(keyOf(deeds));
  }

  add(findings: Iterable<Clash>): void {
    const keys = [...findings].map(({ deeds }) => keyOf(deeds));
    this.#singles = new Set([...this.#singles, ...keys].slice(-MAX_SINGLES));
    this.#keep();
  }

  /** `findings` must be every clash in the story that has not been checked. */
  addAll(findings: Iterable<Clash>): void {
    for (const { deeds } of findings) {
      for (const { author, step } of deeds) {
        this.#upTo.set(author.key, Math.max(step, this.#upTo.get(author.key) ?? -1));
      }
    }
    this.#keep();
  }

  #keep(): void {
    remember(this.#name, JSON.stringify({ singles: [...this.#singles], upTo: [...this.#upTo] }));
  }
}

function keyOf(deeds: readonly Deed[]): string {
  return deeds.map(({ author, step }) => `${author.key}:${step}`).join(" ");
}
