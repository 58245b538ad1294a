import { isolateHistory } from "@codemirror/commands";
import fc from "fast-check";
import { expect, test } from "vitest";
import { decodeComment, encodeComment, type Id, type Passage } from "../../src/laptop";
import type { Range } from "../../src/page/anchored-range";
import {
  parseToken,
  spellToken,
  type Token,
  tokenOfEvent,
} from "../../src/page/comments/clipboard-token";
import { copyNotes } from "../../src/page/comments/copy-notes";
import { findPassage, passageAt } from "../../src/page/comments/passages";
import { myHistory } from "../../src/page/editor/undo";
import { keptFormatting } from "../../src/page/formatting/kept-formatting";
import { restoration } from "../../src/page/history/restore-passage";
import { Timeline } from "../../src/page/history/timeline";
import { originsIn, typedAgain } from "../../src/page/origins";
import { Screen } from "./support/screen";
import { redoMine, undoMine } from "./support/whole-undo";

const RUNS = Number(process.env.RUNS ?? 600);

/** Somebody with an editor and a clipboard. */
class Person extends Screen {
  readonly #clipboard: { text: string; token?: Token | undefined };

  constructor(user: string) {
    const clipboard: { text: string; token?: Token | undefined } = { text: "" };
    super(user, (story) => [
      keptFormatting(story),
      myHistory,
      copyNotes(story),
      tokenOfEvent.of(() => clipboard.token),
    ]);
    this.#clipboard = clipboard;
  }

  edit(changes: (Range & { insert?: string })[], userEvent: string): void {
    this.dispatch({ changes, userEvent, annotations: isolateHistory.of("full") });
  }

  copy(range: Range): void {
    this.hold(this.state.sliceDoc(range.from, range.to), { origins: originsIn(this.story, range) });
  }

  hold(text: string, token?: Token): void {
    Object.assign(this.#clipboard, { text, token });
  }

  cut(range: Range): void {
    this.copy(range);
    this.edit([range], "delete.cut");
  }

  paste(at: number): void {
    this.edit([{ from: at, to: at, insert: this.#clipboard.text }], "input.paste");
  }

  restore(revision: number): void {
    const timeline = new Timeline(this.story);
    const runs = timeline.runsAt(revision % timeline.revisions.length);
    const { changes, origins } = restoration(this.story, { has: () => true }, runs);
    this.dispatch({ changes, annotations: [typedAgain.of(origins), isolateHistory.of("full")] });
  }

  rangeOf(words: string): Range {
    return { from: this.text.indexOf(words), to: this.text.indexOf(words) + words.length };
  }

  commentOn(range: Range): Passage {
    return passageAt(this.story, this.state.doc, range) as Passage;
  }

  highlightOf(passage: Passage): Range {
    return findPassage(this.story, this.state.doc, passage) as Range;
  }
}

const GESTURES = [
  "type",
  "delete",
  "cut",
  "move",
  "paste",
  "drag",
  "lookalike",
  "undo",
  "undo",
  "redo",
  "restore",
  "meet",
] as const;
const gestures = fc.array(
  fc.record({
    what: fc.constantFrom(...GESTURES),
    who: fc.nat(1),
    from: fc.nat(1_000),
    length: fc.nat(14),
    to: fc.nat(1_000),
  }),
  { maxLength: 12, size: "max" },
);
type Gesture = typeof gestures extends fc.Arbitrary<(infer Each)[]> ? Each : never;

/**
 * The same gestures are made in two stories. In one, each character that is typed is a new code point,
 * which labels it and all its copies. The other has only two letters, so its words mislead.
 */
class Twins {
  readonly labelled = [new Person("ana"), new Person("ben")] as const;
  readonly plain = [new Person("ana"), new Person("ben")] as const;
  #typed = 0;
  #seconds = 0;

  constructor() {
    const labels = this.#labels("121211221212112212122121");
    this.#both(0, (person, spelled) =>
      person.edit([{ from: 0, to: 0, insert: spelled(labels) }], "input"),
    );
    this.meet();
  }

  meet(): void {
    for (const [ana, ben] of [this.labelled, this.plain]) {
      ana.receive(ben);
      ben.receive(ana);
    }
  }

  make({ what, who, ...drawn }: Gesture): void {
    const { text } = this.plain[who] as Person;
    const from = drawn.from % (text.length + 1);
    const range = { from, to: Math.min(text.length, from + 1 + drawn.length) };
    const words = this.#labels(what === "type" ? "12" : text.slice(range.from, range.to));
    const at = (person: Person) => drawn.to % (person.text.length + 1);
    if (what === "meet") this.meet();
    this.#both(who, (person, spelled) => {
      if (what === "type") person.edit([{ from, to: from, insert: spelled(words) }], "input");
      if (what === "delete" || what === "lookalike") person.edit([range], "delete");
      if (what === "lookalike") person.hold(spelled(words));
      if (what === "cut" || what === "move") person.cut(range);
      if (what === "paste" || what === "move" || what === "lookalike") person.paste(at(person));
      if (what === "drag" && (at(person) < from || at(person) > range.to)) {
        const insert = person.text.slice(range.from, range.to);
        person.edit([range, { from: at(person), to: at(person), insert }], "move.drop");
      }
      if (what === "undo") undoMine(person);
      if (what === "redo") redoMine(person);
      if (what === "restore") person.restore(drawn.to);
    });
  }

  /** A label's code point is odd if it stands for a 1. */
  #labels(letters: string): string {
    const codes = [...letters].map((each) => 0x4e00 + 2 * this.#typed++ + Number(each === "1"));
    return String.fromCharCode(...codes);
  }

  #both(who: number, act: (person: Person, spelled: (labels: string) => string) => void): void {
    const plainOf = (labels: string) =>
      labels.replace(/./g, (it) => (it.charCodeAt(0) % 2 ? "1" : "2"));
    const [labelled, plain] = [this.labelled[who], this.plain[who]] as [Person, Person];
    this.#seconds += 600;
    labelled.seconds = plain.seconds = this.#seconds;
    act(labelled, (labels) => labels);
    act(plain, plainOf);
    expect(plain.text).toBe(plainOf(labelled.text));
  }
}

/**
 * Knows a comment's own labels: those that it was made on, and those that have been put between them.
 * Words that had been deleted from between them join them if an undo or a restore puts them back, or if
 * the colleague had yet to hear of their deletion.
 */
class Oracle {
  readonly own: Set<string>;
  readonly #everything = new Person("cleo");
  readonly #known = new Set<string>();
  readonly #deletedInside: string[];

  constructor([commenter, colleague]: readonly [Person, Person], { from, to }: Range) {
    this.own = new Set(commenter.text.slice(from, to));
    this.#everything.receive(commenter);
    const all = this.#characters();
    for (const { key } of all) this.#known.add(key);
    const isOwn = ({ label, isShown }: (typeof all)[number]) => isShown && this.own.has(label);
    const inside = all.slice(all.findIndex(isOwn), all.findLastIndex(isOwn));
    this.#deletedInside = inside.flatMap(({ label, isShown }) => (isShown ? [] : label));
    const heard = colleague.story.version();
    for (const { label, steps } of inside)
      if (!steps.slice(1).some((step) => heard.has(step))) this.own.add(label);
  }

  watch(people: readonly Person[], isReturn = false): void {
    for (const person of people) this.#everything.receive(person);
    let between: string[] | undefined;
    const inner: string[] = [];
    for (const { key, label, isShown } of this.#characters()) {
      if (this.own.has(label)) {
        inner.push(...(between ?? []));
        between = [];
      } else if (isShown && this.#known.has(key)) between = undefined;
      else if (!this.#known.has(key)) between?.push(label);
      const isBack = isReturn && isShown && !this.#known.has(key);
      if (isBack && this.#deletedInside.includes(label)) inner.push(label);
      this.#known.add(key);
    }
    for (const label of inner) this.own.add(label);
  }

  #characters() {
    const { story } = this.#everything;
    return story.stretches(0, story.length).flatMap((stretch) =>
      [...stretch.text].map((label, index) => ({
        key: `${stretch.typed.author.user} ${stretch.typed.step + index}`,
        steps: stretch.stepsOn(index),
        label,
        isShown: stretch.length > 0,
      })),
    );
  }
}

test("whatever two people cut, paste, drag, undo and restore, a highlight is on its own characters or nowhere", () => {
  const place = fc.record({ from: fc.nat(1_000), length: fc.nat(5) });
  const property = fc.property(gestures, place, gestures, (before, drawn, after) => {
    const twins = new Twins();
    for (const gesture of before.slice(0, 3)) twins.make(gesture);
    const [[labelled], [ana, ben]] = [twins.labelled, twins.plain];
    fc.pre(ana.text !== "");
    const from = drawn.from % ana.text.length;
    const range = { from, to: Math.min(ana.text.length, from + 1 + drawn.length) };
    const [passage, oracle] = [ana.commentOn(range), new Oracle(twins.labelled, range)];
    oracle.watch(twins.labelled);

    for (const gesture of after) {
      twins.make(gesture);
      oracle.watch(twins.labelled, ["undo", "redo", "restore"].includes(gesture.what));
    }
    twins.meet();

    const highlight = ana.highlightOf(passage);
    const lit = [...labelled.text.slice(highlight.from, highlight.to)];
    expect(lit.filter((label) => !oracle.own.has(label))).toEqual([]);
    expect(ben.highlightOf(passage)).toEqual(highlight);
  });
  fc.assert(property, { numRuns: RUNS });
});

test("words that are moved, deleted, brought back and restored whole keep their highlight", () => {
  const step = fc.record({
    what: fc.constantFrom("move", "delete and undo", "move and undo", "delete and restore"),
    who: fc.nat(1),
    margins: fc.tuple(fc.nat(3), fc.nat(3)),
    to: fc.nat(1_000),
  });
  const property = fc.property(fc.array(step, { maxLength: 12, size: "max" }), (steps) => {
    const people = [new Person("ana"), new Person("ben")] as const;
    people[0].edit([{ from: 0, to: 0, insert: "Of 12 men, <1😀2> died at 12." }], "input");
    const passage = people[0].commentOn(people[0].rangeOf("<1😀2>"));
    steps.forEach(({ what, who, margins, to }, index) => {
      const person = people[who] as Person;
      person.receive(people[1 - who] as Person);
      person.seconds = 600 * (index + 1);
      const words = person.rangeOf("<1😀2>");
      const taken = {
        from: Math.max(0, words.from - margins[0]),
        to: Math.min(person.text.length, words.to + margins[1]),
      };
      const revision = new Timeline(person.story).revisions.length - 1;
      if (what.startsWith("move")) person.cut(taken);
      else person.edit([taken], "delete");
      if (what.startsWith("move")) person.paste(to % (person.text.length + 1));
      if (what === "move and undo") undoMine(person);
      if (what.endsWith("undo")) undoMine(person);
      if (what.endsWith("restore")) person.restore(revision);

      expect(person.highlightOf(passage)).toEqual(person.rangeOf("<1😀2>"));
    });
  });
  fc.assert(property, { numRuns: RUNS / 4 });
});

function commented(text: string, words: string) {
  const ana = new Person("ana");
  ana.edit([{ from: 0, to: 0, insert: text }], "input");
  const passage = ana.commentOn(ana.rangeOf(words));
  const shown = () => {
    const { from, to } = ana.highlightOf(passage);
    return `${ana.text.slice(0, from)}[${ana.text.slice(from, to)}]${ana.text.slice(to)}`;
  };
  return { ana, passage, shown };
}

test("of two pastes of one cut, the comment goes with the first", () => {
  const { ana, shown } = commented("Smith said. A: B: ", "Smith");
  ana.cut(ana.rangeOf("Smith"));

  ana.paste(ana.text.length);
  ana.paste(ana.rangeOf("A:").to);

  expect(shown()).toBe(" said. A:Smith B: [Smith]");
});

test("a comment on two cells goes with them, though their cut leaves the tab", () => {
  const { ana, shown } = commented("North\t110\t120\t130\nSouth\t", "110\t120");
  ana.copy(ana.rangeOf("110\t120"));
  ana.edit([ana.rangeOf("110"), ana.rangeOf("120")], "delete.cut");

  ana.paste(ana.text.length);

  expect(shown()).toBe("North\t\t\t130\nSouth\t[110\t120]");
});

test("a copy of words that stay takes no comment, even once they are deleted", () => {
  const { ana, shown } = commented("12 died. Gate ", "12");
  ana.copy(ana.rangeOf("12"));
  ana.paste(ana.text.length);

  ana.edit([ana.rangeOf("12")], "delete");

  expect(shown()).toBe("[] died. Gate 12");
});

test("a figure that is deleted digit by digit, and brought back so, is highlighted whole", () => {
  const { ana, shown } = commented("Toll: 12,400.", "12,400");
  for (let to = 12; to > 6; to--) ana.edit([{ from: to - 1, to }], "delete.backward");

  for (let key = 0; key < 6; key++) undoMine(ana);

  expect(shown()).toBe("Toll: [12,400].");
});

test("a word that had left a passage before its comment stays out of it", () => {
  const ana = new Person("ana");
  ana.edit([{ from: 0, to: 0, insert: "Then he only said it. " }], "input");
  ana.cut(ana.rangeOf("only "));
  ana.paste(ana.rangeOf("he said").from);
  const passage = ana.commentOn(ana.rangeOf("he said"));

  ana.cut(ana.rangeOf("only he said "));
  ana.paste(ana.text.length);

  expect(ana.highlightOf(passage)).toEqual(ana.rangeOf("he said"));
});

test.each([
  ["other words", "ana", "13"],
  ["a colleague's typing", "ben", "12"],
])("a note that passes off %s as a copy is not believed", (_, typist, words) => {
  const { ana, passage, shown } = commented("12 died. Gate ", "12");
  ana.edit([ana.rangeOf("12")], "delete");
  const person = typist === "ana" ? ana : new Person(typist);
  person.receive(ana);
  person.edit([{ from: ana.text.length, to: ana.text.length, insert: words }], "input");
  ana.receive(person);
  const first = ana.story.caretAt(ana.text.length - 1).left as Id;

  const runs = [{ offset: 0, of: passage.first, count: 2 }];
  ana.story.annotate(encodeComment({ kind: "copy", atMillis: 0, first, runs }), false);

  expect(shown()).toBe(`[] died. Gate ${words}`);
});

test("a damaged note or token throws nothing, and moves no comment to other words", () => {
  const damage = fc.array(fc.tuple(fc.nat(500), fc.constantFrom(...'0129,:"[]-e', "")), {
    minLength: 1,
    maxLength: 3,
  });
  const property = fc.property(damage, (hits) => {
    const damaged = (spelled: string) =>
      hits.reduce((text, [drawn, letter]) => {
        const at = drawn % text.length;
        return text.slice(0, at) + letter + text.slice(at + 1);
      }, spelled);
    const { ana, passage } = commented("Smith said. It was ", "Smith");
    const token = { origins: originsIn(ana.story, ana.rangeOf("Smith")), suggestion: undefined };
    expect(parseToken("story ana", spellToken("story ana", token))).toEqual(token);
    expect(parseToken("story ben", spellToken("story ana", token))).toBeUndefined();
    ana.edit([ana.rangeOf("Smith")], "delete");
    ana.hold("Smith", parseToken("story ana", damaged(spellToken("story ana", token))));
    ana.paste(ana.text.length);
    for (const { body } of [...ana.story.annotations]) {
      expect(encodeComment(decodeComment(body) ?? expect.fail(body))).toBe(body);
      ana.story.annotate(damaged(body), false);
    }

    const { from, to } = ana.highlightOf(passage);
    expect("Smith").toContain(ana.text.slice(from, to));
  });
  fc.assert(property, { numRuns: RUNS });
});
