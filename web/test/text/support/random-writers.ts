import fc from "fast-check";
import { Author, type Edit, type Replica, raise, type Section } from "../../../src/text";

/** The last two sort one way by code point and the other way by UTF-16 unit. */
const USERS = ["ana", "ana", "ben", "cleo", "zoë", "\u{ff5e}", "\u{1f4f0}"];

export const AUTHORS = USERS.map((user, i) =>
  Author.of(user, (i % 2 === 0 ? "f" : "0") + String(i).repeat(15)),
);

const TRICKY = [
  "😀",
  "👩‍👩‍👧",
  "e\u0301",
  "שלום",
  "\u202eمرحبا",
  "\r\n",
  "\r",
  "\ufeff",
  "\ufffd",
  "\0",
  "字",
];

/** Mostly single keys, with every kind of text that two languages might treat differently. */
export const typedText = fc.oneof(
  { weight: 6, arbitrary: fc.constantFrom(..."abc ") },
  { weight: 3, arbitrary: fc.constantFrom(...TRICKY) },
  { weight: 1, arbitrary: fc.string({ unit: "binary", minLength: 1 }) },
  { weight: 1, arbitrary: fc.integer({ min: 2, max: 150 }).map((n) => "x".repeat(n)) },
);

const who = fc.nat(AUTHORS.length - 1);
/** Where the writer's caret is, the start (for long ties), or anywhere. */
const where = fc.oneof(fc.constant("caret" as const), fc.constant(0), fc.nat());

const section = fc.constantFrom<Section>("body", "body", "body", "body", "headline", "note");

const move = fc.oneof(
  {
    weight: 8,
    arbitrary: fc.record({
      does: fc.constant("type" as const),
      who,
      section,
      where,
      text: typedText,
    }),
  },
  {
    weight: 4,
    arbitrary: fc.record({
      does: fc.constantFrom("delete" as const, "backspace" as const),
      who,
      section,
      where,
      count: fc.oneof(fc.constant(1), fc.integer({ min: 1, max: 40 })),
      times: fc.integer({ min: 1, max: 4 }),
    }),
  },
  { weight: 1, arbitrary: fc.record({ does: fc.constant("set" as const), who, text: typedText }) },
  {
    weight: 5,
    arbitrary: fc.record({
      does: fc.constant("receive" as const),
      who,
      from: who,
      maxWeight: fc.oneof(fc.constant(1 << 20), fc.integer({ min: 1, max: 200 })),
    }),
  },
  { weight: 1, arbitrary: fc.record({ does: fc.constant("wait" as const), seconds: fc.nat(12) }) },
);

export type Move = typeof move extends fc.Arbitrary<infer T> ? T : never;

/** A few minutes at a desk where nobody has quite what the others have. */
export const moves = fc.array(move, { maxLength: 200, size: "max" });

/** An edit by position, in code points. */
export type Deed = { section: Section } & (
  | { at: number; text: string }
  | { from: number; to: number }
);

/** Turns moves into edits that fit each writer's text, and follows the writers' carets. */
export class Carets {
  readonly #carets = new Map<string, number>();

  *deeds(move: Extract<Move, { where: unknown }>, length: () => number): Iterable<Deed> {
    const { section } = move;
    const wanted =
      move.where === "caret" ? (this.#carets.get(move.who + section) ?? 0) : move.where;
    let at = wanted % (length() + 1);
    if (move.does === "type") {
      yield { section, at, text: move.text };
      at += [...move.text].length;
    } else {
      for (let i = 0; i < move.times; i++) {
        const from = move.does === "delete" ? at : Math.max(0, at - move.count);
        const to = move.does === "delete" ? Math.min(length(), at + move.count) : at;
        if (from < to) yield { section, from, to };
        at = from;
      }
    }
    this.#carets.set(move.who + section, at);
  }
}

export function codePointsIn(replica: Replica, section: Section): number {
  return [...replica.textOf(section)].length;
}

export function perform(replica: Replica, author: Author, deed: Deed, seconds: number): Edit[] {
  const characters = [...replica.textOf(deed.section)];
  const units = (count: number) => characters.slice(0, count).join("").length;
  return "text" in deed
    ? [replica.insert(author, units(deed.at), deed.text, seconds, deed.section)]
    : replica.delete(author, units(deed.from), units(deed.to), seconds, deed.section);
}

export function lacking(to: Replica, from: Replica, maxWeight = Infinity): Edit[] {
  return from.history.lacking((author) => to.history.count(author), maxWeight);
}

/** The whole history, in batches of at most `maxWeight`. */
export function pages({ history }: Replica, maxWeight: number): Edit[][] {
  const have = new Map<Author, number>();
  const all: Edit[][] = [];
  for (;;) {
    const edits = history.lacking((author) => have.get(author) ?? 0, maxWeight);
    if (edits.length === 0) return all;
    all.push(edits);
    raise(have, edits);
  }
}
