import { expect, test } from "vitest";
import { UploadTurns } from "../../src/laptop/connection/upload-turns";
import { Author, ByteWriter, encodeBatch, packBatch, Replica } from "../../src/text";
import { knownBug } from "../known-bug";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const [LIVE, EDITS] = [6, 7];
const REPORTER = Author.of("ben", "1".repeat(16));
const TYPIST = Author.of("cy", "2".repeat(16));

async function liveStory() {
  const fixture = new LaptopFixture();
  const { story } = await (await fixture.tab(new Machine(undefined, "a1"))).open("budget");
  const node = fixture.last;
  node.welcome();
  node.say(LIVE, 1, 0);
  fixture.pass(10);
  const stream = (batch: Uint8Array) =>
    node.laptop.onMessage(
      new ByteWriter().writeByte(EDITS).writeByte(1).writeBytes(batch).toBytes(),
    );
  return { fixture, story, stream };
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
knownBug(
  "a crowd's backlogs reach the editor in few enough steps to show within five seconds",
  /updates of the editor/,
  async () => {
    const { fixture, story, stream } = await liveStory();
    let updates = 0;
    story.onChange(() => updates++);
    const reporters = new Replica();

    for (let page = 0; page < 200; page++)
      stream(packBatch(Array.from({ length: 1_000 }, () => reporters.insert(REPORTER, 0, "x", 0))));
    fixture.pass(5_000);

    expect(story.length).toBe(200_000);
    expect(updates, "updates of the editor").toBeLessThanOrEqual(30);
  },
  120_000,
);

test("a ninth large paste waits until one of eight ends, unless its story has closed", () => {
  const turns = new UploadTurns();
  const woken: number[] = [];
  const stories = Array.from({ length: 10 }, (_, index) => () => void woken.push(index));

  expect(stories.filter((story) => turns.tryTake(story))).toHaveLength(8);
  for (const index of [8, 0]) turns.leave(stories[index] as () => void);

  expect(woken).toEqual([9]);
});
