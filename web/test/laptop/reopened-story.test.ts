import { expect, test, vi } from "vitest";
import { MemoryStorage } from "../../src/client/memory-storage";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { ByteReader, ByteWriter, type Edit, encodeBatch, readVersion } from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const OPEN = 3;

/** A robot whose storage forgets a saved story has written 5,000 characters, closed the story and fetched it again. */
async function reopened() {
  const [fixture, storage] = [new LaptopFixture(), new MemoryStorage()];
  const { laptop } = await fixture.tab(new Machine(undefined, "a1"), { storage });
  const first = await laptop.open("results");
  const node = fixture.last;
  node.welcome(["a1"]);
  node.say(ReplyTag.LIVE, 1, 0);
  first.insert(0, "x".repeat(5_000));
  fixture.pass(2);
  const edits = first.replica.history.lacking(() => 0, Infinity);
  const [{ author }] = edits as [Edit];
  const saved = new ByteWriter().writeByte(ReplyTag.SAVED).writeVarint(1).writeVarint(1);
  node.say(...saved.writeLong(author.nonce).writeVarint(5_000).toBytes());
  await first.store();
  let story = first;
  // The second time, it has written nothing since the last close.
  for (const id of [2, 3]) {
    await story.store();
    story.close();
    await vi.waitFor(async () => expect(await storage.headers("all")).toEqual([]));
    story = await laptop.open("results");
    const chunk = new ByteWriter().writeByte(ReplyTag.CHUNK).writeVarint(id).writeVarint(0);
    node.laptop.onMessage(chunk.writeByte(0).writeBytes(encodeBatch(edits)).toBytes());
    node.say(ReplyTag.LIVE, id, 0);
    fixture.pass(2);
  }
  return { fixture, node, story, author };
}

test("a story that is opened again counts and sends only its new edits, under the same author", async () => {
  const { fixture, node, story, author } = await reopened();
  const sent = node.heard.length;

  story.insert(5_000, "!");
  fixture.pass(2);

  expect([story.unsaved, story.count(author), story.firstUnsaved(author)]).toEqual([
    1, 5_001, 5_000,
  ]);
  expect(Math.max(...node.heard.slice(sent).map(({ length }) => length))).toBeLessThan(50);
});

test("if those are refused for now, it tells the node of the saved steps that they follow", async () => {
  const { fixture, node, story, author } = await reopened();
  story.insert(5_000, "!");
  fixture.pass(2);

  for (const id of [3, 4]) node.say(ReplyTag.REFUSED, id, 1, 0);

  const opens = node.heard.filter(([tag]) => tag === OPEN);
  const last = new ByteReader((opens.at(-1) as Uint8Array).subarray(2));
  expect([opens.length, last.readString(), readVersion(last).get(author)]).toEqual([
    4,
    "results",
    5_000,
  ]);
});
