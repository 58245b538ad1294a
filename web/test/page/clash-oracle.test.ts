import { Text } from "@codemirror/state";
import fc from "fast-check";
import { expect, test } from "vitest";
import { findClashes } from "../../src/page/review/clashes";
import { Author, type Edit, Replica } from "../../src/text";
import { lacking } from "../text/support/writers";

const AUTHORS = ["ana", "ben", "cleo"].map((user) => Author.of(user, "0000000000000001"));

/** A key, with all the keys that its author really had when the run that it is in began. */
interface Key {
  author: Author;
  had: ReadonlySet<Key>;
}

interface Character {
  text: string;
  typed: Key;
  deleted: Key[];
}

const turns = fc.array(
  fc.record({
    who: fc.nat(2),
    does: fc.constantFrom("type", "type", "type", "backspace", "delete", "jump", "hear", "wait"),
    text: fc.constantFrom(..."abc  \n"),
    any: fc.nat(),
  }),
  { maxLength: 90, size: "max" },
);

/** Plays a key at a time, and notes what each author had without looking at what stamps say. */
function play(script: typeof turns extends fc.Arbitrary<infer T> ? T : never) {
  const writers = AUTHORS.map((author) => ({
    author,
    replica: new Replica(Infinity),
    keys: [] as Key[],
    had: new Set<Key>(),
    caret: 0,
  }));
  const characters = new Map<string, Character>();
  let seconds = 0;
  for (const { who, does, text, any } of script) {
    const writer = writers[who] as (typeof writers)[number];
    const { author, replica } = writer;
    const press = ({ stamp }: Edit) => {
      if (stamp) {
        const all = writers.map((each) => each.keys.slice(0, replica.history.count(each.author)));
        writer.had = new Set(all.flat());
      }
      writer.keys.push({ author, had: writer.had });
      return writer.keys.at(-1) as Key;
    };
    const at = Math.min(writer.caret, replica.length) - (does === "backspace" ? 1 : 0);
    if (does === "wait") seconds += any % 12;
    else if (does === "jump") writer.caret = any % (replica.length + 1);
    else if (does === "hear") {
      for (const edit of lacking(replica, writers[any % 3]?.replica as Replica))
        replica.apply(edit);
    } else if (does === "type") {
      const edit = replica.insert(author, at, text, seconds);
      characters.set(author.user + edit.number, { text, typed: press(edit), deleted: [] });
      writer.caret = at + 1;
    } else if (at >= 0 && at < replica.length) {
      for (const edit of replica.delete(author, at, at + 1, seconds)) {
        characters.get(edit.target.author.user + edit.target.from)?.deleted.push(press(edit));
      }
      writer.caret = at;
    }
  }
  const merged = new Replica();
  for (const { replica } of writers)
    for (const edit of lacking(merged, replica)) merged.apply(edit);
  const inOrder = merged
    .stretches(0, merged.length)
    .flatMap(({ text, typed }) =>
      [...text].map((_, i) => characters.get(typed.author.user + (typed.step + i)) as Character),
    );
  return { merged, inOrder };
}

/** The rule as the documents give it, tried on every pair of characters. Says where each pair is. */
function naiveClashes(characters: Character[]): { from: number; to: number }[] {
  const shown = (some: Character[]) => some.map((c) => (c.deleted[0] ? "" : c.text)).join("");
  const unaware = (a: Key, b: Key) => a.author !== b.author && !a.had.has(b) && !b.had.has(a);
  const deeds = (c: Character) => (c.deleted[0] ? c.deleted : [c.typed]);
  const deletes = (key: Key, c: Character) => c.deleted.some((by) => by.author === key.author);
  const neverHad = (key: Key, c: Character) => c.deleted.length > 0 && unaware(key, c.typed);
  return characters.flatMap((right, j) =>
    characters.slice(0, j).flatMap((left, i) => {
      const between = shown(characters.slice(i + 1, j));
      const meet = /^ ?[^ \n]*$/.test(between) && !shown([left, right]).includes("\n");
      const clash = deeds(left).some((a) =>
        deeds(right).some(
          (b) =>
            unaware(a, b) &&
            !(left.deleted[0] && right.deleted[0] && (deletes(b, left) || deletes(a, right))) &&
            !neverHad(b, left) &&
            !neverHad(a, right),
        ),
      );
      const from = shown(characters.slice(0, i + 1)).length;
      return meet && clash ? { from, to: from + between.length } : [];
    }),
  );
}

test("the marks are where a naive search, which knows what everybody really had, puts them", () => {
  fc.assert(
    fc.property(turns, (script) => {
      const { merged, inOrder } = play(script);
      fc.pre(!/\S{24}/.test(merged.text()));
      const story = {
        stretches: merged.stretches.bind(merged),
        concurrent: merged.wereUnaware.bind(merged),
      };
      const marks = findClashes(story, Text.of(merged.text().split("\n")), 0, merged.length);
      const expected = naiveClashes(inOrder);

      const within = (inner: Range, outer: Range) => outer.from <= inner.to && inner.to <= outer.to;
      expect(expected.filter((clash) => !marks.some((mark) => within(clash, mark)))).toEqual([]);
      expect(marks.filter((mark) => !expected.some((clash) => within(clash, mark)))).toEqual([]);
    }),
    { numRuns: Number(process.env.RUNS ?? 1_000) },
  );
});

type Range = { from: number; to: number };
