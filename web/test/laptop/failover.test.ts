import { expect, test, vi } from "vitest";
import { Author, ByteWriter, encodeBatch } from "../../src/text";
import { insertEdit } from "../../src/text/edit";
import { Machine } from "./support/machine";
import { Stage } from "./support/stage";

test("a tab finds a node that joined while it was connected, and so does the next tab", async () => {
  const machine = new Machine(undefined, "a1");
  const stage = new Stage();
  const tab = await stage.tab(machine);
  stage.last.welcome();
  stage.last.members("b3");

  stage.last.hangUp();
  stage.pass(2_000);

  expect(stage.dialled).toContain("b3");
  await vi.waitFor(async () => expect(await tab.storage.members()).toMatchObject([{ url: "b3" }]));
  const later = new Stage();
  await later.tab(machine);
  await vi.waitFor(() => {
    later.pass(1_000);
    expect(later.dialled).toContain("b3");
  });
});

test.each([
  { node: "does not hear its Open is left", pongId: 0, heartbeats: 4, dials: 2 },
  { node: "hears is given three seconds to catch it up", pongId: 2, heartbeats: 7, dials: 1 },
])("after a Reopen, a watcher's node that $node", async ({ pongId, heartbeats, dials }) => {
  const [pong, live, reopen] = [3, 6, 10];
  const stage = new Stage();
  await (await stage.tab(new Machine(undefined, "a1"))).open("budget");
  const first = stage.last;
  first.welcome();
  first.say(pong, 1);
  first.say(live, 1, 0);
  stage.pass(800);

  first.say(reopen, 1);
  for (let beats = 0; beats < heartbeats; beats++) {
    first.say(pong, pongId);
    stage.pass(beats < heartbeats - 1 ? 400 : 1);
  }

  expect(stage.dialled).toHaveLength(dials);
});

test("a tab whose node answers in good time dials no other, up to its first save and after", async () => {
  const [pong, live, saved] = [3, 6, 8];
  const stage = new Stage();
  const { story } = await (await stage.tab(new Machine(undefined, "a1"))).open("budget");
  const node = stage.last;
  stage.pass(100);
  node.welcome();
  node.say(pong, 1);
  node.say(live, 1, 0);

  story.insert(0, "R");
  stage.pass(100);
  const nonce = story.stretches(0, 1)[0]?.typed.author.nonce as string;
  node.say(saved, 1, 1, ...new ByteWriter().writeLong(nonce).toBytes(), 1);
  stage.pass(1_000);

  expect([stage.dialled, story.isAcknowledged]).toEqual([["a1"], true]);
});

test.each([
  { answer: "one stray heartbeat is left", pongId: 0, dials: 2 },
  { answer: "the answer to its ping is kept", pongId: 2, dials: 1 },
])("after a cut, a busy node that sends $answer", async ({ pongId, dials }) => {
  const [pong, live] = [3, 6];
  const stage = new Stage();
  await (await stage.tab(new Machine(undefined, "a1"))).open("budget");
  const first = stage.last;
  first.welcome();
  stage.pass(1_100);
  first.say(pong, 1);
  first.say(live, 1, 0);

  stage.pass(3_000);
  first.say(pong, pongId);
  stage.pass(1_000);

  expect(stage.dialled).toHaveLength(dials);
});

test("when a cut heals, only the first of a tab's dials goes on to a handshake", async () => {
  const stage = new Stage();
  await stage.tab(new Machine(undefined, "a1"));
  stage.last.welcome();
  stage.pass(8_000);
  expect(stage.openCalls.length).toBeGreaterThan(2);

  const answered = stage.last;
  answered.laptop.onPickedUp?.();
  stage.pass(999);
  expect(stage.openCalls).toEqual([answered]);

  stage.pass(2);
  expect(stage.openCalls).toHaveLength(2);
});

test("a tab that a node has no seat for says why, and tries another", async () => {
  const stage = new Stage();
  const { laptop } = await stage.tab(new Machine(undefined, "a1"));

  const rejected = new ByteWriter().writeByte(2).writeByte(1).writeString("too many connections");
  stage.last.laptop.onMessage(rejected.toBytes());
  expect([laptop.deferral, laptop.rejection]).toEqual(["too many connections", undefined]);

  stage.pass(100);
  stage.last.welcome();
  expect(laptop.deferral).toBeUndefined();
});

test("no number of authors makes an Open too large to send", async () => {
  const [open, chunk, reopen, maxRequestBytes] = [3, 5, 10, 1 << 20];
  const stage = new Stage();
  const editor = await (await stage.tab(new Machine(undefined, "a1"))).open("budget");
  const node = stage.last;
  node.welcome();
  const edits = Array.from({ length: 10_000 }, (_, nonce) => {
    const author = Author.of("m".repeat(128), String(nonce).padStart(16, "0"));
    return insertEdit(author, 0, undefined, undefined, "right", "x");
  });
  const head = new ByteWriter().writeByte(chunk).writeByte(1).writeByte(0).writeByte(0);
  node.laptop.onMessage(head.writeBytes(encodeBatch(edits)).toBytes());
  await vi.waitFor(
    () => {
      stage.pass(10);
      expect(editor.story.length).toBe(edits.length);
    },
    { timeout: 20_000, interval: 1 },
  );

  node.say(reopen, 1);

  const again = node.heard.filter(([kind]) => kind === open)[1];
  expect(again?.length).toBeLessThan(maxRequestBytes);
});
