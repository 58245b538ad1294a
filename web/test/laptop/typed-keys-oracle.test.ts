import { setImmediate as turn } from "node:timers/promises";
import fc from "fast-check";
import { expect, test, vi } from "vitest";
import { LaptopFixture } from "./support/laptop-fixture";
import { lockLogs, Machine, pause } from "./support/machine";
import { openForRebases } from "./support/rebase";

const ACTS = {
  type: 8,
  age: 6,
  wait: 4,
  sweep: 3,
  lock: 1,
  unlock: 1,
  stall: 2,
  mend: 2,
  crash: 3,
  rebase: 3,
  setAside: 1,
} as const;

const act = fc.record({
  does: fc.oneof(
    ...Object.entries(ACTS).map(([name, weight]) => ({
      arbitrary: fc.constant(name as keyof typeof ACTS),
      weight,
    })),
  ),
  who: fc.nat(2),
  at: fc.nat(),
});

/** In a third of them no log is replaced, so every key must be in the story. */
const history = fc
  .tuple(fc.array(act, { minLength: 10, maxLength: 50, size: "max" }), fc.nat(2))
  .map(([acts, kind]) => acts.filter(({ does }) => kind > 0 || !replacesLog(does)));

function replacesLog(does: keyof typeof ACTS): boolean {
  return does === "rebase" || does === "setAside";
}

async function turns(count: number): Promise<void> {
  for (let left = count; left > 0; left--) await turn();
}

/** Time passes only when the test says so, but what is due at once needs none. */
class PromptClock extends LaptopFixture {
  override schedule(delayMillis: number, run: () => void): () => void {
    if (delayMillis > 0) return super.schedule(delayMillis, run);
    const task = setImmediate(run);
    return () => clearImmediate(task);
  }
}

/** A tab with a clock of its own. One that is `unread` could not read storage when it opened the story. */
async function arrive(machine: Machine, isUnread: boolean) {
  const clock = new PromptClock();
  const tab = await clock.tab(machine);
  const keeping = vi.spyOn(tab.storage, "keepSpareWrite");
  if (isUnread) tab.storage.beforeRead = () => Promise.reject(new Error("no answer"));
  const resumers = isUnread ? [pause(tab, "beforeWrite")] : [];
  const { editor, rebase } = await openForRebases(tab);
  const mend = () => {
    tab.storage.beforeRead = async () => {};
    for (const resume of resumers.splice(0)) resume();
  };
  return {
    tab,
    editor,
    clock,
    mend,
    young: [] as string[],
    stall: () => resumers.push(pause(tab, "beforeWrite"), pause(tab, "beforeRead")),
    /** Lets 250 ms pass, in which a spare write takes 25. */
    async age() {
      for (let passed = 0; passed < 250; passed += 25) {
        clock.pass(25);
        await Promise.allSettled(keeping.mock.results.map(({ value }) => value));
        await turn();
      }
    },
    rebase,
  };
}

test("through locks, crashes, rebases and set-asides, each key older than 250 ms is in the story once, or offered", async () => {
  await fc.assert(
    fc.asyncProperty(history, async (acts) => {
      const machine = new Machine();
      const old: string[] = [];
      const crashes: Promise<void>[] = [];
      /** The files that the user has downloaded. */
      let downloaded = "";
      let unlock: (() => void) | undefined;
      const writers = [
        await arrive(machine, false),
        await arrive(machine, false),
        await arrive(machine, false),
      ];
      const leave = (writer: (typeof writers)[number]) => {
        crashes.push(writer.tab.crash());
        writer.mend();
      };

      for (const [i, { does, who, at }] of acts.entries()) {
        const writer = writers[who] as (typeof writers)[number];
        const { editor, young } = writer;
        if (does === "type") {
          young.push(String.fromCharCode(0x4e00 + i));
          editor.type(young.at(-1) as string, at % (editor.shown.length + 1));
        }
        if (does === "age" || (does === "type" && at % 2 === 0)) {
          await writer.age();
          old.push(...young.splice(0));
        }
        if (does === "sweep") writer.clock.pass(2_000);
        if (does === "wait" || does === "sweep" || does === "rebase") {
          if (does === "rebase") writer.rebase();
          await turns(at % 200);
        }
        if (does === "lock") unlock ??= await lockLogs(machine);
        if (does === "unlock") {
          unlock?.();
          unlock = undefined;
        }
        if (does === "stall") writer.stall();
        if (does === "mend") writer.mend();
        if (does === "setAside") {
          const file = editor.shown;
          const onDone = (isDone: boolean) => {
            if (isDone) downloaded += file;
          };
          // A crash can hide that it was done.
          crashes.push(
            editor.story.setAside(editor.story.version()).then(onDone, () => onDone(true)),
          );
        }
        if (does === "crash") {
          leave(writer);
          writers[who] = await arrive(machine, !!unlock || at % 4 === 0);
        }
        expect(editor.shown).toBe(editor.story.text());
      }
      writers.forEach(leave);
      unlock?.();
      await Promise.all(crashes);

      const { tab, editor } = await arrive(machine, false);
      const offered = (await tab.storage.spareKeys()).map(({ words }) => words).join();
      const { shown } = editor;
      expect(tab.laptop.storageFailure).toBeUndefined();
      expect(new Set(shown).size, `letters that ${shown} has once`).toBe(shown.length);
      const kept = shown + offered + downloaded;
      expect(old.filter((key) => !kept.includes(key)).join(""), "lost").toBe("");
      if (!acts.some(({ does }) => replacesLog(does)))
        expect(offered, "offered, though no log was replaced").toBe("");
      await tab.crash();
    }),
    // Real turns of the event loop decide the order too, so a shrunk case might not fail again.
    { numRuns: Number(process.env.RUNS ?? 150), endOnFailure: true },
  );
});
