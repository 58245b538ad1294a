import { expect, test } from "vitest";
import { UploadTurns } from "../../src/laptop/connection/upload-turns";
import { mergeInThisThread, mergeInWorker, type StartMerger } from "../../src/laptop/merger";
import { readReceipts } from "../../src/laptop/protocol/receipt";
import type { Notices } from "../../src/page/notices";
import { reportLargeDeletes } from "../../src/page/review/large-deletes";
import {
  Author,
  ByteReader,
  ByteWriter,
  type Change,
  encodeBatch,
  packBatch,
  Replica,
} from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const [LIVE, EDITS] = [6, 7];
const REPORTER = Author.of("ben", "1".repeat(16));
const TYPIST = Author.of("cy", "2".repeat(16));

/** A worker whose script has yet to come. */
class LoadingWorker {
  onmessage = (_: { data: unknown }) => {};
  onerror = () => {};
  messages = 0;
  postMessage = () => void this.messages++;
  terminate = () => {};
}

/** @param merging if "held", each bulk merge ends only when the test says how */
async function liveStory(merging?: "held" | "in workers") {
  const [machine, fixture] = [new Machine(undefined, "a1"), new LaptopFixture()];
  const mergers: { release(): void; fail(): void }[] = [];
  const held: StartMerger = (base, onDone) => {
    const merger = mergeInThisThread(base, onDone);
    const finish = () => mergers.push({ release: merger.finish, fail: () => onDone("failed") });
    return { ...merger, finish };
  };
  const workers: LoadingWorker[] = [];
  const newWorker = () => workers[workers.push(new LoadingWorker()) - 1] as unknown as Worker;
  const startMerger = merging === "held" ? held : mergeInWorker(newWorker, fixture);
  const editor = await (await fixture.tab(machine, merging && { startMerger })).open("budget");
  const { story } = editor;
  const node = fixture.last;
  node.welcome();
  node.say(LIVE, 1, 0);
  fixture.pass(10);
  const stream = (batch: Uint8Array, ...tags: string[]) =>
    node.laptop.onMessage(
      tags
        .reduce(
          (out, tag) => out.writeLong(tag),
          new ByteWriter().writeByte(EDITS).writeByte(1).writeBytes(batch),
        )
        .toBytes(),
    );
  return { machine, fixture, editor, story, stream, mergers, workers };
}

/** Pages of a thousand keys, none of which goes on from the last. */
function backlog(pages: number): Uint8Array[] {
  const reporters = new Replica();
  return Array.from({ length: pages }, () =>
    packBatch(Array.from({ length: 1_000 }, () => reporters.insert(REPORTER, 0, "x", 0))),
  );
}

/** Three pages of a backlog come, and then a key. How long is the text when the key shows? */
async function lengthWhenTheKeyShows(typistHasBacklog: boolean): Promise<number | undefined> {
  const { fixture, story, stream } = await liveStory();
  const lengths: number[] = [];
  story.onChange(() => story.text().includes("k") && lengths.push(story.length));

  const reporters = new Replica();
  for (let page = 0; page < 3; page++)
    stream(packBatch(Array.from({ length: 1_000 }, () => reporters.insert(REPORTER, 0, "x", 0))));
  stream(encodeBatch([(typistHasBacklog ? reporters : new Replica()).insert(TYPIST, 0, "k", 0)]));
  fixture.pass(200);

  expect(story.length).toBe(3_001);
  return lengths[0];
}

test("a colleague's key passes the pages of a backlog", async () => {
  expect(await lengthWhenTheKeyShows(false)).toBeLessThan(1_000);
});

test("one that was typed into the backlog waits for it", async () => {
  expect(await lengthWhenTheKeyShows(true)).toBe(3_001);
});

// Five seconds have 300 frames, so a tenth of fifty backlogs may take 30.
test("a crowd's backlogs reach the editor in few enough steps to show within five seconds", async () => {
  const { fixture, story, stream } = await liveStory();
  let updates = 0;
  story.onChange(() => updates++);

  for (const page of backlog(200)) stream(page);
  fixture.pass(5_000);

  expect(story.length).toBe(200_000);
  expect(updates, "updates of the editor").toBeLessThanOrEqual(30);
});

test("keys that are typed here and elsewhere during a bulk merge show at once, and are kept by it and by storage", async () => {
  const { machine, fixture, editor, story, stream, mergers } = await liveStory("held");
  for (const page of backlog(5)) stream(page);
  fixture.pass(300);

  editor.type("mine");
  stream(encodeBatch([new Replica().insert(TYPIST, 0, "k", 0)]));
  fixture.pass(60);
  expect(editor.shown).toBe("minek");
  mergers[0]?.release();
  fixture.pass(10);

  expect(editor.shown).toBe(`mine${"x".repeat(5_000)}k`);
  expect(await story.store()).toBe(true);
  expect((await (await machine.offlineTab()).open("budget")).shown).toBe(editor.shown);
});

test("the receipt of a bulk merge's last page is stored with the pages", async () => {
  const { machine, fixture, story, stream } = await liveStory();

  for (const [index, page] of backlog(5).entries()) stream(page, String(index).repeat(16));
  fixture.pass(1_000);
  await story.store();

  const { batches } = await (await machine.offlineTab()).storage.read("budget", 0);
  expect(batches.slice(0, 5)).toEqual(backlog(5));
  const receipts = readReceipts(new ByteReader((batches[5] as Uint8Array).subarray(1)));
  expect(receipts).toMatchObject([{ author: REPORTER, count: 5_000, tag: "4".repeat(16) }]);
});

test("a bulk merge waits for an input method, and is shown once that has ended", async () => {
  const { fixture, editor, story, stream } = await liveStory();
  let isComposing = true;
  story.guard({ isActive: () => isComposing, wouldDisturb: () => true });

  for (const page of backlog(5)) stream(page);
  fixture.pass(1_000);
  expect(editor.shown).toBe("");
  isComposing = false;
  fixture.pass(60);

  expect(editor.shown).toHaveLength(5_000);
});

test.each([
  { place: "far from", guarded: 10, waits: false },
  { place: "beside", guarded: 1_000, waits: true },
])("a bulk merge $place an unfinished word waits: $waits", async ({ guarded, waits }) => {
  const { fixture, editor, story, stream } = await liveStory();
  const reporters = new Replica();
  stream(encodeBatch([reporters.insert(REPORTER, 0, "o".repeat(1_000), 0)]));
  fixture.pass(100);
  let isComposing = true;
  const wouldDisturb = (from: number, to: number) => from <= guarded && guarded <= to;
  story.guard({ isActive: () => isComposing, wouldDisturb });

  for (const at of [1_000, 900, 800, 700, 600])
    stream(packBatch(Array.from({ length: 1_000 }, () => reporters.insert(REPORTER, at, "x", 0))));
  fixture.pass(500);
  expect(editor.shown).toHaveLength(waits ? 1_000 : 6_000);
  editor.type("word", 10);
  isComposing = false;
  fixture.pass(60);

  expect(editor.shown).toBe(reporters.textOf("body").replace(/^.{10}/, "$&word"));
  expect(story.text()).toBe(editor.shown);
});

test("the pages before a damaged one are merged, and the tab then leaves that node", async () => {
  const { fixture, editor, stream } = await liveStory();
  const node = fixture.last;
  const pages = backlog(10);
  pages[6] = (pages[6] as Uint8Array).subarray(0, -3);

  for (const page of pages) stream(page);
  fixture.pass(1_000);

  expect(editor.shown).toHaveLength(6_000);
  expect(node.isClosed).toBe(true);
});

test("if a merge's worker fails, the tab applies its pages itself", async () => {
  const { fixture, editor, stream, mergers } = await liveStory("held");
  for (const page of backlog(5)) stream(page);
  fixture.pass(300);

  mergers[0]?.fail();
  fixture.pass(1_000);

  expect([editor.shown.length, mergers.length]).toEqual([5_000, 1]);
});

test.each(["hangs", "is refused"])(
  "a backlog shows though its worker's script %s, and workers are used again once one starts",
  async (fault) => {
    const { fixture, editor, story, stream, workers } = await liveStory("in workers");
    const pages = backlog(15);
    let updates = 0;
    story.onChange(() => updates++);
    const merge = (millis: number) => {
      for (const page of pages.splice(0, 5)) stream(page);
      fixture.pass(millis);
    };

    merge(100);
    expect(story.isBehind).toBe(true);
    if (fault === "is refused") workers[0]?.onerror();
    fixture.pass(1_500);
    expect([editor.shown.length, updates, story.isBehind]).toEqual([5_000, 1, false]);
    merge(300);
    expect([editor.shown.length, workers.length]).toEqual([10_000, 2]);

    workers[1]?.onmessage({ data: "started" });
    merge(300);
    expect(workers[2]?.messages).toBeGreaterThan(0);
  },
);

test("a worker that has started may take its time", async () => {
  const { fixture, editor, story, stream, workers } = await liveStory("in workers");
  for (const page of backlog(5)) stream(page);
  fixture.pass(100);

  workers[0]?.onmessage({ data: "started" });
  fixture.pass(1_500);

  expect([editor.shown, workers.length, story.isBehind]).toEqual(["", 1, true]);
});

test("a story is behind while an input method keeps a colleague's key waiting", async () => {
  const { fixture, story, stream } = await liveStory();
  let isComposing = true;
  story.guard({ isActive: () => isComposing, wouldDisturb: () => true });

  stream(encodeBatch([new Replica().insert(TYPIST, 0, "k", 0)]));
  expect(story.isBehind).toBe(false);
  fixture.pass(600);
  expect(story.isBehind).toBe(true);
  isComposing = false;
  fixture.pass(60);

  expect([story.text(), story.isBehind]).toEqual(["k", false]);
});

test("a bulk merge that has a clone's steps under this tab's unsaved ids is dropped, and both writers' words are kept", async () => {
  const { fixture, editor, story, stream } = await liveStory();
  editor.type("mine");
  const [author] = story.replica.history.authorsOf("ana") as [Author];
  const clones = new Replica();
  const fork = packBatch([clones.insert(author, 0, "the clone's longer words", 0)]);

  for (const page of [...backlog(5), fork]) stream(page);
  fixture.pass(1_000);

  expect(editor.shown).toBe("mine");
  await expect.poll(() => story.rebaseCount).toBe(1);
  expect([editor.shown, story.count(author)]).toEqual(["mine", 0]);
});

test("no joined change of a bulk merge touches what this tab has typed, deleted or formatted", async () => {
  const { fixture, editor, story, stream } = await liveStory();
  const reporters = new Replica();
  stream(encodeBatch([reporters.insert(REPORTER, 0, "o".repeat(6_000), 0)]));
  fixture.pass(100);
  editor.delete(4_000, 4_001);
  editor.type("mine", 2_000);
  story.format({ from: 1_000, to: 1_002, style: "link", value: "https://wire.example/" });
  story.joinChangesOutside(() => []);
  const changes: Change[] = [];
  story.onChange((all) => changes.push(...all));

  for (const page of [5, 4, 3, 2, 1, 0]) {
    const places = Array.from({ length: 1_000 }, (_, index) => 1_000 * page + 999 - index);
    stream(packBatch(places.map((at) => reporters.insert(REPORTER, at, "x", 0))));
  }
  fixture.pass(1_000);

  expect(editor.shown).toBe(story.text());
  expect(changes.length).toBeLessThan(15);
  expect(changes.filter(({ at }) => 2_000 <= at && at <= 2_004)).toMatchObject(
    Array(3).fill({ deleted: 0 }),
  );
  expect(changes.filter(({ inserted }) => inserted.includes("m"))).toEqual([]);
  expect(changes.filter(({ inserted }) => inserted.includes("xx"))).toMatchObject([{ deleted: 0 }]);
});

test("a bulk merge's wipe is put down to whoever took the words that were shown, and its joined changes to nobody", async () => {
  const { fixture, story, stream } = await liveStory();
  const [titles, reporters] = [[] as string[], new Replica()];
  const notices = { set: (_: string, { title }: { title: string }) => titles.push(title) };
  reportLargeDeletes("ana", story, notices as unknown as Notices, () => {});
  story.joinChangesOutside(() => []);
  stream(encodeBatch([reporters.insert(REPORTER, 0, "o".repeat(5_000), 0)]));
  fixture.pass(100);
  const scattered = (start: number) =>
    packBatch(
      Array.from({ length: 5_000 }, (_, at) => reporters.insert(REPORTER, start + 2 * at, "x", 0)),
    );

  stream(scattered(0));
  fixture.pass(1_000);
  expect([story.length, titles]).toEqual([10_000, []]);
  stream(scattered(1));
  const draft = reporters.insert(REPORTER, 0, "d".repeat(20_000), 0);
  stream(packBatch([draft, ...reporters.delete(REPORTER, 0, 20_000, 0)]));
  for (let cut = 0; cut < 12; cut++) stream(packBatch(reporters.delete(TYPIST, 0, 1_000, 0)));
  fixture.pass(1_000);

  expect([story.length, titles]).toEqual([3_000, ["cy deleted most of the story:"]]);
});

test("a ninth large paste waits until one of eight ends, unless its story has closed", () => {
  const turns = new UploadTurns();
  const woken: number[] = [];
  const stories = Array.from({ length: 10 }, (_, index) => () => void woken.push(index));

  expect(stories.filter((story) => turns.tryTake(story))).toHaveLength(8);
  for (const index of [8, 0]) turns.leave(stories[index] as () => void);

  expect(woken).toEqual([9]);
});
