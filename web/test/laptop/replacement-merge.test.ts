import fc from "fast-check";
import { expect, test } from "vitest";
import { Rebase } from "../../src/laptop/rebase";
import { ReplacementMerge, withdrawnRanges } from "../../src/laptop/replacement-merge";
import type { Replacement } from "../../src/laptop/store/storage";
import { takeBack } from "../../src/laptop/story-state";
import { Author, covers, Replica } from "../../src/text";

const author = (user: string, digit: string) => Author.of(user, digit.repeat(16));
const [ANA, BEN] = [author("ana", "5"), author("ben", "5")];
const [EARLIER, SUCCESSOR] = [author("ana", "1"), author("ana", "9")];

const key = fc.record({ at: fc.nat(), deletes: fc.nat(3).map((roll) => roll === 0) });
const keys = (minLength: number) => fc.array(key, { minLength, maxLength: 12 });
type Key = { at: number; deletes: boolean };

let letters = 0;

/** Every letter is another, so a text shows what is lost, doubled or moved. */
function press(replica: Replica, by: Author, pressed: readonly Key[]): void {
  for (const { at, deletes } of pressed) {
    const { length } = replica;
    if (deletes && length > 0) replica.delete(by, at % length, (at % length) + 1, 0);
    else
      replica.insert(by, at % (length + 1), String.fromCharCode(0x4e00 + (letters++ % 9_999)), 0);
  }
}

function copyOf({ history }: Replica): Replica {
  const copy = new Replica();
  for (const edit of history.lacking(() => 0, Infinity)) copy.apply(edit);
  return copy;
}

/** Also checks that the changes give the new text, and that the log has lost nothing. */
function merge(tab: Replica, log: Replica, replacement: Replacement, from = 0): boolean {
  let shown = tab.text();
  const own = { unacknowledged: new Map([[ANA, from]]), successor: SUCCESSOR, epochSeconds: 0 };
  const merged = ReplacementMerge.attempt(tab, log, replacement, own);
  for (const { at, deleted, inserted } of merged?.changes ?? [])
    shown = shown.slice(0, at) + inserted + shown.slice(at + deleted);
  expect(shown).toBe(tab.text());
  if (merged) expect(covers(tab.history.version(), log.history.version())).toBe(true);
  return !!merged;
}

function rebase(log: Replica, from: number): Replacement {
  const had = log.history.version();
  const fork = { author: ANA, number: from };
  const { withdrawn } = new Rebase(log, fork, new Map([[ANA, from]]), EARLIER, 0);
  const steps = log.history.count(EARLIER);
  return {
    withdrawn: withdrawnRanges(withdrawn, had),
    rebase: { fork: { nonce: ANA.nonce, number: from }, successor: EARLIER.nonce, steps },
  };
}

test("after another tab's rebase, the text is as it was, with the twin's words", () => {
  fc.assert(
    fc.property(keys(0), keys(0), keys(1), keys(1), (bens, saved, forked, unstored) => {
      const tab = new Replica();
      press(tab, BEN, bens);
      press(tab, ANA, saved);
      const twin = copyOf(tab);
      twin.insert(ANA, 0, "twin", 0);
      press(tab, ANA, forked);
      const log = copyOf(tab);
      press(tab, ANA, unstored);
      const typed = tab.text();
      const replacement = rebase(log, saved.length);
      for (const edit of twin.history.lacking(() => 0, Infinity)) log.apply(edit);

      expect(merge(tab, log, replacement, saved.length)).toBe(true);

      expect([tab.text().replace("twin", ""), tab.length]).toEqual([typed, typed.length + 4]);
    }),
    { numRuns: Number(process.env.RUNS ?? 300) },
  );
});

test("keys are not made again in a text that is not the one they were typed in", () => {
  const tab = new Replica();
  tab.insert(ANA, 0, "He is guilty", 0);
  const log = copyOf(tab);
  log.insert(ANA, 0, "Ben: ", 0);
  tab.insert(ANA, 6, "not ", 0);

  expect(merge(tab, log, rebase(log, 0))).toBe(false);

  expect(tab.text()).toBe("He is not guilty");
});

test("nor is a log merged that has a twin's steps under the ids of those keys", () => {
  const [tab, log] = [new Replica(), new Replica()];
  tab.insert(ANA, 0, "exempt", 0);
  log.insert(ANA, 0, "guilty", 0);

  expect(merge(tab, log, { withdrawn: [] })).toBe(false);

  expect(tab.text()).toBe("exempt");
});

test("nor is a hand-in taken back by an id that a rebase has replaced", () => {
  const tab = new Replica();
  const handIn = tab.setField(ANA, "state", "ready", 0);
  const log = copyOf(tab);
  tab.setField(ANA, "state", takeBack(handIn), 0);

  expect(merge(tab, log, rebase(log, 0))).toBe(false);
});
