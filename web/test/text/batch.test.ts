import { inflateRawSync } from "node:zlib";
import fc from "fast-check";
import { expect, test } from "vitest";
import {
  AuthorTable,
  ByteReader,
  ByteWriter,
  decodeBatch,
  decodeRows,
  type EditRows,
  encodeBatch,
  MalformedError,
  packBatch,
  Replica,
  SECTIONS,
  writeVersion,
} from "../../src/text";
import { golden, toHex } from "./support/golden";
import { deflateOddly, drawsFrom } from "./support/odd-deflate";
import { pages } from "./support/random-writers";

const only = (file: string) => golden("text", file)[0] as Uint8Array;

test("live typing is read and written byte for byte, and gives the story that Java has", () => {
  const [reading, writing, replica] = [new AuthorTable(), new AuthorTable(), new Replica()];

  for (const batch of golden("text", "stream.hex")) {
    const edits = decodeBatch(batch, 1_000, reading);
    expect(encodeBatch(edits, writing)).toEqual(batch);
    for (const edit of edits) replica.apply(edit);
  }

  expect(replica.text()).toBe(new ByteReader(only("text.hex")).readString());
  expect(replica.text()).toMatch(/^\ufeff/);
  expect(replica.history.field("headline")?.value).toBe("Not “guilty”");
  expect(encodeBatch(pages(replica, Infinity).flat())).toEqual(only("rows.hex"));
  expect(writeVersion(new ByteWriter(), replica.history.version()).toBytes()).toEqual(
    only("version.hex"),
  );
});

test("an insert at each root is read and written byte for byte", () => {
  golden("text", "roots.hex").forEach((batch, number) => {
    const edits = decodeBatch(batch, 100);
    expect(edits).toMatchObject([{ root: SECTIONS[number], text: "Hi" }]);
    expect(encodeBatch(edits)).toEqual(batch);
  });
});

test("transactions are read and written byte for byte", () => {
  const [reading, writing, replica] = [new AuthorTable(), new AuthorTable(), new Replica()];
  const sizes: number[] = [];

  for (const batch of golden("text", "transactions.hex")) {
    const edits = decodeBatch(batch, 1_000, reading);
    expect(encodeBatch(edits, writing)).toEqual(batch);
    for (const edit of edits) replica.apply(edit);
    sizes.push(...edits.map(({ stamp }) => stamp?.transactionSteps ?? 0));
  }

  expect(sizes.filter((size) => size > 0)).toEqual([2, 16, 4, 4, 6, 600]);
  expect(replica.text()).toBe(new ByteReader(only("text.hex")).readString());
});

test("a whole story is read from either form", () => {
  const edits = decodeBatch(only("rows.hex"), 2_000);

  expect(decodeBatch(only("packed.hex"), 2_000)).toEqual(edits);
  expect(decodeBatch(packBatch(edits), 2_000)).toEqual(edits);
  expect(() => decodeBatch(only("packed.hex"), 500)).toThrow(MalformedError);
});

test("annotations are read and written byte for byte, and leave the text alone", () => {
  const edits = decodeBatch(only("annotations.hex"), 100);
  const replica = new Replica();
  for (const edit of edits) replica.apply(edit);

  expect(edits).toMatchObject([
    { kind: "annotation", privileged: false, body: "é" },
    { kind: "annotation", privileged: true, body: "ok" },
  ]);
  expect(encodeBatch(pages(replica, Infinity).flat())).toEqual(only("annotations.hex"));
  expect(replica.text()).toBe("");
});

test("bad batches are refused, and leave the table of authors as it was", () => {
  for (const batch of golden("text", "malformed.hex")) {
    const table = new AuthorTable();

    expect(() => decodeBatch(batch, 1 << 20, table), toHex(batch)).toThrow(MalformedError);
    expect(table.size).toBe(0);
  }
});

test("an odd batch is read or refused exactly as by a node, which passes on those very bytes", () => {
  const cases = golden("text", "odd.hex");

  for (let at = 0; at < cases.length; at += 2) {
    const [batch, rows] = cases.slice(at, at + 2) as [Uint8Array, Uint8Array];
    const read = () => encodeBatch(decodeBatch(batch, 1 << 20));
    if (toHex(rows) === "00") expect(read, toHex(batch)).toThrow(MalformedError);
    else expect(read(), toHex(batch)).toEqual(rows);
  }
});

test("any valid deflate stream is read, however odd", () => {
  const packed = only("packed.hex");
  const input = new ByteReader(packed);
  // The form, the count of edits, and the columns' lengths.
  const head = Array.from({ length: 13 }, () => input.readInt());
  const columns = inflateRawSync(input.readBytes());
  fc.assert(
    fc.property(fc.nat(), (seed) => {
      const odd = new ByteWriter();
      for (const number of head) odd.writeVarint(number);
      odd.writeBytes(deflateOddly(columns, drawsFrom(seed)));

      expect(encodeBatch(decodeBatch(odd.toBytes(), 2_000))).toEqual(only("rows.hex"));
    }),
    { numRuns: 100 },
  );
});

test("a damaged batch is refused, or leaves a sound replica", () => {
  const damage = fc.array(fc.tuple(fc.nat(170), fc.nat(255)), { minLength: 1, maxLength: 3 });
  fc.assert(
    fc.property(fc.constantFrom(only("rows.hex"), only("packed.hex")), damage, (batch, changes) => {
      const damaged = batch.slice();
      for (const [at, byte] of changes) damaged[at] = byte;
      const replica = new Replica();

      try {
        for (const edit of decodeBatch(damaged, 1 << 20)) replica.apply(edit);
      } catch (failure) {
        expect(failure).toBeInstanceOf(MalformedError);
      }

      replica.checkInvariants();
      expect(replica.text().isWellFormed()).toBe(true);
    }),
    { numRuns: 10_000 },
  );
});

test("the rows of a damaged batch are valid edits, and load as those apply", () => {
  const rowsBatch = only("rows.hex");
  const damage = fc.array(fc.tuple(fc.nat(170), fc.nat(255)), { minLength: 1, maxLength: 2 });
  fc.assert(
    fc.property(damage, (changes) => {
      const damaged = rowsBatch.slice();
      for (const [at, byte] of changes) damaged[at] = byte;
      let rows: EditRows;
      try {
        rows = decodeRows(damaged, 1 << 20);
      } catch (failure) {
        expect(failure).toBeInstanceOf(MalformedError);
        return;
      }
      const [loaded, applied] = [new Replica(), new Replica()];

      const obstacle = rows
        .edits()
        .find((edit) => /missing|invalid/.test(applied.apply(edit).kind));

      expect(loaded.load(rows)).toEqual(obstacle && applied.apply(obstacle));
      expect(pages(loaded, Infinity)).toEqual(pages(applied, Infinity));
    }),
    { numRuns: 5_000 },
  );
});
