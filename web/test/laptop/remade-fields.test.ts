import { expect, test } from "vitest";
import { stateOf, takeBack } from "../../src/laptop/story-state";
import {
  Author,
  Formatting,
  MARK_FIELD,
  markFor,
  ON,
  Replica,
  type Span,
  spellMark,
} from "../../src/text";
import { rebaseInPlace } from "./support/rebase";

const authorOf = (user: string, nonce = 1) => Author.of(user, String(nonce).padStart(16, "0"));
const [ANA, CARL, ROBOT] = [authorOf("ana"), authorOf("carl"), authorOf("robot")];

function pull(into: Replica, from: Replica): Replica {
  for (const edit of from.history.lacking(() => 0, Infinity)) into.apply(edit);
  return into;
}

const copyOf = (replica: Replica) => pull(new Replica(), replica);

/** Makes all of an author's steps from `number` on again, as a cloned laptop does. */
function rebase(clone: Replica, author: Author, number: number): void {
  rebaseInPlace(
    clone,
    { author, number },
    new Map([[author, number]]),
    authorOf(author.user, 2),
    0,
  );
}

function embargoOf(replica: Replica) {
  const lost = replica.history.lostFields().map(({ value }) => value);
  return { value: replica.history.field("embargo")?.value, lost };
}

test.each([0, 20])("a clone's value crosses a colleague's, made after %i others", (others) => {
  const cluster = new Replica();
  cluster.setField(authorOf("desk"), "embargo", "03:00", 0);
  const clone = copyOf(cluster);
  clone.insert(ANA, 0, "Rates: up", 0);
  clone.setField(ANA, "embargo", "06:00", 0);
  for (let i = 0; i < others; i++) cluster.setField(CARL, "slug", `RATES-${i}`, 0);
  cluster.setField(CARL, "embargo", "18:00", 0);
  pull(clone, cluster);

  rebase(clone, ANA, 0);

  expect(embargoOf(clone)).toEqual({ value: "18:00", lost: ["06:00"] });
});

test("two hand-ins that were taken back together both stay so", () => {
  const cluster = new Replica();
  const handIns = [ANA, ROBOT].map((author) => cluster.setField(author, "state", "ready", 0));
  const carls = copyOf(cluster);
  for (const handIn of handIns) carls.setField(CARL, "state", takeBack(handIn), 0);

  rebase(carls, CARL, 0);

  expect(stateOf(carls.history)).toBe("draft");
});

test("a hand-in that its own author set to draft stays replaced", () => {
  const clone = new Replica();
  clone.setField(ANA, "state", "ready", 0);
  clone.setField(ANA, "state", "draft", 0);

  rebase(clone, ANA, 1);

  expect(stateOf(clone.history)).toBe("draft");
});

test("every mark is made again, on the new ids of its words", () => {
  const clone = new Replica();
  clone.insert(ANA, 0, "He is guilty.", 0);
  clone.insert(ANA, 6, "not ", 0);
  const spans: Span[] = [
    { from: 0, to: 2, style: "italic", value: ON },
    { from: 6, to: 9, style: "bold", value: ON },
  ];
  for (const span of spans) clone.setField(ANA, MARK_FIELD, spellMark(markFor(clone, span)), 0);

  rebase(clone, ANA, 13);

  expect(Formatting.of(copyOf(clone)).spansOf(clone.text())).toEqual(spans);
});
