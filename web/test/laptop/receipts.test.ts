import { expect, test } from "vitest";
import { readReceipts, receiptsOf } from "../../src/laptop/protocol/receipt";
import { Receipts } from "../../src/laptop/store/receipts";
import { ByteReader, decodeRows, Replica, TransactionAssembler } from "../../src/text";
import { golden } from "../text/support/golden";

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
