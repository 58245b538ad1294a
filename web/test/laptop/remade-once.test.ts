import fc from "fast-check";
import { expect, test } from "vitest";
import { Rebase } from "../../src/laptop/rebase";
import { hasRetyped, originalsOf } from "../../src/laptop/remake-author";
import { copySteps } from "../../src/laptop/step-copy";
import { editsIn } from "../../src/laptop/withdrawal";
import { Author, decodeRows, type Edit, encodeBatch, type Id, Replica } from "../../src/text";
import { knownBug } from "../known-bug";
import { Machine } from "./support/machine";
import { openForRebases } from "./support/rebase";

const author = (user: string, digit: string) => Author.of(user, digit.repeat(16));
const [ANA, OTHER_TAB, BEN] = [author("ana", "5"), author("ana", "6"), author("ben", "5")];

function remake(replica: Replica, fork: Id) {
  const unacknowledged = new Map([
    [OTHER_TAB, 0],
    [fork.author, fork.number],
  ]);
  const rebase = new Rebase(replica, [fork], { unacknowledged, epochSeconds: 0 });
  const { rebased, record } = copySteps(replica, rebase) ?? rebase.draft();
  return { rebased, successor: record.successor };
}

function receive(replica: Replica, from: Replica): Replica {
  for (const edit of editsIn(from)) replica.apply(edit);
  return replica;
}

const key = fc.record({ at: fc.nat(), does: fc.constantFrom("type", "type", "delete", "field") });
const keys = fc.array(key, { maxLength: 4 });
const inTabs = fc.array(fc.record({ key, inOtherTab: fc.boolean(), hasRead: fc.boolean() }), {
  maxLength: 5,
});

let letters = 0;
function press(replica: Replica, by: Author, { at, does }: { at: number; does: string }): void {
  const { length } = replica;
  const letter = String.fromCharCode(0x4e00 + (letters++ % 20_000));
  if (does === "field") replica.setField(by, "slug", letter, 0);
  else if (does === "delete" && length > 0) replica.delete(by, at % length, (at % length) + 1, 0);
  else replica.insert(by, at % (length + 1), letter, 0);
}

test("a laptop and its backup copy the same steps alike, or differ from the first, whatever else each has received", () => {
  let copied = 0;
  const numRuns = 3_000;
  fc.assert(
    fc.property(keys, key, inTabs, inTabs, keys, keys, (saved, first, early, late, bens, more) => {
      const [tab, otherTab, ben] = [new Replica(), new Replica(), new Replica()];
      for (const each of saved) press(tab, ANA, each);
      receive(ben, tab);
      const fork = { author: ANA, number: tab.history.count(ANA) };
      press(tab, ANA, first);
      const type = (pressed: typeof early) => {
        for (const { key, inOtherTab, hasRead } of pressed) {
          const [own, other] = inOtherTab ? [otherTab, tab] : [tab, otherTab];
          if (hasRead) receive(own, other);
          press(own, inOtherTab ? OTHER_TAB : ANA, key);
        }
      };
      type(early);
      // Its log has the other tab's keys first.
      const backup = receive(receive(new Replica(), otherTab), tab);
      type(late);
      receive(tab, otherTab);
      for (const [received, pressed] of [
        [tab, bens],
        [backup, more],
      ] as const) {
        for (const each of pressed) press(ben, BEN, each);
        if (pressed.length > 0) receive(received, ben);
      }

      const [one, other] = [remake(tab, fork), remake(backup, fork)];

      const by = one.successor;
      expect(other.successor).toBe(by);
      const [start] = one.rebased.history.editsOf(by, 0, 1) as [Edit];
      expect(originalsOf(start, [ANA, OTHER_TAB], backup.history)[0]).toEqual(fork);
      if ([one, other].some(({ rebased }) => hasRetyped(rebased.history, by))) return;
      copied++;
      const steps = (it: typeof one) =>
        Array.from({ length: other.rebased.history.count(by) }, (_, step) =>
          encodeBatch(it.rebased.history.editsOf(by, step, step + 1)).join(),
        );
      expect(steps(one)).toEqual(steps(other));
    }),
    { numRuns },
  );
  expect(copied, "pairs in which neither retyped").toBeGreaterThan(numRuns / 4);
});

async function tabWithUnsavedWords() {
  const machine = new Machine();
  const opened = await openForRebases(await machine.offlineTab());
  opened.editor.type("Not guilty");
  await expect.poll(() => opened.editor.story.unstored).toBe(0);
  const [[typist]] = [...opened.local.unsavedEdits.unacknowledged()] as [[Author, number]];
  return { ...opened, machine, fork: { author: typist, number: 0 } };
}

test("a tab that is sent another copy's remake of its words makes the same one, and never shows them twice", async () => {
  const { editor, local, fork } = await tabWithUnsavedWords();
  const { rebased, successor } = remake(local.replica, fork);
  const shown = new Set<string>();
  editor.story.onArrival(() => shown.add(editor.shown));

  const open = () => decodeRows(encodeBatch(editsIn(rebased)), Infinity);
  local.incoming.add({ sender: {}, isLive: false, open, onBad: expect.fail });

  await expect.poll(() => editor.story.count(successor)).toBe(10);
  expect([...shown, editor.story.count(fork.author)]).toEqual(["Not guilty", 0]);
});

test("a tab whose remake differs from another copy's keeps its words and sends none, also after a reload", async () => {
  const { editor, local, fork, machine } = await tabWithUnsavedWords();
  const { successor } = remake(local.replica, fork);
  local.onFork(fork);
  await expect.poll(() => editor.story.count(successor)).toBe(10);
  const reloaded = await openForRebases(await machine.offlineTab());

  reloaded.local.onFork({ author: successor, number: 0 });

  const { story } = reloaded.editor;
  expect(story.refusal).toEqual({ retryable: false, reason: expect.stringContaining("double") });
  expect([story.text(), story.unsaved, story.count(successor)]).toEqual(["Not guilty", 10, 10]);
});

knownBug("such a tab goes on sending its story", /double/, async () => {
  const { editor, local, fork } = await tabWithUnsavedWords();
  const { successor } = remake(local.replica, fork);
  local.onFork(fork);
  await expect.poll(() => editor.story.count(successor)).toBe(10);

  local.onFork({ author: successor, number: 0 });
  editor.type(", says the jury.");

  expect(editor.story.refusal?.reason.slice(-25)).toBeUndefined();
});
