import { expect, test } from "vitest";
import { sentencesOf } from "../../src/page/review/sentences";
import { Reviewer } from "./support/reviewer";

// Two writers edit a draft apart, as journalists do: by words and by sentences. The oracle knows
// nothing of stamps or tombstones. It compares the sentences that each of them had with the merge.
const CASES = Number(process.env.RUNS ?? 3_000);

type Splice = [from: number, to: number, text: string];

/** The same seed gives the same drafts and edits. No word is used twice. */
class Writing {
  #state: number;
  #words = 0;

  constructor(seed: number) {
    this.#state = seed;
  }

  below(limit: number): number {
    this.#state = (this.#state + 0x9e3779b9) | 0;
    const mixed = Math.imul(this.#state ^ (this.#state >>> 16), 0x85ebca6b);
    return (Math.imul(mixed ^ (mixed >>> 13), 0xc2b2ae35) >>> 8) % limit;
  }

  pick<T>(items: readonly T[]): T {
    return items[this.below(items.length)] as T;
  }

  word(): string {
    const count = this.#words++;
    const [first, last] = [count % 14, Math.floor(count / 14)].map((at) => "bdfgklmnprstvz"[at]);
    return `${first}${this.pick([..."aeiou"])}x${this.pick([..."aeiou"])}${last}`;
  }

  sentence(): string {
    return `${capital(Array.from({ length: 3 + this.below(2) }, () => this.word()).join(" "))}.`;
  }

  /** One edit, which may take several splices. None if the text has no place for the one drawn. */
  edit(text: string): Splice[] {
    const space = () => this.pick([" ", "\n"]);
    const kinds: [RegExp, (from: number, to: number, old: string) => Splice[]][] = [
      [/\w+/g, (f, t, old) => [[f, t, /^[A-Z]/.test(old) ? capital(this.word()) : this.word()]]],
      [/\w+/g, (_, t) => [[t, t, ` ${this.word()}`]]],
      [/ [a-z]\w+/g, (f, t) => [[f, t, ""]]],
      [/\w+/g, (_, t) => [[t, t + this.#someWords(text.slice(t)), ""]]],
      [/[A-Z][^.\n]*\.[ \n]?/g, (f, t) => [[f, t, ""]]],
      [/[A-Z][^.\n]*\./g, (f, t) => [[f, t, this.sentence()]]],
      [/[A-Z][^.\n]*\.[ \n]/g, (f, t, old) => [[f, t, this.sentence() + old.at(-1)]]],
      [/[A-Z]/g, (f) => [[f, f, this.sentence() + space()]]],
      [/\./g, (_, t) => [[t, t, space() + this.sentence()]]],
      [/ [a-z]/g, (f, t, old) => [[f, t, `.${space()}${old.trim().toUpperCase()}`]]],
      [/ [a-z]/g, (f) => [[f + this.below(2), f + 1, "\n"]]],
      [
        / [a-z]/g,
        (f, _, old) => [
          [f, f, "."],
          [f + 1, f + 2, "\n"],
          [f + 2, f + 3, old.trim().toUpperCase()],
        ],
      ],
      [/\.[ \n][A-Z]/g, (f, t, old) => [[f, t, `, ${old.slice(2).toLowerCase()}`]]],
      [/\n/g, (f, t) => [[f, t, " "]]],
      [/[A-Z]\w+ \w/g, (f, t, old) => [[f, t, old.slice(-1).toUpperCase()]]],
      [/[A-Z]/g, (f, t, old) => [[f, t, `${capital(this.word())} ${old.toLowerCase()}`]]],
    ];
    const [place, splices] = this.pick(kinds);
    const places = [...text.matchAll(place)];
    if (places.length === 0) return [];
    const { index, 0: old } = this.pick(places);
    return splices(index, index + old.length, old);
  }

  #someWords(text: string): number {
    return new RegExp(`^(\\W+\\w+){0,${1 + this.below(5)}}`).exec(text)?.[0].length ?? 0;
  }
}

function capital(words: string): string {
  return words.charAt(0).toUpperCase() + words.slice(1);
}

function sentencesIn(text: string) {
  return sentencesOf(text).map(({ from, to }) => ({ from, words: text.slice(from, to) }));
}

/** Ana and Ben each make up to three edits to their passage of a draft. */
function merge(writing: Writing, draft: string, passages: [from: number, to: number][]) {
  const cleo = new Reviewer("cleo");
  cleo.splice(0, 0, draft);
  const texts = [draft];
  const writers = passages.map(([start, end], index) => {
    const writer = new Reviewer(index === 0 ? "ana" : "ben").receive(cleo);
    for (let edits = 1 + writing.below(3); edits > 0; edits--) {
      writer.seconds += writing.pick([1, 15, 100]);
      const passage = writer.text.slice(start, end + writer.text.length - draft.length);
      for (const [from, to, text] of writing.edit(passage))
        writer.splice(start + from, to - from, text);
      texts.push(writer.text);
    }
    writer.marked();
    return writer;
  });
  const late = new Reviewer("late").receive(...writers);
  return { writers, late, texts };
}

test("a sentence that neither of two writers ever had is marked, until it is checked", () => {
  const missed: unknown[] = [];
  for (let seed = 0; seed < CASES; seed++) {
    const writing = new Writing(seed);
    const line = () => `${writing.sentence()} ${writing.sentence()}`;
    const draft = `It begins.\n${line()}\n${line()}\nIt ends.`;
    const passage: [number, number] = [draft.indexOf("\n") + 1, draft.lastIndexOf("\n")];
    const { writers, late, texts } = merge(writing, draft, [passage, passage]);

    const statuses = late.statuses();

    const had = new Set(texts.flatMap(sentencesIn).map(({ words }) => words));
    for (const { from, words } of sentencesIn(late.text))
      if (!had.has(words) && !statuses[from])
        missed.push({ seed, words, texts, merged: late.text });
    for (const writer of writers)
      expect(writer.receive(late).statuses(), `seed ${seed}`).toEqual(statuses);
    expect(late.check(true).marked(), `seed ${seed}`).toEqual([]);
  }
  expect(missed).toEqual([]);
});

test.each([" ", "\n"])(
  "writers who keep to neighbouring sentences get a mark in under 3% (%j)",
  (gap) => {
    const marked: unknown[] = [];
    for (let seed = 0; seed < CASES / 3; seed++) {
      const writing = new Writing(seed);
      const [first, second] = [writing.sentence(), writing.sentence()];
      const draft = first + gap + second;

      const { late, texts } = merge(writing, draft, [
        [0, first.length],
        [first.length + 1, draft.length],
      ]);

      if (late.marked().length > 0) marked.push({ seed, marked: late.marked(), texts });
    }
    expect(marked.length, JSON.stringify(marked)).toBeLessThan(0.03 * (CASES / 3));
  },
);
