import fc from "fast-check";
import { expect, test } from "vitest";
import { decodeComment, encodeComment } from "../../src/laptop/comment-codec";
import { Rebase, type RebaseDraft } from "../../src/laptop/rebase";
import { RebaseRecord } from "../../src/laptop/rebase-record";
import { ReplacementMerge } from "../../src/laptop/replacement-merge";
import { copySteps } from "../../src/laptop/step-copy";
import {
  Author,
  encodeBatch,
  MARK_FIELD,
  markFor,
  parseMark,
  Replica,
  spellMark,
} from "../../src/text";

const author = (user: string, digit: string) => Author.of(user, digit.repeat(16));
const [ANA, LATER, BEN] = [author("ana", "5"), author("ana", "6"), author("ben", "5")];

const key = fc.record({ at: fc.nat(), deletes: fc.nat(3).map((roll) => roll === 0) });
const keys = (minLength: number) => fc.array(key, { minLength, maxLength: 12 });

function press(replica: Replica, by: Author, pressed: { at: number; deletes: boolean }[]): void {
  for (const { at, deletes } of pressed) {
    const { length, history } = replica;
    if (deletes && length > 0) replica.delete(by, at % length, (at % length) + 1, 0);
    else replica.insert(by, at % (length + 1), String.fromCharCode(0x4e00 + history.weight), 0);
  }
}

const remaker = (from: number) => ({
  unacknowledged: new Map([
    [ANA, from],
    [LATER, 0],
  ]),
  successor: author("ana", "9"),
  epochSeconds: 0,
});

const copy = (replica: Replica, from: number) =>
  copySteps(
    replica,
    new Rebase(replica, [{ author: ANA, number: from }], {
      ...remaker(from),
      successor: undefined,
    }),
  ) as RebaseDraft;

test("a backup copies its steps just as the laptop did, and a tab's later keys follow the copies", () => {
  fc.assert(
    fc.property(
      keys(0),
      keys(0),
      keys(1),
      keys(1),
      keys(0),
      (bens, saved, backedUp, more, later) => {
        const tab = new Replica();
        press(tab, ANA, saved);
        press(tab, BEN, bens);
        // Her next key then says that she has his. Otherwise she may retype: see remade-once.test.ts.
        tab.endBurst();
        press(tab, ANA, backedUp);
        const early = copy(tab, saved.length);
        press(tab, ANA, more);
        press(tab, LATER, later);
        const late = copy(tab, saved.length);
        const typed = tab.text();

        const firstCopies = ({ rebased, record }: RebaseDraft) =>
          encodeBatch(rebased.history.editsOf(record.successor, 0, backedUp.length));
        expect(firstCopies(late)).toEqual(firstCopies(early));
        const records = [RebaseRecord.read(early.record.toBytes(1))];
        const { changes } = new ReplacementMerge(
          tab,
          early.rebased,
          records,
          remaker(saved.length),
        );
        expect([late.rebased.text(), tab.text(), changes]).toEqual([typed, typed, []]);
      },
    ),
    { seed: 1, numRuns: 1_000 },
  );
});

test("a mark and a comment go with the copies of their words", () => {
  const tab = new Replica();
  tab.insert(ANA, 0, "He is ", 0);
  tab.insert(ANA, 6, "free", 0);
  const ends = (replica: Replica) => ({
    first: replica.caretAt(7).left,
    last: replica.caretAt(10).left,
  });
  const mark = markFor(tab, { from: 6, to: 10, style: "bold", value: "+" });
  tab.setField(ANA, MARK_FIELD, spellMark(mark), 0);
  const passage = { first: mark.first, last: mark.last, quote: "free" };
  tab.annotate(ANA, false, encodeComment({ kind: "start", atMillis: 0, text: "Sure?", passage }));

  const { rebased } = copy(tab, 6);

  expect(parseMark(rebased.history.field(MARK_FIELD)?.value ?? "")).toMatchObject(ends(rebased));
  expect(decodeComment(rebased.history.annotations[0]?.body ?? "")).toMatchObject({
    passage: ends(rebased),
  });
});
