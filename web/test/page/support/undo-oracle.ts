import { expect } from "vitest";
import type { TableCommand } from "../../../src/page/formatting/table-commands";
import type { Writing } from "./writing";

/** One user's way to the editor, with or without a browser. Each deed begins by finding a word. */
export interface Writer {
  text(): Promise<string> | string;
  /** What the page says about the last undo or redo. */
  notice(): Promise<string> | string;
  replace(words: string, typed: string): unknown;
  /** A line break is Enter. */
  typeAfter(word: string, typed: string): unknown;
  typeInNextCell(word: string, typed: string): unknown;
  deleteLine(firstWord: string): unknown;
  replaceAll(old: string, typed: string): unknown;
  command(word: string, name: TableCommand, typed: string): unknown;
  reverse(direction: "undo" | "redo"): unknown;
  /** Drags a paragraph to the start of another. */
  move?(firstWord: string, before: string): unknown;
}

export const PROSE = "ka101 ko102 ka103\nko104 ka105 ka106 ko107\nka108 ko109\nko110 ka111 ko112";
export const TABLE = "ka120\tko121\tka122\nko123\tka124\tko125\nka126\t\tka127\nko128\tka129\t";

const WORD = /^[a-z]{2}\d{3}$/;
const slotOf = (word: string) => word.slice(2);
const wordsIn = (text: string) => text.split(/\s+/).filter(Boolean);

/**
 * Draws random deeds, and judges each text by its words alone. A word's number names its slot, which it
 * hands on to a word that replaces it. So the oracle needs no positions, ids or undo steps.
 */
export class UndoOracle {
  readonly log: string[] = [];
  readonly counts = { made: 0, skipped: 0 };
  #text: string;
  #names = 0;
  /** For each word that there has been, who last brought or removed it. */
  readonly #lastBy = new Map<string, Writer | undefined>();
  /** For each slot, the first slot of its paragraph or row, and that of its column's heading. */
  readonly #homes = new Map<string, { line: string; heading: string | undefined }>();

  constructor(
    text: string,
    readonly random: Writing,
  ) {
    this.#text = text;
    this.#judgeLayout(text);
    for (const word of wordsIn(text)) this.#lastBy.set(word, undefined);
  }

  /** Has a writer do one thing, and judges what comes of it. */
  async turn(name: string, writer: Writer): Promise<void> {
    const direction = this.random.pick([
      undefined,
      undefined,
      undefined,
      "undo",
      "undo",
      "redo",
    ] as const);
    const [label, deed] = direction
      ? [direction, () => writer.reverse(direction)]
      : this.#draw(writer);
    this.log.push(`${JSON.stringify(this.#text)}\n${name}: ${label}`);
    await deed();
    const text = await writer.text();
    const [was, is] = [wordsIn(this.#text), wordsIn(text)];
    const changed = [...was, ...is].filter((word) => was.includes(word) !== is.includes(word));
    if (direction) {
      const notice = await writer.notice();
      expect(
        is.filter((word) => !this.#lastBy.has(word)),
        "words that nobody wrote",
      ).toEqual([]);
      expect(
        changed.filter((word) => this.#lastBy.get(word) !== writer),
        "a colleague's",
      ).toEqual([]);
      if (notice.startsWith("That edit was not")) expect(text).toBe(this.#text);
      this.counts.skipped += Number(notice !== "");
      this.counts.made += Number(text !== this.#text);
    }
    for (const word of changed) this.#lastBy.set(word, writer);
    this.#judgeLayout(text);
    this.#text = text;
  }

  #judgeLayout(text: string): void {
    const words = wordsIn(text);
    expect(
      words.filter((word) => !WORD.test(word)),
      `joined words in ${text}`,
    ).toEqual([]);
    expect(new Set(words.map(slotOf)).size, `rival words in ${text}`).toBe(words.length);
    const lines = text.split("\n");
    const rows = lines.filter((line) => line.includes("\t")).map((line) => line.split("\t"));
    expect(
      new Set(rows.map(({ length }) => length)).size,
      `rows out of line in ${text}`,
    ).toBeLessThan(2);
    const headings = (rows[0] ?? []).map(slotOf);
    const seen = new Set<string>();
    for (const line of lines.filter((each) => each.trim() !== "")) {
      const slots = wordsIn(line).map(slotOf);
      const own = slots.map((slot) => this.#homes.get(slot)?.line).find(Boolean) ?? slots[0] ?? "";
      expect(seen.has(own), `a line was split in ${text}`).toBe(false);
      seen.add(own);
      for (const [column, cell] of line.split("\t").entries())
        for (const slot of wordsIn(cell).map(slotOf)) {
          const heading = (line.includes("\t") && headings[column]) || undefined;
          const home = this.#homes.get(slot) ?? { line: own, heading };
          this.#homes.set(slot, home);
          expect(home.line, `lines were joined in ${text}`).toBe(own);
          if (home.heading && (heading || headings.includes(home.heading)))
            expect(heading, `${slot} is in another column in ${text}`).toBe(home.heading);
        }
    }
  }

  #draw(writer: Writer): [string, () => unknown] {
    const { random } = this;
    const lines = this.#text.split("\n");
    const line = random.pick(lines.filter((each) => each.trim() !== ""));
    const [word, [first = ""]] = [random.pick(wordsIn(line)), wordsIn(line)];
    const letters = "bcdfghjlmnpqrstvwxz";
    const count = this.#names++;
    const stem = `${letters[count % 19]}${letters[Math.floor(count / 19) % 19]}`;
    const fresh = `${stem}${200 + count}`;
    const call = <Name extends keyof Writer>(
      name: Name,
      ...values: Parameters<NonNullable<Writer[Name]>>
    ): [string, () => unknown] => [
      `${name} ${JSON.stringify(values)}`,
      () => (writer[name] as (...all: unknown[]) => unknown)(...values),
    ];
    const deeds = [
      call("replace", word, stem + slotOf(word)),
      call("replace", word, stem + slotOf(word)),
      call("replaceAll", word.slice(0, 2), stem),
    ];
    const cells = line.split("\t");
    const others = lines.filter(
      (each) => each !== line && /^\S/.test(each) && !each.includes("\t"),
    );
    if (cells.length === 1) {
      deeds.push(call("typeAfter", word, ` ${fresh}`));
      deeds.push(call("typeAfter", wordsIn(line).at(-1) ?? "", `\n${fresh}`));
      if (word !== first) deeds.push(call("replace", ` ${word}`, ""));
      if (others.length > 1 && line !== lines.at(-1) && line.startsWith(first)) {
        deeds.push(call("deleteLine", first));
        if (writer.move) deeds.push(call("move", first, wordsIn(random.pick(others))[0] ?? ""));
      }
      return random.pick(deeds);
    }
    const rows = lines.filter((each) => each.includes("\t"));
    const [column, isHeadings] = [cells.indexOf(word), line === rows[0]];
    deeds.push(call("typeAfter", word, `\n${fresh}`));
    if (cells[column + 1] === "" && !isHeadings)
      deeds.push(...Array(3).fill(call("typeInNextCell", word, fresh)));
    if (isHeadings)
      deeds.push(...Array(2).fill(call("command", word, "Add a column after", fresh)));
    else if (word !== first) deeds.push(call("replace", word, ""));
    if (!isHeadings && rows.length > 2) deeds.push(call("command", word, "Delete the row", ""));
    if (column > 0 && cells.length > 2) deeds.push(call("command", word, "Delete the column", ""));
    return random.pick(deeds);
  }
}
