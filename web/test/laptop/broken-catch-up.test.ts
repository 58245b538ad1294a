import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { mergeInThisThread, type StartMerger } from "../../src/laptop/merger";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { Author, ByteReader, ByteWriter, packBatch, Replica, readVersion } from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const OPEN = 3;
const PAGE_EDITS = 4_000;
const BEN = Author.of("ben", "1".repeat(16));

const cases = readFileSync(
  new URL("../../../sync/src/test/resources/golden/broken-catch-ups.txt", import.meta.url),
  "utf8",
)
  .split("\n")
  .filter((line) => /^ +\d/.test(line))
  .map((line) => line.trim().split(/ +/).map(Number) as [number, number, number, number, number]);

async function catchingUp(pageCount: number, mergeMillis: number) {
  const fixture = new LaptopFixture();
  const startMerger: StartMerger = (base, onDone) => {
    const merger = mergeInThisThread(base, onDone);
    let cancel = () => {};
    const finish = () => {
      cancel = fixture.schedule(mergeMillis, merger.finish);
    };
    return { ...merger, finish, close: () => cancel() };
  };
  const tab = await fixture.tab(new Machine(undefined, "a1"), { startMerger });
  const editor = await tab.open("budget");
  const bens = new Replica();
  const pages = Array.from({ length: pageCount }, () =>
    packBatch(Array.from({ length: PAGE_EDITS }, () => bens.insert(BEN, 0, "b", 0))),
  );

  /** One connection, on which each Open is sent the pages that it lacks. Returns the version of each. */
  const connect = (millis: number, pageMillis: number): number[] => {
    while (fixture.openCalls.length === 0) fixture.pass(1);
    const node = fixture.openCalls.at(-1) as LaptopFixture["last"];
    node.welcome();
    const opened: number[] = [];
    let [id, next] = [0, 0];
    for (let passed = 0; passed < millis; passed += pageMillis) {
      for (const open of node.heard.filter(([tag]) => tag === OPEN).slice(opened.length)) {
        const input = new ByteReader(open.subarray(1));
        id = input.readInt();
        input.readString();
        next = (readVersion(input).get(BEN) ?? 0) / PAGE_EDITS;
        opened.push(next);
      }
      const chunk = new ByteWriter().writeByte(ReplyTag.CHUNK).writeVarint(id).writeVarint(1);
      const page = pages[next];
      if (page) node.laptop.onMessage(chunk.writeByte(0).writeBytes(page).toBytes());
      else if (next === pages.length) node.say(ReplyTag.LIVE, id, 0);
      next++;
      node.answerPing();
      fixture.pass(pageMillis);
    }
    node.isClosed = true;
    node.hangUp();
    return opened;
  };
  return { fixture, editor, connect };
}

test.each(cases)(
  "%i pages of %i ms each get through a line that breaks every %i ms, with merges of %i ms, in %i connections",
  async (pages, pageMillis, connectionMillis, mergeMillis, connections) => {
    const { editor, connect } = await catchingUp(pages, mergeMillis);

    for (let call = 0; call < connections; call++) connect(connectionMillis, pageMillis);

    expect(editor.shown).toHaveLength(pages * PAGE_EDITS);
  },
);

test("chunks that outlive their connection are named to the next node, which may have lost them", async () => {
  const { editor, connect } = await catchingUp(10, 500);

  connect(500, 50);

  expect(connect(1_500, 50)).toEqual([0, 10]);
  expect(editor.shown).toHaveLength(10 * PAGE_EDITS);
});

test("a catch-up gets on though each merge takes longer than a connection lasts", async () => {
  const { editor, connect } = await catchingUp(20, 1_200);

  for (let call = 0; call < 12; call++) connect(500, 50);

  expect(editor.shown).toHaveLength(20 * PAGE_EDITS);
});
