import fc from "fast-check";
import { expect, test } from "vitest";
import type { RebaseRecord } from "../../src/laptop/rebase-record";
import { ReplacementMerge } from "../../src/laptop/replacement-merge";
import { stateOf, takeBack } from "../../src/laptop/story-state";
import { Author, covers, Replica } from "../../src/text";
import { rebaseInPlace } from "./support/rebase";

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
function merge(tab: Replica, log: Replica, records: RebaseRecord[], from = 0): void {
  let shown = tab.text();
  const logged = log.history.version();
  const own = { unacknowledged: new Map([[ANA, from]]), successor: SUCCESSOR, epochSeconds: 0 };
  for (const { at, deleted, inserted } of new ReplacementMerge(tab, log, records, own).changes)
    shown = shown.slice(0, at) + inserted + shown.slice(at + deleted);
  expect(shown).toBe(tab.text());
  expect(covers(tab.history.version(), logged)).toBe(true);
}

function redo(log: Replica, from: number, forked = ANA, successor = EARLIER): RebaseRecord {
  return rebaseInPlace(
    log,
    { author: forked, number: from },
    new Map([[forked, from]]),
    successor,
    0,
  );
}

test("after one rebase or two in other tabs, the text is as it was, with the twin's words", () => {
  fc.assert(
    fc.property(
      keys(0),
      keys(0),
      keys(1),
      keys(1),
      fc.boolean(),
      (bens, saved, forked, unstored, isTwice) => {
        const tab = new Replica();
        press(tab, BEN, bens);
        press(tab, ANA, saved);
        const twin = copyOf(tab);
        twin.insert(ANA, 0, "twin", 0);
        press(tab, ANA, forked);
        const log = copyOf(tab);
        press(tab, ANA, unstored);
        const typed = tab.text();
        const records = [redo(log, saved.length)];
        if (isTwice) records.push(redo(log, 0, EARLIER, author("ana", "2")));
        for (const edit of twin.history.lacking(() => 0, Infinity)) log.apply(edit);

        merge(tab, log, records, saved.length);

        expect([tab.text().replace("twin", ""), tab.length]).toEqual([typed, typed.length + 4]);
      },
    ),
    { numRuns: Number(process.env.RUNS ?? 300) },
  );
});

test("keys go beside the words that they were typed at, though the other tab had more", () => {
  const tab = new Replica();
  tab.insert(BEN, 0, ": ", 0);
  const bens = copyOf(tab).insert(BEN, 0, "Ben", 0);
  tab.insert(ANA, 2, "He is guilty", 0);
  const log = copyOf(tab);
  log.apply(bens);
  tab.insert(ANA, 8, "not ", 0);

  merge(tab, log, [redo(log, 0)]);

  expect(tab.text()).toBe("Ben: He is not guilty");
});

test("late keys stay with their neighbours if the log has those in another order", () => {
  const tab = new Replica();
  const { author } = tab.insert(ANA, 0, "ab", 0);
  const log = copyOf(tab);
  const record = redo(log, 0);
  const swapped = new Replica();
  swapped.insert(EARLIER, 0, "ba", 0);
  for (const number of [0, 1])
    record.set({ author, number }, { left: { author: EARLIER, number: 1 - number }, isCopy: true });
  tab.insert(ANA, 2, "2", 0);
  tab.insert(ANA, 1, "1", 0);

  merge(tab, swapped, [record]);

  expect(tab.text()).toBe("b2a1");
});

test("a late delete of a letter that the rebase found deleted takes no other", () => {
  const tab = new Replica();
  tab.insert(ANA, 0, "123", 0);
  const log = copyOf(tab);
  const otherTab = author("ana", "7");
  log.delete(otherTab, 1, 2, 0);
  tab.delete(ANA, 1, 2, 0);
  const both = new Map([ANA, otherTab].map((it) => [it, 0]));

  merge(tab, log, [rebaseInPlace(log, { author: ANA, number: 0 }, both, EARLIER, 0)]);

  expect(tab.text()).toBe("13");
});

test("keys are kept beside a twin's steps that the log has under their ids", () => {
  const [tab, log] = [new Replica(), new Replica()];
  tab.insert(ANA, 0, "exempt", 0);
  log.insert(ANA, 0, "guilty", 0);

  merge(tab, log, []);

  expect(tab.text()).toBe("exemptguilty");
});

test("a hand-in is taken back, though a rebase has given it another id", () => {
  const tab = new Replica();
  const handIn = tab.setField(ANA, "state", "ready", 0);
  const log = copyOf(tab);
  tab.setField(ANA, "state", takeBack(handIn), 0);

  merge(tab, log, [redo(log, 0)]);

  expect(stateOf(tab.history)).toBe("draft");
});
