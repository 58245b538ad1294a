import { expect, onTestFinished, test, vi } from "vitest";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { RequestTag } from "../../src/laptop/protocol/request";
import { Author, ByteWriter, decodeRows, type Edit, encodeBatch } from "../../src/text";
import { insertEdit } from "../../src/text/edit/edit";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const { MORE, OFFER_STANDALONE, OPEN, WATCH } = RequestTag;
const { REJECTED, HOMES, LIVE, EDITS, REFUSED, SAVED, BUSY } = ReplyTag;
const { PONG, ELSEWHERE, NEARER, SUSPECTED, UPLOADED } = ReplyTag;

/** A tab that reads from a1, of a story whose homes are a1, c1 and b1 in that order. */
async function tabWithStandby() {
  const fixture = new LaptopFixture();
  const tab = await fixture.tab(new Machine(undefined, "a1"));
  const { story } = await tab.open("budget");
  const current = fixture.last;
  current.welcome();
  const homes = new ByteWriter().writeByte(HOMES).writeByte(1).writeByte(3);
  current.say(...homes.writeString("a1").writeString("c1").writeString("b1").toBytes());
  current.say(LIVE, 1, 0);
  for (let beats = 0; beats < 4; beats++) {
    current.answerPing();
    fixture.passWithHealthyOthers(400);
  }
  current.answerPing();
  return { fixture, laptop: tab.laptop, story, current, standby: fixture.last };
}

test("a tab watches its story on the first home in another rack", async () => {
  const { fixture, standby } = await tabWithStandby();

  expect([fixture.dialled, standby.count(WATCH)]).toEqual([["a1", "c1"], 1]);
});

const BEN = Author.of("ben", "0000000000000001");
const FIRST = insertEdit(BEN, 0, undefined, undefined, "right", "Not");
const SECOND = insertEdit(BEN, 3, undefined, { author: BEN, number: 2 }, "right", " guilty");

const edits = (...some: Edit[]) =>
  new ByteWriter().writeByte(EDITS).writeByte(1).writeBytes(encodeBatch(some)).toBytes();

test("a reader takes each edit from whichever node sends it first", async () => {
  const { fixture, laptop, story, current, standby } = await tabWithStandby();

  standby.say(SUSPECTED, 1);
  standby.say(...edits(FIRST));
  fixture.pass(300);
  expect(story.text()).toBe("Not");
  current.say(...edits(FIRST, SECOND));
  standby.say(...edits(SECOND));
  current.answerPing();
  fixture.passWithHealthyOthers(1_500);

  expect([story.text(), laptop.node]).toEqual(["Not guilty", "a1"]);
});

test("a reader soon moves if the stand-in builds on edits that never came", async () => {
  const { fixture, laptop, story, standby } = await tabWithStandby();

  standby.say(SUSPECTED, 1);
  standby.say(...edits(SECOND));
  fixture.passWithHealthyOthers(245);

  expect([story.text(), laptop.node]).toEqual(["", "c1"]);
});

test("so does a clone if the stand-in builds on ids that it has used itself", async () => {
  const { fixture, laptop, story, standby } = await tabWithStandby();
  story.insert(0, "Now");
  fixture.pass(20);
  const offer = standby.heard.findLast(([tag]) => tag === OFFER_STANDALONE) as Uint8Array;
  const { author } = decodeRows(offer.slice(3), 1_000).edits().at(-1) as Edit;

  standby.say(SUSPECTED, 1);
  standby.say(
    ...edits(insertEdit(author, 3, undefined, { author, number: 2 }, "right", " guilty")),
  );
  fixture.passWithHealthyOthers(245);

  expect([story.text(), laptop.node]).toEqual(["Now", "c1"]);
});

test("but not if its node only waits for a processor again and again", async () => {
  const { fixture, laptop, current, standby } = await tabWithStandby();

  for (let stalls = 0; stalls < 10; stalls++) {
    standby.say(SUSPECTED, 1);
    standby.say(...edits(SECOND));
    fixture.passWithHealthyOthers(200);
    current.answerPing();
  }

  expect(laptop.node).toBe("a1");
});

test("a reader who expects an edit in vain insists after two timeouts", async () => {
  const { fixture, standby } = await tabWithStandby();

  standby.say(SUSPECTED, 1);
  fixture.pass(79);
  expect(standby.count(MORE)).toBe(0);
  fixture.pass(500);

  expect(standby.count(MORE)).toBe(1);
});

test("a tab on a busy node still replaces its standby", async () => {
  const { fixture, current, standby } = await tabWithStandby();

  current.say(BUSY, 1);
  standby.hangUp();
  for (let beats = 0; beats < 16; beats++) {
    fixture.pass(400);
    current.answerPing();
  }

  expect(fixture.dialled[2]).toBe("b1");
});

test("a late key is saved by the standby, and so are the next without delay", async () => {
  const { fixture, laptop, story, standby } = await tabWithStandby();
  story.insert(0, "H");
  fixture.pass(14);
  expect(standby.count(OFFER_STANDALONE)).toBe(0);

  for (let keys = 1; keys <= 4; keys++) {
    fixture.pass(3);
    const offer = standby.heard.findLast(([tag]) => tag === OFFER_STANDALONE) as Uint8Array;
    const { author, end } = decodeRows(offer.slice(3), 1_000).edits().at(-1) as Edit;
    standby.say(SAVED, 1, 1, ...new ByteWriter().writeLong(author.nonce).toBytes(), end);
    expect(story.isAcknowledged).toBe(true);
    story.insert(keys, "m");
  }
  expect(laptop.node).toBe("a1");
});

test("an acknowledgement on a closed subscription is not believed", async () => {
  const { fixture, story, current, standby } = await tabWithStandby();
  story.insert(0, "Hello");
  fixture.pass(20);
  const offer = standby.heard.findLast(([tag]) => tag === OFFER_STANDALONE) as Uint8Array;
  const { author, end } = decodeRows(offer.slice(3), 1_000).edits().at(-1) as Edit;
  const acks = [1, ...new ByteWriter().writeLong(author.nonce).toBytes(), end];
  current.say(ReplyTag.REOPEN, 1);

  current.say(SAVED, 1, ...acks);
  expect(story.isAcknowledged).toBe(false);

  current.say(LIVE, 2, 0);
  fixture.pass(1);
  current.say(SAVED, 2, ...acks);
  expect(story.isAcknowledged).toBe(true);
});

test("a tab insists if a timeout passes with no answer from either", async () => {
  const { fixture, story, standby } = await tabWithStandby();

  story.insert(0, "H");
  fixture.pass(54);
  expect(standby.count(MORE)).toBe(0);
  fixture.pass(500);

  expect([standby.count(OFFER_STANDALONE), standby.count(MORE)]).toEqual([1, 1]);
});

test("a node that refuses an edit for now is not left", async () => {
  const { fixture, laptop, story, current, standby } = await tabWithStandby();

  story.insert(0, "R");
  fixture.pass(1);
  current.say(REFUSED, 1, 1, 0);
  fixture.passWithHealthyOthers(1_000);

  expect([laptop.node, standby.count(OFFER_STANDALONE)]).toEqual(["a1", 0]);
});

test("a suspected node that answers no ping is left within two and a half seconds", async () => {
  const { fixture, laptop, standby } = await tabWithStandby();

  standby.say(SUSPECTED, 1);
  fixture.passWithHealthyOthers(1_200);
  expect(laptop.node).toBe("a1");
  fixture.passWithHealthyOthers(1_300);

  expect(laptop.node).toBe("c1");
});

test.each([
  { who: "the tab stands still", isTabsFault: true, reason: undefined },
  { who: "a busy node is slow", isTabsFault: false, reason: "the desk is busy" },
])("a key that waits because $who is explained by $reason", async ({ isTabsFault, reason }) => {
  const { fixture, story, current } = await tabWithStandby();
  current.say(BUSY, 1);
  story.insert(0, "R");
  fixture.pass(10);

  for (let turns = 0; turns < 2; turns++) {
    if (isTabsFault) fixture.freeze(400);
    else fixture.pass(400);
    fixture.pass(1);
  }

  expect(story.refusal?.reason).toBe(reason);
});

test("a busy node that does not hear is left within four seconds", async () => {
  const { fixture, laptop, story, current } = await tabWithStandby();

  current.say(BUSY, 100);
  story.insert(0, "R");
  for (let beats = 0; beats < 10; beats++) {
    fixture.passWithHealthyOthers(400);
    current.say(PONG, 0);
  }

  expect(laptop.node).toBe("c1");
});

test.each([
  { says: "only that it is busy is kept", turnsAway: false, node: "a1" },
  { says: "that it is busy, refuses and points elsewhere is left", turnsAway: true, node: "c1" },
])("a node that says $says", async ({ turnsAway, node }) => {
  const { fixture, laptop, story, current } = await tabWithStandby();

  current.say(BUSY, 100);
  story.insert(0, "R");
  for (let beats = 0; beats < 5; beats++) {
    fixture.passWithHealthyOthers(400);
    current.answerPing();
    if (turnsAway && !current.isClosed) current.say(REFUSED, 1, 1, 0);
    if (!current.isClosed) current.say(ELSEWHERE, 1);
  }

  expect(laptop.node).toBe(node);
});

test("a tab does not dial because the node that has just taken over is slow to open", async () => {
  const { fixture, current } = await tabWithStandby();

  current.hangUp();
  fixture.pass(999);

  expect(fixture.dialled).toHaveLength(2);
});

test("sent to its standby's rack, a tab keeps the node that it left as the standby", async () => {
  const { fixture, laptop, current, standby } = await tabWithStandby();

  current.members("a1", "c1", "c2");
  current.say(NEARER, 1, ...new ByteWriter().writeString("c2").toBytes());
  fixture.last.welcome(["a1", "c1", "c2"]);

  expect([laptop.node, current.isClosed, standby.isClosed]).toEqual(["c2", false, true]);
});

test("a tab moves to a nearer node only once its upload is saved", async () => {
  const { fixture, laptop, story, current } = await tabWithStandby();
  current.members("a1", "c1", "c2");
  story.insert(0, "x".repeat(1_000_000));
  fixture.pass(2);
  const { nonce } = [...story.counts().keys()][0] as Author;
  const upTo = (count: number) => new ByteWriter().writeLong(nonce).writeVarint(count).toBytes();
  current.say(UPLOADED, 1, ...upTo(900_000), 0);

  current.say(NEARER, 1, ...new ByteWriter().writeString("c2").toBytes());
  expect(fixture.dialled).not.toContain("c2");
  fixture.pass(20);
  current.say(SAVED, 1, 1, ...upTo(1_000_000));
  fixture.last.welcome(["a1", "c1", "c2"]);

  expect([laptop.node, story.isAcknowledged]).toEqual(["c2", true]);
});

test("a standby that answers no ping is replaced by one in the third rack", async () => {
  const { fixture, current } = await tabWithStandby();

  // A ping within 12.4 s, 2.75 s for its answer, and 1 s for the tab's turn.
  for (let beats = 0; beats < 41; beats++) {
    fixture.pass(400);
    current.answerPing();
  }

  expect(fixture.dialled[2]).toBe("b1");
});

test.each([0, 0.5, 0.99])(
  "a silent node is left within five seconds, though its standby fell silent first, whatever the tab's turn (%d)",
  async (turn) => {
    const random = vi.spyOn(Math, "random").mockReturnValue(turn);
    onTestFinished(() => random.mockRestore());
    for (let beatsEarlier = 0; beatsEarlier <= 50; beatsEarlier++) {
      const { fixture, laptop, current } = await tabWithStandby();
      for (let beats = 0; beats < beatsEarlier; beats++) {
        fixture.passWithHealthyOthers(400, "b");
        current.answerPing();
      }

      fixture.passWithHealthyOthers(5_000, "b");

      expect(laptop.node, `${beatsEarlier} beats earlier`).toMatch(/^b/);
    }
  },
);

test("when its node dies, the standby takes over without a dial", async () => {
  const { fixture, laptop, current, standby } = await tabWithStandby();

  current.hangUp();
  expect(standby.count(MORE)).toBe(1);
  fixture.pass(1_001);

  expect([laptop.node, fixture.dialled.length]).toEqual(["c1", 2]);
});

test("a silent node is left for a standby that takes half a second to answer", async () => {
  const { fixture, laptop, standby } = await tabWithStandby();

  fixture.pass(2_400);
  for (let answers = 0; answers < 5; answers++) {
    fixture.pass(500);
    standby.answerPing();
  }

  expect(laptop.node).toBe("c1");
});

test("a restored cluster, which may have lost the access list, gets no key before an Open", async () => {
  const { fixture, story, current, standby } = await tabWithStandby();
  standby.hangUp();
  story.insert(0, "Secret");
  while (fixture.last === standby) fixture.pass(1);
  const restored = fixture.last;

  restored.welcome(undefined, "0000000000000002");
  fixture.pass(100);

  expect([restored.count(OPEN), restored.count(WATCH), current.isClosed]).toEqual([1, 0, true]);
});

test("a standby with a wrong clock does not sign the user out", async () => {
  const { laptop, standby } = await tabWithStandby();

  standby.say(REJECTED, 0, ...new ByteWriter().writeString("the token has expired").toBytes());

  expect([laptop.node, laptop.rejection, standby.isClosed]).toEqual(["a1", undefined, true]);
});

test("a node that sits on a paste too large to offer twice is left within a second", async () => {
  const { fixture, laptop, story, current } = await tabWithStandby();

  story.insert(0, "x".repeat(100_000));
  for (let beats = 0; beats < 10; beats++) {
    fixture.passWithHealthyOthers(100);
    current.answerPing();
  }

  expect(laptop.node).toBe("c1");
});

test("a tab that has stood still neither dials nor offers twice before it has read its answers", async () => {
  const { fixture, story, standby } = await tabWithStandby();

  story.insert(0, "R");
  fixture.pass(1);
  fixture.freeze(4_000);
  fixture.pass(10);

  expect([fixture.dialled.length, standby.count(OFFER_STANDALONE)]).toEqual([2, 0]);
});
