import fc from "fast-check";
import { expect, test, vi } from "vitest";
import {
  Author,
  ByteWriter,
  type Edit,
  Replica,
  type SectionChange,
  versionWithin,
  writeVersion,
} from "../../src/text";
import { deleteEdit, insertEdit } from "../../src/text/edit/edit";
import { id, idRange } from "../../src/text/edit/id";
import { MAX_DELETIONS } from "../../src/text/order/nodes";
import { NaiveText } from "./support/naive-text";

const MALLORY = author("mallory", 1);

function author(user: string, nonce: number): Author {
  return Author.of(user, nonce.toString(16).padStart(16, "0"));
}

function typed(by: Author, step: number, text: string): Edit {
  return insertEdit(by, step, undefined, undefined, "right", text);
}

function cut(step: number, from: number, to: number): Edit {
  return deleteEdit(MALLORY, step, undefined, idRange(MALLORY, from, to), false);
}

test("a letter that is deleted 80,000 times remembers a few of those deletes", () => {
  const replica = new Replica();
  const changes: SectionChange[] = [];
  replica.apply(typed(MALLORY, 0, "x"));

  for (let step = 1; step <= 80_000; step++) {
    const ofThisDelete: SectionChange[] = [];
    replica.apply(cut(step, 0, 1), ofThisDelete);
    changes.push(...ofThisDelete);
  }

  expect(changes).toHaveLength(MAX_DELETIONS);
  expect(replica.stretches(0, 0).map(({ deleted }) => deleted.length)).toEqual([MAX_DELETIONS]);
});

test("authors whose deletes add up to more than 2^32 steps still get the right order", () => {
  const replica = new Replica();
  const model = new NaiveText();
  const length = 2 ** 16;
  replica.apply(typed(MALLORY, 0, "x".repeat(length)));
  for (let nonce = 2; nonce < 20; nonce++) {
    const by = author("mallory", nonce);
    let step = 0;
    for (; step < 2 ** 28 - 2 * length; step += length) {
      replica.apply(deleteEdit(by, step, undefined, idRange(MALLORY, 0, length), false));
    }
    const letter = String.fromCharCode(97 + nonce);
    const child = insertEdit(by, step + 1, undefined, id(by, step), "left", letter.toUpperCase());
    for (const edit of [typed(by, step, letter), child]) {
      replica.apply(edit);
      model.apply(edit);
    }
  }

  expect(replica.text()).toBe(model.text());
});

test("any run of overlapping deletes and inserts gives the naive model's text and validity", () => {
  const moves = fc.array(fc.tuple(fc.nat(3), fc.nat(), fc.integer({ min: 1, max: 400 })), {
    maxLength: 60,
    size: "max",
  });
  fc.assert(
    fc.property(moves, (script) => {
      const [watched, loaded, model] = [new Replica(), new Replica(), new NaiveText()];
      const isCharacter: boolean[] = [];
      for (const [kind, place, length] of [[0, 0, 400] as const, ...script]) {
        const step = isCharacter.length;
        const from = place % (place % 2 === 0 ? 400 : step);
        const to = Math.min(step, from + length);
        const edit = kind === 0 ? typed(MALLORY, step, "x🙂".repeat(length)) : cut(step, from, to);
        const isValid = kind === 0 || isCharacter.slice(from, to).every(Boolean);

        expect(watched.apply(edit, []).kind).toBe(isValid ? "applied" : "invalid");
        if (!isValid) continue;
        loaded.apply(edit);
        model.apply(edit);
        while (isCharacter.length < edit.end) isCharacter.push(kind === 0);
      }

      watched.checkInvariants();
      expect([watched.text(), loaded.text()]).toEqual([model.text(), model.text()]);
    }),
    { numRuns: 30 },
  );
});

test("a part of a long version keeps the user's own authors and the busiest others", () => {
  const version = new Map([
    [author("zoë", 1), 1],
    [author("ben", 1), 500],
  ]);
  for (let nonce = 0; nonce < 1_000; nonce++) version.set(author("mallory", nonce), 2);

  const part = versionWithin(version, 2_000, "zoë");

  expect(writeVersion(new ByteWriter(), part).toBytes().length).toBeLessThanOrEqual(2_000);
  expect([part.get(author("zoë", 1)), part.get(author("ben", 1))]).toEqual([1, 500]);
  const withList = new Map([...version, [author("(access)", 1), 1]]);
  expect(versionWithin(withList, 2_000, "zoë", "(access)").get(author("(access)", 1))).toBe(1);
  expect(versionWithin(version, 1 << 20, "zoë")).toEqual(version);
});

test("an insert among its author's own pieces describes none of them", () => {
  const replica = new Replica(400);
  for (let piece = 0; piece < 300; piece++) replica.insert(MALLORY, 0, "y", 0);
  const described = vi.spyOn(replica.history.causalIndex, "leader");

  replica.insert(MALLORY, 150, "z", 0);

  expect(described).not.toHaveBeenCalled();
});
