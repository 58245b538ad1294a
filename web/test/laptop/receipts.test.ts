import { expect, test } from "vitest";
import { readReceipts, receiptsOf } from "../../src/laptop/protocol/receipt";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { Receipts } from "../../src/laptop/store/receipts";
import { RecordKind } from "../../src/laptop/store/stored-batches";
import {
  AuthorTable,
  ByteReader,
  ByteWriter,
  decodeRows,
  encodeBatch,
  Replica,
  TransactionAssembler,
} from "../../src/text";
import { golden } from "../text/support/golden";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const receiptsIn = (bytes: Uint8Array | undefined) =>
  bytes ? readReceipts(new ByteReader(bytes)) : [];

test("the same receipts are kept and written as in Java", () => {
  const replica = new Replica();
  const assembler = new TransactionAssembler(replica.history);
  const receipts = new Receipts((author) => replica.history.count(author));
  const lines = golden("sync", "receipts.hex");
  const next = () => lines.shift() as Uint8Array;

  while (lines.length > 0) {
    const head = new ByteReader(next());
    const rows = decodeRows(next(), Infinity);
    const [issuer, tags] = [head.readLong(), head.readList(() => head.readLong())];
    receipts.expect(receiptsOf(issuer, rows.extents(), tags));
    for (const edit of rows.edits()) for (const part of assembler.add(edit)) replica.apply(part);

    expect(receipts.all()).toEqual(receiptsIn(next()));
    expect(receiptsIn(receipts.takeUnwritten()?.subarray(1))).toEqual(receiptsIn(next()));
  }
  expect(receipts.all()).toHaveLength(4);
});

test("the receipt for a tab's own words is stored, though it comes long after their acknowledgement", async () => {
  const fixture = new LaptopFixture();
  const tab = await fixture.tab(new Machine(undefined, "a1"));
  const { story } = await tab.open("budget");
  const node = fixture.last;
  node.welcome();
  node.say(ReplyTag.LIVE, 1, 0);
  story.insert(0, "Held");
  fixture.pass(2);
  const edits = story.replica.history.lacking(() => 0, Infinity);
  const saved = new ByteWriter().writeByte(ReplyTag.SAVED).writeVarint(1).writeVarint(1);
  for (const { author, end } of edits) saved.writeLong(author.nonce).writeVarint(end);
  node.say(...saved.toBytes());
  await story.store();
  fixture.pass(300);
  await story.store();

  const tag = "0000000000000009";
  const echo = new ByteWriter().writeByte(ReplyTag.EDITS).writeVarint(1);
  node.say(...echo.writeBytes(encodeBatch(edits, new AuthorTable())).writeLong(tag).toBytes());
  fixture.pass(300);

  const storedReceipts = async () =>
    (await tab.storage.read("budget", 0)).batches
      .filter(([kind]) => kind === RecordKind.RECEIPTS)
      .flatMap((it) => receiptsIn(it.subarray(1)));
  await expect.poll(storedReceipts, { timeout: 10_000 }).toMatchObject([{ count: 4, tag }]);
});
