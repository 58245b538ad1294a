import fc from "fast-check";
import { expect, test, vi } from "vitest";
import {
  type Author,
  Formatting,
  MARK_FIELD,
  markFor,
  ON,
  Replica,
  type Restyle,
  spansBetween,
  spellMark,
} from "../../src/text";
import {
  forged,
  formattingMoves,
  isMarking,
  naiveSpans,
  restyleOf,
} from "./support/random-formatting";
import { AUTHORS, Carets, codePointsIn, lacking, perform } from "./support/random-writers";

const ANA = AUTHORS[0] as Author;

function mark(replica: Replica, change: Restyle, author = ANA): void {
  replica.setField(author, MARK_FIELD, spellMark(markFor(replica, change)), 0);
}

test("formatting follows the rule, whichever paragraphs have been looked at along the way", () => {
  fc.assert(
    fc.property(formattingMoves, (script) => {
      const replicas = AUTHORS.map(() => new Replica());
      const carets = new Carets();
      for (const [turn, move] of script.entries()) {
        if (!("who" in move)) continue;
        const [replica, author] = [replicas[move.who] as Replica, AUTHORS[move.who] as Author];
        const units = (count: number) => [...replica.text()].slice(0, count).join("").length;
        if (isMarking(move)) {
          const change = restyleOf(move, replica);
          if (move.does === "forge") replica.setField(author, MARK_FIELD, forged(move, AUTHORS), 0);
          else if (change)
            mark(replica, { ...change, from: units(change.from), to: units(change.to) }, author);
        } else if (move.does === "receive") {
          for (const edit of lacking(replica, replicas[move.from] as Replica, move.maxWeight))
            replica.apply(edit);
        } else if ("where" in move) {
          for (const deed of carets.deeds(move, () => codePointsIn(replica, move.section)))
            perform(replica, author, deed, 0);
        }
        const lines = [...replica.text().matchAll(/[^\n]+/g)];
        const { 0: line, index } = lines[turn % (2 * lines.length)] ?? { 0: "", index: 0 };
        expect(new Set(Formatting.of(replica).spansOf(line, index))).toEqual(
          new Set(spansBetween(naiveSpans(replica), index, index + line.length)),
        );
      }
      for (const replica of replicas)
        expect(Formatting.of(replica).spansOf(replica.text())).toEqual(naiveSpans(replica));
    }),
    { numRuns: Number(process.env.RUNS ?? 300) },
  );
});

test.each<[string, (replica: Replica, turn: number) => void]>([
  [
    "side by side",
    (replica) => {
      const from = replica.length + 1;
      replica.insert(ANA, from - 1, "\nAyr 12", 0);
      mark(replica, { from, to: replica.length, style: "bold", value: ON });
    },
  ],
  [
    "on a figure that is replaced each time",
    (replica, turn) => {
      replica.delete(ANA, 4, replica.length, 0);
      replica.insert(ANA, 4, String(turn), 0);
      mark(replica, { from: 4 * (turn % 2), to: replica.length, style: "bold", value: ON });
    },
  ],
])("a key looks up few characters among 5,000 marks %s", (_, write) => {
  const replica = new Replica();
  replica.insert(ANA, 0, "Ayr 12", 0);
  for (let turn = 0; turn < 5_000; turn++) write(replica, turn);
  const lastLetter = () => Formatting.of(replica).inlineSpans(replica.length - 1, replica.length);
  lastLetter();
  const lookUps = vi.spyOn(replica, "rangeOf");

  replica.insert(ANA, replica.length, "0", 0);

  expect(lastLetter()).toMatchObject([{ style: "bold" }]);
  expect(lookUps.mock.calls.length).toBeLessThan(25);
});
