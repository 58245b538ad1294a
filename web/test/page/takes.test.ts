/**
 * What the sign-off's dialog offers once a take has gone out. The oracle knows each sentence or row by a
 * name that no other has, and looks for those names in plain text.
 */
import { isolateHistory } from "@codemirror/commands";
import fc from "fast-check";
import { describe, expect, test, vi } from "vitest";
import { spellId } from "../../src/laptop";
import type { Range } from "../../src/page/anchored-range";
import { type Token, tokenOfEvent } from "../../src/page/comments/clipboard-token";
import { copyNotes } from "../../src/page/comments/copy-notes";
import { originsIn } from "../../src/page/origins";
import { SentWords } from "../../src/page/sign-off/sent-words";
import type { ItemHistory } from "../../src/page/sign-off/sign-off-history";
import type { SignOff } from "../../src/page/sign-off/sign-offs";
import { textChoices } from "../../src/page/sign-off/text-choices";
import { VersionedText } from "../../src/page/sign-off/versioned-text";
import { Screen } from "./support/screen";

// The page's modules use these as they load.
vi.hoisted(() => vi.stubGlobal("addEventListener", () => {}).stubGlobal("location", {}));

/** An editor with one item. */
class Editor extends Screen {
  readonly #clipboard: { token?: Token | undefined };
  readonly #signOffs: SignOff[] = [];
  readonly #texts = new Map<string, string>();
  isKilled = false;

  constructor(text: string) {
    const clipboard: { token?: Token | undefined } = {};
    super("eve", (story) => [copyNotes(story), tokenOfEvent.of(() => clipboard.token)]);
    this.#clipboard = clipboard;
    this.type(0, text);
  }

  rangeOf(words: string): Range {
    const from = this.text.indexOf(words);
    expect(from, words).toBeGreaterThanOrEqual(0);
    return { from, to: from + words.length };
  }

  type(at: number, insert: string, to = at, userEvent = "input.type"): void {
    const annotations = isolateHistory.of("full");
    this.dispatch({ changes: { from: at, to, insert }, userEvent, annotations });
  }

  replace(words: string, by: string): void {
    const { from, to } = this.rangeOf(words);
    this.type(from, by, to);
  }

  /** Returns what pastes them. */
  cut(words: string): (at: number, as?: string) => void {
    this.#clipboard.token = { origins: originsIn(this.story, this.rangeOf(words)) };
    this.replace(words, "");
    return (at, as = words) => this.type(at, as, at, "input.paste");
  }

  async send(words: string): Promise<void> {
    const { from, to } = this.rangeOf(words);
    const endingAt = (at: number) => {
      const id = at <= this.text.length && this.story.caretAt(at).left;
      return id ? spellId(id) : null;
    };
    const id = String(this.#signOffs.length);
    this.#texts.set(id, words);
    this.#signOffs.push({
      id,
      fields: { take: "1" },
      words: await new VersionedText(this.story).words(from, to),
      excerpt: {
        before: endingAt(from),
        first: endingAt(from + 1),
        last: endingAt(to),
        after: endingAt(to + 1),
      },
    } as unknown as SignOff);
  }

  get #sent(): SentWords {
    const state = this.isKilled ? "killed" : "released";
    const item = { state, signOffs: this.#signOffs, lastWords: this.#signOffs.at(-1) };
    return new SentWords(this.story, this.text, [item as ItemHistory], this.#texts);
  }

  dialog(kind: "take" | "correction") {
    const situation = {
      selection: { from: 0, to: 0 },
      earlier: kind === "take" ? undefined : this.#signOffs.at(-1),
      sentTexts: this.#texts,
      isUpdate: false,
      wantsTake: kind === "take",
    };
    const sent = this.#sent;
    const { choices, first } = textChoices(
      this.story,
      new VersionedText(this.story),
      situation,
      sent,
    );
    return choices.map((choice) => ({
      text: this.text.slice(choice.from, choice.to),
      isFirst: choice === first,
      asksOfMore: choice.widens,
      asksOfLess: choice.leftOut?.length > 0,
      repeats: sent.repeatedIn(choice, "").length > 0,
    }));
  }
}

interface Writing {
  /** A sentence or a row, by its name and its figure. */
  unit(name: string, figure: number): string;
  gap: string;
  /** The first of a run of letters, from which the names are made. */
  letter: string;
}

const WRITINGS: Record<string, Writing> = {
  English: { unit: (name, n) => `Mr. ${name} won ${n}.`, gap: " ", letter: "a" },
  paragraphs: { unit: (name, n) => `${name} has ${n}`, gap: "\n", letter: "A" },
  rows: { unit: (name, n) => `${name}\t${n}\tseats`, gap: "\n", letter: "A" },
  Japanese: { unit: (name, n) => `${name}で${n}人が死亡した。`, gap: "", letter: "亜" },
  Chinese: { unit: (name, n) => `「${name}有${n}人！」`, gap: "", letter: "亜" },
  Thai: { unit: (name, n) => `${name}มีผู้เสียชีวิต ${n} คน`, gap: " ", letter: "ฎ" },
  Lao: { unit: (name, n) => `${name}ມີ${n}ຄົນ`, gap: " ", letter: "ນ" },
  Hindi: { unit: (name, n) => `${name} में ${n} मरे।`, gap: " ", letter: "क" },
};

describe.each(Object.entries(WRITINGS))("in %s", (_, { unit, gap, letter }) => {
  const nameOf = (at: number) => String.fromCharCode(letter.charCodeAt(0) + at).repeat(4);
  const unitOf = (at: number, figure = 10 + at) => unit(nameOf(at), figure);
  const units = (...all: number[]) => all.map((at) => unitOf(at)).join(gap);

  test("a correction asks before it loses a sent sentence that stands, and never asks after a plain fix", async () => {
    const move = fc.record({ which: fc.nat(3), to: fc.nat(5), isTyped: fc.boolean() });
    const property = fc.asyncProperty(
      fc.array(move, { maxLength: 3 }),
      fc.nat(3),
      async (moves, fixed) => {
        const eve = new Editor(`Notes\n${units(0, 1, 2, 3)}\nMore notes`);
        await eve.send(units(0, 1, 2, 3));
        for (const { which, to, isTyped } of moves) {
          const words = unitOf(which);
          const paste = eve.cut(words);
          const put = isTyped ? (at: number, as: string) => eve.type(at, as) : paste;
          if (to === 4) put(0, `${words}\n`);
          else if (to === 5 || to === which) put(eve.text.length, `\n${words}`);
          else put(eve.rangeOf(unitOf(to)).to, gap + words);
        }
        if (!moves.some(({ which, isTyped }) => which === fixed && isTyped))
          eve.replace(String(10 + fixed), "99");

        const choices = eve.dialog("correction");

        for (const { text, asksOfMore, asksOfLess } of choices) {
          const isWhole = [0, 1, 2, 3].every((at) => text.includes(nameOf(at)));
          expect(asksOfLess, `${text} of ${eve.text}`).toBe(!isWhole);
          if (/notes/i.test(text)) expect(asksOfMore, text).toBe(true);
        }
        if (moves.length === 0)
          expect(choices[0]).toMatchObject({ isFirst: true, asksOfMore: false });
      },
    );
    await fc.assert(property, { numRuns: Number(process.env.RUNS ?? 150) });
  });

  test.each(["before", "within", "after"])(
    "a sentence that is added %s a take never goes unasked",
    async (where) => {
      const eve = new Editor(units(0, 1));
      await eve.send(eve.text);
      if (where === "before") eve.type(0, unitOf(2) + gap);
      else eve.type(eve.rangeOf(unitOf(where === "after" ? 1 : 0)).to, gap + unitOf(2));

      for (const { text, asksOfMore } of eve.dialog("correction"))
        expect(asksOfMore, text).toBe(text.includes(nameOf(2)));
      if (where !== "within")
        expect(eve.dialog("take")).toMatchObject([{ text: unitOf(2), repeats: false }]);
    },
  );

  test("each sentence of each version of a killed item is known when it is typed again", async () => {
    for (const again of [unitOf(0), unitOf(0, 99), unitOf(1), unitOf(3)]) {
      const eve = new Editor(units(0, 1));
      await eve.send(eve.text);
      eve.replace("10", "99");
      await eve.send(eve.text);
      eve.isKilled = true;
      eve.replace(eve.text, "");
      eve.type(0, `Notes\n${unitOf(2)}${gap}${again}`);

      expect(eve.dialog("take")[0]?.repeats, again).toBe(again !== unitOf(3));
    }
  });
});

test.each([
  ["Smith wins. The count is over.", "Smith wins.", true],
  ["The count is over. No.", "Did he? No.", true],
  ["It is 3 p.m. Smith wins.", "Smith wins.", true],
  ["Smith wins. It is over.", "It is 3 p.m. Smith wins.", true],
  ["当選。開票が終わった。", "当選。", true],
  ["Caf\u00e9 burns. Two died.", "Cafe\u0301 burns.", true],
  ["But Mr. Smith lost. It is over.", "But Mr. Jones won.", false],
])("after a kill of %s, %s is named as killed: %s", async (killed, again, isNamed) => {
  const eve = new Editor(killed);
  await eve.send(killed);
  eve.isKilled = true;
  eve.replace(killed, "");
  eve.type(0, `Notes\n${again}`);

  expect(eve.dialog("take")[0]?.repeats).toBe(isNamed);
});

test("a row that a script has moved and changed is not lost unasked", async () => {
  const eve = new Editor("Party\tSeats\nLab\t31\nCon\t22");
  await eve.send(eve.text);
  eve.replace("Lab\t31\n", "");
  eve.type(eve.text.length, "\nLab\t21");

  expect(eve.dialog("correction").slice(0, 2)).toMatchObject([
    { text: "Party\tSeats\nCon\t22", isFirst: false, asksOfLess: true },
    { text: eve.text, isFirst: false, asksOfLess: false },
  ]);
});

test("moved words are offered with the changes at their ends", async () => {
  const eve = new Editor("A bus fell.\nThe toll is 12\nPolice came.\n");
  await eve.send(eve.text.trim());
  eve.cut("The toll is 12")(eve.text.length);
  eve.type(eve.text.length, "0\nNotes");

  expect(eve.dialog("correction")[1]?.text).toMatch(/Police came.\nThe toll is 120$/);
});

test("a row of figures that a script has moved and changed is not lost unasked", async () => {
  const eve = new Editor("District\tVotes\n101\t7,100\n102\t8,000");
  await eve.send(eve.text);
  eve.replace("101\t7,100\n", "");
  eve.type(eve.text.length, "\n101\t9,100");

  expect(eve.dialog("correction")[0]).toMatchObject({ isFirst: false, asksOfLess: true });
});

test.each([
  ["North\tLab", "\nSouth\tLab\t7"],
  ["Lab won.", "\nNote 7\nLab won."],
])("words that already stood beside %s are not taken for its own", async (take, rest) => {
  const eve = new Editor(take + rest);
  await eve.send(take);
  eve.replace("Lab", "Con");
  eve.replace("7", "8");

  expect(eve.dialog("correction")[0]).toMatchObject({ isFirst: true, asksOfLess: false });
});

test.each([
  ["Twelve died in the U.S.", " Virgin Islands."],
  ["Twelve died.", " They later denied it."],
  ["มีผู้เสียชีวิต", " 12 คน"],
])("a correction of the moved take %s asks about what was added to it", async (take, more) => {
  const eve = new Editor(`${take}\nNotes\n`);
  await eve.send(take);
  eve.cut(take)(eve.text.length);
  eve.type(eve.text.length, more);

  expect(eve.dialog("correction").slice(0, 2)).toMatchObject([
    { text: take, isFirst: false, asksOfMore: false },
    { text: take + more, isFirst: false, asksOfMore: true },
  ]);
});

test("a take that was moved into an unsent paragraph does not have that chosen for the editor", async () => {
  const eve = new Editor("Twelve died.\nUnconfirmed: Jones took a bribe. ");
  await eve.send("Twelve died.");
  eve.cut("Twelve died.")(eve.text.length);

  const choices = eve.dialog("correction");

  expect(choices[0]).toMatchObject({ text: "Twelve died.", asksOfMore: false });
  expect(choices.filter(({ text, isFirst }) => isFirst && text.includes("Jones"))).toEqual([]);
});

test("a moved and changed row is known though other rows have each of its names", async () => {
  const eve = new Editor("North\tCon\t1\nNorth\tLab\t2\nSouth\tLab\t3");
  await eve.send(eve.text);
  eve.replace("North\tLab\t2\n", "");
  eve.type(eve.text.length, "\nNorth\tLab\t9");

  expect(eve.dialog("correction")[0]).toMatchObject({ isFirst: false, asksOfLess: true });
});

test("a note that was moved out before the take went is not taken for its words", async () => {
  const eve = new Editor("One died. Check this. Two live.\n");
  eve.cut("Check this. ")(eve.text.length);
  await eve.send("One died. Two live.");

  expect(eve.dialog("correction")[0]).toMatchObject({ isFirst: true, asksOfLess: false });
});

test.each([
  ["Twelve", "Eleven", "Eleven died of 12"],
  ["of 12", "of 120", "Twelve died of 120"],
])("a moved take keeps a change of %s at its end", async (old, now, corrected) => {
  const eve = new Editor("Twelve died of 12\nNotes\n");
  await eve.send("Twelve died of 12");
  eve.cut("Twelve died of 12")(eve.text.length);
  if (now.startsWith(old)) eve.type(eve.text.length, now.slice(old.length));
  else eve.replace(old, now);

  expect(eve.dialog("correction")[0]).toMatchObject({ text: corrected, isFirst: true });
});

test.each([
  ["Ten died", ", police say.", " He fled."],
  ["10人が死亡", "した。", "市長は辞任した。"],
])("what follows the finished sentence of the take %s is new", async (take, rest, more) => {
  const eve = new Editor(take);
  await eve.send(take);
  eve.type(take.length, rest + more);

  expect(eve.dialog("take")).toMatchObject([{ text: more.trim(), repeats: false }]);
});
