import { expect, test, vi } from "vitest";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { Author, ByteWriter, encodeBatch } from "../../src/text";
import { insertEdit } from "../../src/text/edit/edit";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

/** What a healthy node in the fixture takes to welcome a tab and to answer its ping. */
const HANDSHAKE_MILLIS = 4;

test("a tab finds a node that joined while it was connected, and so does the next tab", async () => {
  const machine = new Machine(undefined, "a1");
  const fixture = new LaptopFixture();
  const tab = await fixture.tab(machine);
  fixture.last.welcome();
  fixture.last.members("b3");

  fixture.last.hangUp();
  fixture.pass(2_000);

  expect(fixture.dialled).toContain("b3");
  await expect.poll(() => tab.storage.members()).toMatchObject([{ url: "b3" }]);
  const later = new LaptopFixture();
  // This read ends after the tab's own.
  await (await later.tab(machine)).storage.members();
  later.pass(5_000);
  expect(later.dialled).toContain("b3");
});

test.each([
  { node: "does not hear its Open is left", hears: false, heartbeats: 4, isLeft: true },
  {
    node: "hears is given three seconds to catch it up",
    hears: true,
    heartbeats: 7,
    isLeft: false,
  },
])("after a Reopen, a watcher's node that $node", async ({ hears, heartbeats, isLeft }) => {
  const [pong, live, reopen] = [3, 6, 10];
  const fixture = new LaptopFixture();
  await (await fixture.tab(new Machine(undefined, "a1"))).open("budget");
  const first = fixture.last;
  first.welcome();
  first.say(pong, 1);
  first.say(live, 1, 0);
  fixture.passWithHealthyOthers(800);

  first.say(reopen, 1);
  for (let beats = 0; beats < heartbeats; beats++) {
    if (hears) first.answerPing();
    else first.say(pong, 0);
    fixture.passWithHealthyOthers(beats < heartbeats - 1 ? 400 : HANDSHAKE_MILLIS);
  }

  expect(first.isClosed).toBe(isLeft);
});

test("a tab whose node answers in good time dials only a standby, up to its first save and after", async () => {
  const [pong, live, saved] = [3, 6, 8];
  const fixture = new LaptopFixture();
  const { story } = await (await fixture.tab(new Machine(undefined, "a1"))).open("budget");
  const node = fixture.last;
  fixture.pass(100);
  node.welcome();
  node.say(pong, 1);
  node.say(live, 1, 0);

  story.insert(0, "R");
  fixture.pass(100);
  const nonce = story.stretches(0, 1)[0]?.typed.author.nonce as string;
  node.say(saved, 1, 1, ...new ByteWriter().writeLong(nonce).toBytes(), 1);
  node.answerPing();
  fixture.passWithHealthyOthers(1_000);

  expect([fixture.dialled.length, node.isClosed, story.isAcknowledged]).toEqual([2, false, true]);
});

test.each([
  { answer: "one stray heartbeat is left", pongId: 0, isLeft: true },
  { answer: "the answer to its ping is kept", pongId: 2, isLeft: false },
])("after a cut, a busy node that sends $answer", async ({ pongId, isLeft }) => {
  const [pong, live] = [3, 6];
  const fixture = new LaptopFixture();
  await (await fixture.tab(new Machine(undefined, "a1"))).open("budget");
  const first = fixture.last;
  first.welcome();
  fixture.pass(1_100);
  first.say(pong, 1);
  first.say(live, 1, 0);

  fixture.passWithHealthyOthers(3_000);
  first.say(pong, pongId);
  fixture.passWithHealthyOthers(2_200);

  expect(first.isClosed).toBe(isLeft);
});

test("a restored home that is busy, refuses a key and points elsewhere is left at once", async () => {
  const [offer, live, refused, elsewhere] = [6, 6, 9, 11];
  const busyForASecond = [ReplyTag.BUSY, 0xe8, 0x07];
  const fixture = new LaptopFixture();
  const tab = await fixture.tab(new Machine(undefined, "a1"));
  const { story } = await tab.open("budget");
  const home = fixture.last;
  home.welcome();
  home.say(live, 1, 0);
  home.say(...busyForASecond);
  for (let beats = 0; beats < 10; beats++) {
    home.answerPing();
    fixture.pass(400);
  }
  story.insert(0, "R");
  fixture.pass(1);

  home.say(refused, 1, 1, 0);
  home.say(elsewhere, 1);
  fixture.passWithHealthyOthers(20);

  expect(tab.laptop.node).not.toBe("a1");
  expect(fixture.openCalls.find(({ node }) => node === tab.laptop.node)?.count(offer)).toBe(1);
});

test.each([
  ["the desk is short of memory, and this story is waiting for its turn", true],
  ["this node has no room in its memory for the story", false],
])("a tab that is told each second that %s stays: %s", async (reason, stays) => {
  const [live, refused, reopen] = [6, 9, 10];
  const words = new TextEncoder().encode(reason);
  const fixture = new LaptopFixture();
  const tab = await fixture.tab(new Machine(undefined, "a1"));
  const { story } = await tab.open("budget");
  const home = fixture.last;
  home.welcome();
  home.say(live, 1, 0);
  home.say(reopen, 1);
  story.insert(0, "R");

  let seconds = 0;
  for (; seconds < 15 && tab.laptop.node === "a1"; seconds++) {
    home.answerPing();
    home.say(refused, 2, 1, words.length, ...words);
    fixture.passWithHealthyOthers(1_000);
  }

  expect(seconds === 15).toBe(stays);
});

test("when a cut heals, only the first of a tab's dials goes on to a handshake", async () => {
  const fixture = new LaptopFixture();
  await fixture.tab(new Machine(undefined, "a1"));
  fixture.last.welcome();
  fixture.pass(8_000);
  expect(fixture.openCalls.length).toBeGreaterThan(2);

  const answered = fixture.last;
  answered.laptop.onPickedUp?.();
  fixture.pass(999);
  expect(fixture.openCalls).toEqual([answered]);

  fixture.pass(2);
  expect(fixture.openCalls).toHaveLength(2);
});

test("a hanging dial for a standby does not delay the next once the tab's node hangs up", async () => {
  const fixture = new LaptopFixture();
  await fixture.tab(new Machine(undefined, "a1"));
  const first = fixture.last;
  first.welcome();
  while (fixture.dialled.length < 3) {
    fixture.pass(100);
    first.answerPing();
  }

  first.hangUp();
  fixture.pass(1_001);

  expect(fixture.dialled.length).toBeGreaterThan(3);
});

test("a tab that a full node rejects says why, and tries another", async () => {
  const fixture = new LaptopFixture();
  const { laptop } = await fixture.tab(new Machine(undefined, "a1"));

  const rejected = new ByteWriter().writeByte(2).writeByte(1).writeString("too many connections");
  fixture.last.laptop.onMessage(rejected.toBytes());
  expect([laptop.deferral, laptop.rejection]).toEqual(["too many connections", undefined]);

  fixture.pass(100);
  fixture.last.welcome();
  expect(laptop.deferral).toBeUndefined();
});

test("no number of authors makes an Open too large to send", async () => {
  const [open, chunk, reopen, maxRequestBytes] = [3, 5, 10, 1 << 20];
  const fixture = new LaptopFixture();
  const editor = await (await fixture.tab(new Machine(undefined, "a1"))).open("budget");
  const node = fixture.last;
  node.welcome();
  const edits = Array.from({ length: 10_000 }, (_, nonce) => {
    const author = Author.of("m".repeat(128), String(nonce).padStart(16, "0"));
    return insertEdit(author, 0, undefined, undefined, "right", "x");
  });
  const head = new ByteWriter().writeByte(chunk).writeByte(1).writeByte(0).writeByte(0);
  node.laptop.onMessage(head.writeBytes(encodeBatch(edits)).toBytes());
  await vi.waitFor(
    () => {
      fixture.pass(10);
      expect(editor.story.length).toBe(edits.length);
    },
    { timeout: 20_000, interval: 1 },
  );

  node.say(reopen, 1);

  const again = node.heard.filter(([kind]) => kind === open)[1];
  expect(again?.length).toBeLessThan(maxRequestBytes);
});
