import fc from "fast-check";
import { expect, test } from "vitest";
import {
  Author,
  decodeRows,
  type Edit,
  encodeBatch,
  Replica,
  raise,
  type SectionChange,
  TransactionAssembler,
} from "../../src/text";
import { slice, transactionEnd } from "../../src/text/edit/edit";

const ANA = Author.of("ana", "0000000000000001");
const BEN = Author.of("ben", "0000000000000001");

/** Whether the last transaction that begins in `edits` goes on after them. */
function endsInsideTransaction(edits: readonly Edit[]): boolean {
  const first = edits.findLast(({ stamp }) => stamp?.transactionSteps);
  const last = edits.at(-1);
  return !!first && first.author === last?.author && last.end < transactionEnd(first);
}

const action = fc.record({
  author: fc.constantFrom(ANA, BEN),
  at: fc.nat(),
  deleted: fc.oneof(fc.constant(0), fc.nat(60)),
  inserted: fc.oneof(fc.constant(1), fc.integer({ min: 1, max: 200 })),
});
const fetching = fc.record({
  download: fc.nat(1),
  weight: fc.integer({ min: 1, max: 150 }),
  restart: fc.constantFrom("no", "no", "no", "afresh", "resumed"),
});

test("downloads that overlap and break off never show part of an action", () => {
  fc.assert(
    fc.property(fc.array(fc.oneof(action, fetching, fetching), { size: "large" }), (turns) => {
      const [source, reader] = [new Replica(), new Replica()];
      const assembler = new TransactionAssembler(reader.history);
      const ends = new Map([ANA, BEN].map((author) => [author, new Set([0])]));
      const downloads = [new Map<Author, number>(), new Map<Author, number>()];
      const take = (has: Map<Author, number>, weight: number): Edit[] => {
        const page = source.history.lacking((author) => has.get(author) ?? 0, weight);
        raise(has, page);
        for (const edit of page) {
          for (const part of assembler.add(edit)) {
            expect(["applied", "duplicate"]).toContain(reader.apply(part).kind);
          }
        }
        for (const [author, counts] of ends) expect(counts).toContain(reader.history.count(author));
        return page;
      };

      for (const turn of turns) {
        if ("author" in turn) {
          const from = turn.at % (source.length + 1);
          const to = Math.min(source.length, from + turn.deleted);
          const insert = () => source.insert(turn.author, from, "x".repeat(turn.inserted), 0);
          if (from === to) insert();
          else {
            source.transact(turn.author, 0, () => {
              source.delete(turn.author, from, to, 0);
              insert();
            });
          }
          ends.get(turn.author)?.add(source.history.count(turn.author));
          continue;
        }
        if (turn.restart !== "no") {
          const kept = turn.restart === "resumed" ? assembler.lastParts : [];
          downloads[turn.download] = raise(reader.history.version(), kept);
        }
        const wasEmpty = assembler.isEmpty;
        const page = take(downloads[turn.download] as Map<Author, number>, turn.weight);
        const isWhole = !endsInsideTransaction(page);
        expect(decodeRows(encodeBatch(page), Infinity).hasWholeTransactions).toBe(isWhole);
        if (wasEmpty && isWhole) expect(assembler.isEmpty).toBe(true);
      }

      take(reader.history.version(), Infinity);
      expect([reader.text(), assembler.isEmpty]).toEqual([source.text(), true]);
    }),
    { numRuns: 100 },
  );
});

test("one delete over thousands of scattered pieces is one change for an editor", () => {
  const [ana, ben] = [new Replica(), new Replica()];
  for (let piece = 0; piece < 5_000; piece++) {
    ben.apply(ana.insert(ANA, (piece * 7919) % (ana.length + 1), "x".repeat(1 + (piece % 3)), 0));
  }
  const deleted = ana.length - 20;
  const changes: SectionChange[] = [];

  for (const edit of ana.delete(ANA, 10, 10 + deleted, 0)) ben.apply(edit, changes);

  expect(changes).toEqual([{ section: "body", at: 10, deleted, inserted: "" }]);
});

test("a key after a paste needs no stamp", () => {
  const replica = new Replica();
  replica.insert(ANA, 0, "Verdict: ", 0);

  expect(replica.insert(ANA, 9, "g", 0).stamp).toBeUndefined();
});

test("a row of pastes names a crowd only once", () => {
  const replica = new Replica();
  const hearFrom = (user: string) =>
    replica.apply(new Replica().insert(Author.of(user, "0000000000000001"), 0, "x", 0));
  const namedBy = (at: number, text: string) => replica.insert(ANA, at, text, 0).stamp?.saw.length;
  for (let other = 0; other < 32; other++) hearFrom(`reporter-${other}`);

  expect([namedBy(0, "first"), namedBy(9, "second")]).toEqual([4, 0]);
  hearFrom("ben");
  expect(namedBy(0, "third")).toBe(4);
});

test.each(["a field", "an annotation"])(
  "a transaction that begins with %s is whole too",
  (first) => {
    const [source, reader] = [new Replica(), new Replica()];
    source.insert(ANA, 0, "Guilty.", 0);
    source.transact(ANA, 0, () => {
      if (first === "an annotation") source.annotate(ANA, false, "claim");
      source.setField(ANA, "slug", "WRITETHRU", 0);
      source.delete(ANA, 0, 7, 0);
      source.insert(ANA, 0, "Not guilty.", 0);
    });
    const assembler = new TransactionAssembler(reader.history);
    const seen = new Set<string>();

    for (const edit of source.history.lacking(() => 0, Infinity)) {
      for (const part of assembler.add(edit)) reader.apply(part);
      seen.add(`${reader.history.field("slug")?.value ?? ""}: ${reader.text()}`);
    }

    expect([...seen]).toEqual([": Guilty.", "WRITETHRU: Not guilty."]);
  },
);

test.each(["", " and the download starts again"])(
  "edits that build on half a transaction wait for its rest, as 0.2.0 stored them%s",
  (again) => {
    const [source, reader] = [new Replica(), new Replica()];
    const CLEO = Author.of("cleo", "0000000000000001");
    source.transact(ANA, 0, () => source.insert(ANA, 0, "is not guilty", 0));
    source.transact(BEN, 0, () => source.insert(BEN, 0, "The mayor ", 0));
    source.insert(CLEO, 4, "x", 0);
    // A crowd has filled the stamps, so that they do not name the paste.
    const [paste, name, key] = source.history
      .lacking(() => 0, Infinity)
      .map((edit) => ({ ...edit, stamp: edit.stamp && { ...edit.stamp, saw: [] } })) as unknown as [
      Edit,
      Edit,
      Edit,
    ];
    const early = [slice(paste, 0, 3), slice(name, 0, 6), slice(name, 6, 10), key];
    const assembler = new TransactionAssembler(reader.history);

    for (const edit of again ? [...early, ...early] : early)
      expect(assembler.add(edit)).toEqual([]);
    for (const part of assembler.add(slice(paste, 3, paste.end)))
      expect(reader.apply(part).kind).toBe("applied");

    expect([reader.text(), assembler.isEmpty]).toEqual([source.text(), true]);
  },
);
