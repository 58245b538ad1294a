import { randomUUID } from "node:crypto";
import { setTimeout as sleep, setImmediate as turn } from "node:timers/promises";
import { expect, test, vi } from "vitest";
import { Cluster } from "../../browser/support/cluster";
import { sharedCluster } from "../../browser/support/shared-cluster";
import { type Editor, Machine } from "../support/machine";

const { dir, tokens } = sharedCluster();
const { url } = new Cluster(dir).node(0);

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 30_000, interval: 5 });
const saved = ({ story }: Editor) =>
  until(() => expect([story.unsaved, story.live]).toEqual([0, true]));

async function typeAndStore(editor: Editor): Promise<void> {
  editor.type(".", 0);
  while (editor.story.unstored > 0) await turn();
}

test("a compaction keeps a chunk that is in the log, and is still waiting to be applied", async () => {
  const id = randomUUID();
  const machine = new Machine(tokens.ana, url);
  const tab = await machine.tab();
  const ana = await tab.open(id);
  const ben = await (await new Machine(tokens.ben, url).tab()).open(id);
  ana.type("Verdict: ");
  await saved(ana);
  await until(() => expect(ben.shown).toBe(ana.shown));
  tab.line.cut();
  const header = async () => (await tab.storage.read(id, Number.MAX_SAFE_INTEGER)).header;
  // Each key is an entry of the log, which is compacted at 2,000.
  while (((await header())?.next ?? 0) < 1_995) await typeAndStore(ana);
  ben.type("guilty");
  await saved(ben);

  // She is composing with an input method when the line returns, so Ben's word waits.
  const endComposition = ana.story.guard({ isActive: () => true, wouldDisturb: () => true });
  tab.line.mend();
  await until(() => expect(ana.story.progress).toBeDefined());
  for (let key = 0; key < 10; key++) await typeAndStore(ana);
  // Long enough for a compaction to end, if one has begun.
  await sleep(500);
  endComposition();
  await until(() => expect(ana.shown).toContain("guilty"));
  ana.type(" on all counts");
  await saved(ana);
  await until(async () => expect((await header())?.compactedBelow).toBeGreaterThan(0));
  await tab.laptop.stop();

  const { story } = await (await machine.offlineTab()).open(id);
  expect(story.text().replaceAll(".", "")).toBe("Verdict: guilty on all counts");
});
