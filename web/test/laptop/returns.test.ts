import { expect, test } from "vitest";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { Author, AuthorTable, ByteWriter, type Edit, encodeBatch, Replica } from "../../src/text";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const OPEN = 3;
const ANA = Author.of("ana", "1".repeat(16));
const BEN = Author.of("ben", "2".repeat(16));

/**
 * The tab has a receipt for Ben's correction, and none for the sentence of Ana's that it builds on.
 * A restored cluster lacks both, and the tab has shown its receipt.
 */
async function returning(correct: (saved: Replica) => Edit[]) {
  const fixture = new LaptopFixture();
  const { story } = await (await fixture.tab(new Machine(undefined, "a1"))).open("crash");
  const node = fixture.last;
  const say = (tag: number, id: number, write: (out: ByteWriter) => ByteWriter) => {
    node.laptop.onMessage(write(new ByteWriter().writeByte(tag).writeVarint(id)).toBytes());
    fixture.pass(60);
  };
  const [saved, table] = [new Replica(), new AuthorTable()];
  node.welcome();
  node.say(ReplyTag.LIVE, 1, 0);
  say(ReplyTag.EDITS, 1, (out) =>
    out.writeBytes(encodeBatch([saved.insert(ANA, 0, "Dead: ", 0)], table)),
  );
  say(ReplyTag.EDITS, 1, (out) =>
    out.writeBytes(encodeBatch(correct(saved), table)).writeLong(BEN.nonce),
  );
  node.say(ReplyTag.REOPEN, 1);
  say(ReplyTag.LACKS, 2, (out) =>
    [ANA, BEN].reduce((list, it) => list.writeAuthor(it).writeVarint(0), out.writeVarint(2)),
  );
  say(ReplyTag.LIVE, 2, (out) => out.writeVarint(0));
  return {
    story,
    opens: () => node.count(OPEN),
    endReturn: () =>
      say(ReplyTag.RETURNED, 2, (out) =>
        out.writeVarint(1).writeAuthor(BEN).writeVarint(0).writeVarint(0),
      ),
    saveOwn: () =>
      say(ReplyTag.SAVED, 2, (out) => out.writeVarint(1).writeLong(ANA.nonce).writeVarint(6)),
  };
}

const correction = (saved: Replica) => [saved.insert(BEN, 6, "31", 0)];

test("a return that stopped at the user's own words begins again once those are saved", async () => {
  const { story, opens, endReturn, saveOwn } = await returning(correction);

  endReturn();
  expect([opens(), story.awaitedUsers]).toEqual([2, []]);
  saveOwn();

  expect([opens(), story.awaitedUsers]).toEqual([3, []]);
});

test("so does one that ends just after they are saved", async () => {
  const { opens, endReturn, saveOwn } = await returning(correction);

  saveOwn();
  endReturn();

  expect(opens()).toBe(3);
});

test("one that stopped for another reason does not, and names whom it awaits", async () => {
  const unrelated = () => [new Replica().insert(BEN, 0, "Flash. ", 0)];
  const { story, opens, endReturn, saveOwn } = await returning(unrelated);

  endReturn();
  saveOwn();

  expect([opens(), story.awaitedUsers]).toEqual([2, ["ben"]]);
});
