import type { Text } from "@codemirror/state";
import { figure } from "../format";
import { type Query, SLICE_LENGTH } from "./query";

const RECOUNT_DELAY_MILLIS = 200;

export interface Search {
  query: Query;
  docs: Text[];
  /** In which of them the selection is, and where it begins. Undefined for a caret. */
  selected: { doc: number; from: number } | undefined;
}

/** Counts a query's matches a slice at a time, and counts again when a text has changed. */
export class MatchCount {
  readonly #show: (words: string) => void;
  #wanted: Search | undefined;
  #counted: (Search & { starts: number[][] }) | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(show: (words: string) => void) {
    this.#show = show;
  }

  /**
   * Asks for a count. A running count of the same query finishes first, or none would ever finish
   * while others type.
   */
  follow(search: Search): void {
    if (search.query !== this.#wanted?.query) this.stop();
    this.#wanted = search;
    if (this.#timer === undefined) this.#begin();
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #begin(): void {
    this.#timer = undefined;
    const [wanted, counted] = [this.#wanted, this.#counted];
    if (!wanted) return;
    if (wanted.query.isEmpty) this.#show("");
    else if (
      counted?.query === wanted.query &&
      counted.docs.every((it, i) => it === wanted.docs[i])
    )
      this.#tell(wanted, counted.starts);
    else this.#carryOn(wanted, startsOfMatches(wanted));
  }

  #carryOn(search: Search, counting: Generator<void, number[][]>): void {
    const step = counting.next();
    if (!step.done) {
      this.#timer = setTimeout(() => this.#carryOn(search, counting));
      return;
    }
    this.#counted = { ...search, starts: step.value };
    this.#tell(search, step.value);
    this.#timer = setTimeout(() => this.#begin(), RECOUNT_DELAY_MILLIS);
  }

  #tell({ selected }: Search, starts: number[][]): void {
    const sum = (lists: number[][]) => lists.reduce((total, { length }) => total + length, 0);
    const index = selected ? (starts[selected.doc]?.indexOf(selected.from) ?? -1) : -1;
    const place = sum(starts.slice(0, selected?.doc)) + index + 1;
    const all = matchesInWords(sum(starts));
    if (sum(starts) === 0) this.#show("No matches");
    else this.#show(index < 0 ? all : `${figure(place)} of ${all}`);
  }
}

export function matchesInWords(total: number): string {
  return total === 1 ? "1 match" : `${figure(total)} matches`;
}

/** It pauses between two slices, so that keys are handled. */
function* startsOfMatches({ query, docs }: Search): Generator<void, number[][]> {
  const all: number[][] = [];
  for (const doc of docs) {
    const starts: number[] = [];
    for (let from = 0; from < doc.length; ) {
      if (from > 0) yield;
      const found = [...query.matches(doc, from, Math.min(doc.length, from + SLICE_LENGTH))];
      for (const match of found) starts.push(match.from);
      from = Math.max(from + SLICE_LENGTH, found.at(-1)?.to ?? 0);
    }
    all.push(starts);
  }
  return all;
}
