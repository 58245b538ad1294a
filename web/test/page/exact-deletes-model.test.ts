import fc from "fast-check";
import { afterAll, expect, test } from "vitest";
import { lacking } from "../text/support/random-writers";
import { Typist } from "./support/typist";

/** A change is noticed once it is this old, or was `LOOK` old when the user placed the caret. */
const [UNPROMPTED, LOOK] = [3_000, 1_000];
const CARET = "|";

let nowMillis = 0;
const realNow = performance.now;
performance.now = () => nowMillis;
afterAll(() => {
  performance.now = realNow;
});

/**
 * What one user believes, worked out from their screen alone. Every letter is unique. The model
 * knows nothing of identities, tombstones or the filter.
 */
class User {
  readonly typist: Typist;
  /** Every letter that the screen has shown, in order, and the caret. */
  #row = [CARET];
  readonly #cameMillis = new Map<string, number>();
  readonly #wentMillis = new Map<string, number>();
  #lookedMillis = -Infinity;
  /** The letters of the last selection and, while it stands, those of them that it showed. */
  #held: string[] = [];
  #highlighted: string[] | undefined;
  #isExtended = false;
  /** Letters that went just before the caret was put in their place, so on no known side of it. */
  #eitherSide: string[] = [];
  #disturbedMillis = -Infinity;
  #isDisturbedSelection = false;

  constructor(name: string) {
    this.typist = new Typist(name);
  }

  receive(other: User): void {
    if (lacking(this.typist.replica, other.typist.replica).length === 0) return;
    this.#watch(nowMillis, () => this.typist.receive(other.typist));
    this.#disturbedMillis = nowMillis;
    this.#isDisturbedSelection = true;
  }

  select(anchor: number, head: number): void {
    this.#isExtended = !!this.#highlighted && anchor === this.typist.state.selection.main.anchor;
    this.typist.dispatch({ selection: { anchor, head }, userEvent: "select" });
    this.#lookedMillis = nowMillis;
    this.#isDisturbedSelection = nowMillis - this.#disturbedMillis < UNPROMPTED;
    const { text, state } = this.typist;
    const { from, to } = state.selection.main;
    const row = this.#row.filter((each) => each !== CARET);
    const start = row.indexOf(text.charAt(from - 1)) + 1;
    const end = from < text.length ? row.indexOf(text.charAt(from)) : row.length;
    this.#eitherSide = from === to ? row.slice(start, end) : [];
    this.#row = row.toSpliced(end, 0, CARET);
    this.#held = from < to ? row.slice(end, row.indexOf(text.charAt(to - 1)) + 1) : [];
    this.#highlighted = from < to ? [...text.slice(from, to)] : undefined;
    for (const edge of [from, to]) this.#forgetAmongUnread(row, edge);
  }

  /** No screen shows where a letter that has gone was among new ones. So it sets no expectation. */
  #forgetAmongUnread(row: readonly string[], edge: number): void {
    const screen = [...this.typist.text];
    const left = screen.findLastIndex((each, at) => at < edge && this.#isInMind(each));
    const right = screen.findIndex((each, at) => at >= edge && this.#isInMind(each));
    if ((right < 0 ? screen.length : right) === left + 1) return;
    const end = right < 0 ? row.length : row.indexOf(screen[right] as string);
    this.#forgetGone(row.slice(row.indexOf(screen[left] ?? "") + 1, end));
  }

  #forgetGone(letters: readonly string[]): void {
    for (const each of letters)
      if (this.#wentMillis.has(each)) this.#wentMillis.set(each, -Infinity);
  }

  /** Replaces the selection. With only a caret, replaces `reach` letters after it, or before it. */
  edit(reach: number, insert: string): void {
    const { text, state, timesTold } = this.typist;
    const { main } = state.selection;
    const far = Math.max(0, Math.min(text.length, main.head + reach));
    const [from, to] = main.empty
      ? [Math.min(far, main.head), Math.max(far, main.head)]
      : [main.from, main.to];
    if (from === to && insert === "") return;
    const chosen = this.#highlighted?.filter(
      (each) => (this.#cameMillis.get(each) ?? 0) <= nowMillis - LOOK,
    );
    const meant = chosen ?? this.#nearest(Math.sign(reach)).slice(0, to - from);
    const isCalm = chosen
      ? !this.#isDisturbedSelection
      : nowMillis - this.#disturbedMillis >= UNPROMPTED;
    const key = !main.empty ? "selection" : reach < 0 ? "backward" : "forward";

    this.#watch(-Infinity, () =>
      this.typist.dispatch({
        changes: { from, to, insert },
        selection: { anchor: from + insert.length },
        userEvent: insert ? "input.type" : `delete.${key}`,
      }),
    );

    const gone = [...text].filter((each) => !this.typist.text.includes(each));
    expect(meant, "letters that were not chosen were deleted").toEqual(
      expect.arrayContaining(gone),
    );
    if (isCalm) expect(gone.length, "a delete was refused needlessly").toBe(to - from);
    if (chosen && !this.#isExtended)
      expect(gone, "chosen letters were kept").toEqual(
        chosen.filter((each) => text.includes(each)),
      );
    if (!main.empty)
      expect(this.typist.timesTold > timesTold, "the user was told").toBe(gone.length < to - from);
    if (from === to) expect(this.typist.text, "typing was refused").toContain(insert);
    // The user believes that all of the selection has gone, whoever deleted it.
    if (chosen) this.#forgetGone(this.#held);
    if (this.typist.state.selection.main.empty) this.#highlighted = undefined;
  }

  /** The letters that the user believes to lie on one side of the caret, nearest first. */
  #nearest(side: number): string[] {
    const caret = this.#row.indexOf(CARET);
    const letters = side < 0 ? this.#row.slice(0, caret).reverse() : this.#row.slice(caret + 1);
    // All of those are before the caret in the row, where they stand for both sides.
    const unsure = side > 0 ? this.#eitherSide : [];
    return [...unsure, ...letters].filter((each) => this.#isInMind(each));
  }

  #isInMind(letter: string): boolean {
    const isNoticed = (millis = Infinity) =>
      millis <= Math.max(nowMillis - UNPROMPTED, this.#lookedMillis - LOOK);
    return isNoticed(this.#cameMillis.get(letter)) && !isNoticed(this.#wentMillis.get(letter));
  }

  /** Notes what `change` does to the screen. The user's own changes are as good as ancient. */
  #watch(millis: number, change: () => void): void {
    const before = this.typist.text;
    change();
    const { text, state } = this.typist;
    for (const letter of before) if (!text.includes(letter)) this.#wentMillis.set(letter, millis);
    const { from } = state.selection.main;
    const screen = [...text].toSpliced(from, 0, CARET);
    const old = this.#row;
    const isLeft = (letter: string) => old.indexOf(letter) < old.indexOf(CARET);
    const staying = screen.filter((each) => old.includes(each));
    // The caret keeps its place among the letters that have gone, unless it has passed a letter.
    if (staying.join("") !== old.filter((each) => screen.includes(each)).join("")) {
      const next = staying[staying.indexOf(CARET) + 1];
      const row = old.filter((each) => each !== CARET);
      const passed = staying[staying.indexOf(CARET) - 1];
      const at = next && isLeft(next) ? row.indexOf(next) : row.indexOf(passed ?? "") + 1;
      this.#row = row.toSpliced(at, 0, CARET);
    }
    for (const [index, letter] of [...screen.entries()].reverse()) {
      if (old.includes(letter)) continue;
      this.#cameMillis.set(letter, millis);
      const next = screen[index + 1];
      this.#row.splice(next ? this.#row.indexOf(next) : this.#row.length, 0, letter);
    }
  }
}

type Action =
  | ["select", user: number, anchor: number, length: number]
  | ["extend", user: number, by: number]
  | ["edit", user: number, reach: number, letters: number]
  | ["receive", user: number, from: number]
  | ["wait", millis: number];

/** Three people, who start with five letters that all have read. */
function play(actions: readonly Action[]): void {
  const users = ["ana", "ben", "cleo"].map((name) => new User(name));
  const user = (index: number) => users[index % users.length] as User;
  let next = 0x4e00;
  const letters = (count: number) =>
    Array.from({ length: count }, () => String.fromCharCode(next++)).join("");
  user(0).edit(0, letters(5));
  for (const each of users) each.receive(user(0));
  nowMillis += UNPROMPTED;
  for (const each of users) each.select(3, 3);

  for (const action of actions) {
    nowMillis++;
    if (action[0] === "wait") {
      nowMillis += action[1];
      continue;
    }
    const actor = user(action[1]);
    const { text, state } = actor.typist;
    const within = (position: number) => Math.max(0, Math.min(text.length, position));
    const { anchor, head } = state.selection.main;
    if (action[0] === "select") actor.select(within(action[2]), within(action[2] + action[3]));
    else if (action[0] === "extend") actor.select(anchor, within(head + action[2]));
    else if (action[0] === "edit") actor.edit(action[2], letters(action[3]));
    else actor.receive(user(action[1] + action[2]));
  }
}

const who = fc.nat(2);
const kind = <T extends string>(name: T) => fc.constant(name);
const actions = fc.array<Action>(
  fc.oneof(
    {
      weight: 2,
      arbitrary: fc.tuple(kind("select"), who, fc.nat(6), fc.constantFrom(0, 0, 1, 2, -2)),
    },
    { weight: 1, arbitrary: fc.tuple(kind("extend"), who, fc.constantFrom(1, -1)) },
    {
      weight: 6,
      arbitrary: fc.tuple(kind("edit"), who, fc.constantFrom(-1, -1, 1, 1, -2, 2), fc.constant(0)),
    },
    {
      weight: 5,
      arbitrary: fc.tuple(kind("edit"), who, fc.constantFrom(0, 0, 0, -1), fc.constantFrom(1, 2)),
    },
    { weight: 7, arbitrary: fc.tuple(kind("receive"), who, fc.constantFrom(1, 2)) },
    { weight: 1, arbitrary: fc.tuple(kind("wait"), fc.constantFrom(600, 1_200, 3_000)) },
  ),
  { maxLength: 60, size: "max" },
);

test("among three people at one spot, an action deletes only what its user had seen and chosen", () => {
  // A long search, with the run's own seed: RUNS=100000 web/run test exact-deletes-model
  const { RUNS } = process.env;
  fc.assert(
    fc.property(actions, play),
    RUNS ? { numRuns: Number(RUNS) } : { numRuns: 5_000, seed: 1 },
  );
});

// biome-ignore format: one action a line would hide the story
test.each<[string, Action[]]>([
  ["the user has typed since it went",
    [["edit", 1, -1, 0], ["receive", 0, 1], ["edit", 0, 0, 1], ["edit", 0, -1, 0], ["edit", 0, -1, 0]]],
  ["a third person has typed where it was",
    [["select", 1, 2, 0], ["edit", 1, -1, 0], ["receive", 0, 1], ["edit", 0, -1, 0],
     ["select", 2, 1, 0], ["edit", 2, 0, 1], ["receive", 0, 2], ["edit", 0, -1, 0]]],
  ["it was selected, and a third person's letter comes after the first key was refused",
    [["edit", 2, -1, 0], ["select", 1, 1, 2], ["edit", 2, -1, 1], ["edit", 0, -1, 1],
     ["receive", 1, 1], ["edit", 1, -1, 0], ["receive", 1, 2], ["edit", 1, -1, 0]]],
])("Backspace does not take the neighbour of a letter that has just gone, though %s", (_, actions) => {
  play(actions);
});
