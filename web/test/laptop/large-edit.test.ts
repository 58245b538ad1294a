import { expect, test, vi } from "vitest";
import { firstDifference } from "../../src/laptop/rebase";
import { Author, ByteWriter, Replica } from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";
import { rebaseInPlace } from "./support/rebase";

test("an action may change 300,000 separately typed pieces, and no more", async () => {
  const { story } = await (await new LaptopFixture().tab(new Machine(undefined, "a1"))).open(
    "budget",
  );
  // Each goes before the last, so they are three pieces.
  for (const piece of ["guilty", "not ", "Verdict: "]) story.insert(0, piece);
  const inserts = Array.from({ length: 299_998 }, () => ({ from: 0, to: 0, inserted: 1 }));
  const deleting = (text: string) => [...inserts, { from: 0, to: text.length, inserted: 0 }];

  expect(story.excessOf(deleting("Verdict: not "))).toBeUndefined();
  expect(story.excessOf(deleting("Verdict: not g"))).toContain("300,000");
});

test("a script's edit that no node would take is refused before anything changes", async () => {
  const { story } = await (await new LaptopFixture().tab(new Machine(undefined, "a1"))).open("x");
  const full = () => "x".repeat(4_000_000);
  story.transact(() => {
    for (let piece = 0; piece < 300_000; piece++) story.insert(0, "y");
    expect(() => story.insert(0, "z")).toThrow("300,000");
  });
  story.insert(0, "z");

  expect(() => story.delete(0, story.length)).toThrow("300,000");
  expect(() =>
    story.transact(() => {
      story.insert(0, "!");
      story.section("note").insert(0, full());
    }),
  ).toThrow("4,000,000");

  expect([story.length, story.section("note").length]).toEqual([300_002, 0]);
});

const [CLONE, SUCCESSOR] = ["1", "2"].map((digit) => Author.of("ana", digit.repeat(16))) as [
  Author,
  Author,
];

test("a clone's large paste over a selection is made again as one transaction", () => {
  const replica = new Replica();
  replica.insert(Author.of("ben", "0".repeat(16)), 0, "guilty", 0);
  replica.transact(CLONE, 0, () => {
    replica.delete(CLONE, 0, 6, 0);
    replica.insert(CLONE, 0, "x".repeat(400_000), 0);
  });

  rebaseInPlace(replica, { author: CLONE, number: 0 }, new Map([[CLONE, 0]]), SUCCESSOR, 0);

  const [note, first] = replica.history.editsOf(SUCCESSOR, 0, Infinity);
  expect(note).toMatchObject({ kind: "annotation", body: "retyped 0" });
  expect(first?.stamp?.transactionSteps).toBe(400_006);
});

test("comparing one edit with a long backlog looks at that edit alone", () => {
  const replica = new Replica();
  const first = replica.insert(CLONE, 0, "a", 0);
  for (let key = 0; key < 1_000; key++) replica.insert(CLONE, 0, "b", key * 10);
  const looks = vi.spyOn(replica.history.logs.of(CLONE).characters, "text");

  expect(firstDifference(first, replica.history)).toBeUndefined();

  expect(looks).toHaveBeenCalledOnce();
});

test("after a break, an upload waits a moment for the node that has its parts", async () => {
  const [OFFER_STANDALONE, RECEIPT] = [7, 16];
  const fixture = new LaptopFixture();
  const { story } = await (await fixture.tab(new Machine(undefined, "a1"))).open("budget");
  const first = fixture.last;
  first.welcome();
  story.insert(0, "x".repeat(1_000_000));
  const [author] = [...story.counts().keys()] as [Author];
  const receipt = new ByteWriter().writeByte(RECEIPT).writeByte(1).writeLong(author.nonce);
  const received = receipt.writeVarint(20_000).writeVarint(0).toBytes();
  fixture.pass(1);
  first.say(...received);

  first.hangUp();
  while (fixture.last === first) fixture.pass(1);
  const other = fixture.last;
  other.welcome();
  other.say(...received);
  fixture.pass(100);
  expect(other.count(OFFER_STANDALONE)).toBe(1);

  fixture.openCalls.find(({ node }) => node === "a1")?.hangUp();
  fixture.pass(50);
  expect(other.count(OFFER_STANDALONE)).toBeGreaterThan(1);
});
