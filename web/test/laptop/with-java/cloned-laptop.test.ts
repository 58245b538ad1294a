import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { beforeEach, expect, test, vi } from "vitest";
import type { LogHeader } from "../../../src/laptop/store/storage";
import { Cluster } from "../../browser/support/cluster";
import { sharedCluster } from "../../browser/support/shared-cluster";
import { type Editor, Line, Machine, pause, type Tab } from "../support/machine";

const { dir, tokens } = sharedCluster();
const cluster = new Cluster(dir);

let id: string;
beforeEach(() => {
  id = randomUUID();
});

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 30_000, interval: 5 });
const saved = ({ story }: Editor) =>
  until(() => expect([story.unsaved, story.live]).toEqual([0, true]));
const machine = () => new Machine(tokens.ana, cluster.node(0).url);

async function savedText(): Promise<string> {
  const headers = { authorization: `Bearer ${tokens.ana}` };
  return (await fetch(`${cluster.node(0).url}/api/stories/${id}/text`, { headers })).text();
}

/** Opens the story under the author that every other clone has, as after copying a machine's memory. */
async function openAsClone(tab: Tab): Promise<Editor> {
  const drawing = vi.spyOn(crypto, "getRandomValues").mockImplementationOnce((bytes) => bytes);
  const opening = tab.open(id);
  drawing.mockRestore();
  return opening;
}

async function twinSaves(text: string): Promise<Editor> {
  const twin = await openAsClone(await machine().tab());
  twin.type(text);
  await saved(twin);
  return twin;
}

test("a clone is not told that its words are saved until they are, beside its twin's", async () => {
  const tab = await machine().offlineTab();
  const clone = await openAsClone(tab);
  clone.type("exempt 😀!");
  clone.delete(9, 10);
  clone.story.setField("slug", "VERDICT");
  clone.story.section("headline").insert(0, "Verdict");
  const caret = clone.story.caretAt(3);
  const twin = await twinSaves("guilty as charged");

  tab.line.mend();
  await until(() => expect(clone.story.unsaved).toBe(0));

  const text = await savedText();
  expect(["guilty as chargedexempt 😀", "exempt 😀guilty as charged"]).toContain(text);
  await until(() => expect([clone.shown, twin.shown]).toEqual([text, text]));
  expect(twin.story.field("slug")).toBe("VERDICT");
  expect(twin.story.section("headline").text()).toBe("Verdict");
  expect(clone.story.positionOf(caret)).toBe(text.indexOf("exempt") + 3);
});

test.each([
  ["", ""],
  [" for now", ""],
  ["", "not "],
  [" for now", "not "],
])(
  "a restored clone's words are saved once, with '%s' after the backup and '%s' after the restore",
  async (afterBackup, afterRestore) => {
    const backup = machine();
    const [tab, backedUp] = [await machine().offlineTab(), await backup.offlineTab()];
    const [clone, copy] = [await openAsClone(tab), await openAsClone(backedUp)];
    const stopped = vi.spyOn(Date, "now").mockReturnValue(Date.now());
    for (const each of [clone, copy]) each.type("is exempt");
    stopped.mockRestore();
    await until(() => expect(copy.story.unstored).toBe(0));
    await backedUp.crash();
    if (afterBackup) clone.type(afterBackup);
    await twinSaves("guilty");
    tab.line.mend();
    await saved(clone);

    const later = await backup.offlineTab();
    const restored = await later.open(id);
    if (afterRestore) restored.type(afterRestore, 3);
    later.line.mend();
    await saved(restored);

    const words = `is ${afterRestore}exempt${afterBackup}`;
    const text = await savedText();
    expect([`guilty${words}`, `${words}guilty`]).toContain(text);
    await until(() => expect([clone.shown, restored.shown]).toEqual([text, text]));
  },
);

test.each(["", " for now"])(
  "a backup from release 0.3.0 keeps words that the story may have under a random author, with '%s' typed since",
  async (typedSince) => {
    const backup = machine();
    const backedUp = await backup.offlineTab();
    const copy = await openAsClone(backedUp);
    copy.type("is exempt");
    await until(() => expect(copy.story.unstored).toBe(0));
    await backedUp.storage.write(id, (header) => {
      const { inherited: _, ...old } = header as LogHeader;
      return { header: old, removeBelow: 0, entries: [] };
    });
    await backedUp.crash();
    await twinSaves("guilty");
    const retyper = await (await machine().tab()).open(id);
    await until(() => expect(retyper.shown).toBe("guilty"));
    retyper.type("is exempt");
    await saved(retyper);

    const later = await backup.offlineTab();
    const restored = await later.open(id);
    if (typedSince) restored.type(typedSince);
    await until(() => expect(restored.story.unstored).toBe(0));
    later.line.mend();
    await until(() => expect(restored.story.refusal ?? restored.story.unsaved === 0).toBeTruthy());

    expect(await savedText()).toBe("guiltyis exempt");
    expect(restored.story.refusal?.reason).toContain("could double their words");
    expect(restored.shown).toBe(`is exempt${typedSince}`);
  },
);

test("words typed inside a saved run stay where they were typed", async () => {
  const ben = await (await new Machine(tokens.ben, cluster.node(1).url).tab()).open(id);
  ben.type("He is guilty. Really.");
  await saved(ben);
  const tab = await machine().tab();
  const clone = await openAsClone(tab);
  await until(() => expect(clone.shown).toBe(ben.shown));
  tab.line.silence();
  const twin = await openAsClone(await machine().tab());
  await until(() => expect(twin.shown).toBe(ben.shown));
  twin.type("Verdict: ", 0);
  await saved(twin);

  clone.delete(13, 21);
  clone.type("not ", 6);
  await saved(clone);

  expect(await savedText()).toBe("Verdict: He is not guilty.");
  await until(() => expect(clone.shown).toBe("Verdict: He is not guilty."));
});

test("a clone that only watched goes on under an author of its own", async () => {
  const tab = await machine().tab();
  const clone = await openAsClone(tab);
  const twin = await twinSaves("guilty");
  await until(() => expect(clone.shown).toBe("guilty"));

  clone.type("not ", 0);
  twin.type("!");
  await Promise.all([saved(clone), saved(twin)]);

  expect(await savedText()).toBe("not guilty!");
  expect(new Set(clone.story.stretches(0, 11).map(({ typed }) => typed.author)).size).toBe(2);
});

test("a clone is not told by its other tab that its twin's words are its own", async () => {
  const laptop = machine();
  const [typing, beside] = [await laptop.offlineTab(), await laptop.tab()];
  const [clone, reader] = [await openAsClone(typing), await beside.open(id)];
  await saved(reader);
  const resume = pause(beside, "beforeWrite");
  await twinSaves("guilty as charged");
  await until(() => expect(reader.shown).toBe("guilty as charged"));
  beside.line.cut();
  beside.line.mend();
  await until(() => expect(reader.story.live).toBe(true));

  clone.type("exempt");
  await until(() => expect(clone.story.unstored).toBe(0));
  // Long enough for the other tab to read that, and then to write what it was acknowledged.
  await sleep(200);
  resume();
  await sleep(500);
  typing.line.mend();
  await saved(clone);

  expect(["guilty as chargedexempt", "exemptguilty as charged"]).toContain(await savedText());
});

test("a clone's keys are not called stored while the log has its twin's under their ids", async () => {
  const laptop = machine();
  const [typing, beside] = [await laptop.offlineTab(), await laptop.tab()];
  const clone = await openAsClone(typing);
  const resume = pause(typing, "beforeRead");
  await twinSaves("guilty as charged");
  const reader = await beside.open(id);
  await until(() => expect(reader.shown).toBe("guilty as charged"));
  await beside.laptop.stop();

  clone.type("exempt");
  // Long enough for a write, if it did not wait for the read.
  await sleep(200);
  const wasStored = clone.story.unstored === 0;
  if (!wasStored) resume();
  await until(() => expect(clone.story.unstored).toBe(0));
  const crashing = typing.crash();
  resume();
  await crashing;
  await saved(await (await laptop.tab()).open(id));

  expect(["guilty as chargedexempt", "exemptguilty as charged"]).toContain(await savedText());
});

test("the words of a closed tab, and a later tab's among them, are saved once", async () => {
  const laptop = machine();
  const first = await laptop.offlineTab();
  const clone = await openAsClone(first);
  clone.type("[exempt]");
  await until(() => expect(clone.story.unstored).toBe(0));
  await first.crash();
  const lines = [new Line(() => "refused"), new Line(() => "refused")];
  const later = await (await laptop.tab(lines[0])).open(id);
  const beside = await (await laptop.tab(lines[1])).open(id);
  later.type("not ", 1);
  await until(() => expect(beside.shown).toBe("[not exempt]"));
  await twinSaves("guilty as charged");

  for (const line of lines) line.mend();
  for (const editor of [later, beside]) await saved(editor);

  const text = await savedText();
  expect(["guilty as charged[not exempt]", "[not exempt]guilty as charged"]).toContain(text);
  const reopened = await (await laptop.offlineTab()).open(id);
  await until(() => expect(reopened.shown).toContain("[not exempt]"));
});

test("keys that a clone has yet to store when its other tab rebases are saved once, in their place", async () => {
  const laptop = machine();
  const [typing, beside] = [await laptop.offlineTab(), await laptop.offlineTab()];
  const clone = await openAsClone(typing);
  clone.type("[he is very exempt]");
  await until(() => expect(clone.story.unstored).toBe(0));
  const other = await beside.open(id);
  await twinSaves("guilty as charged");
  const resume = pause(typing, "beforeWrite");
  const resumeReading = pause(typing, "beforeRead");
  clone.delete(7, 12);
  clone.type("not ", 7);
  clone.story.setField("slug", "VERDICT");
  const caret = clone.story.caretAt(11);

  beside.line.mend();
  await saved(other);
  resume();
  resumeReading();
  await until(() => expect(clone.story.unstored === 0 || clone.story.isSetAside).toBe(true));
  expect(clone.story.unstored, "stranded keys").toBe(0);
  clone.type("at all ", clone.story.positionOf(caret));
  await saved(other);

  const mine = "[he is not at all exempt]";
  await until(async () =>
    expect([`guilty as charged${mine}`, `${mine}guilty as charged`]).toContain(await savedText()),
  );
  typing.line.mend();
  await saved(clone);
  const text = await savedText();
  expect([clone.shown, other.shown, other.story.field("slug")]).toEqual([text, text, "VERDICT"]);
});
