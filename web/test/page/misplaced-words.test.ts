import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { decodeBatch } from "../../src/text";
import { Reviewer } from "./support/reviewer";

interface Case {
  name: string;
  note: string;
  /** As Ana had it, with her note. */
  row: string;
  batches: string[];
}

/** Java's `MisplacedWordsTest` records these from the real diff. */
const RECORDED = new URL(
  "../../../trials/src/test/resources/misplaced-words.jsonl",
  import.meta.url,
);
const cases = readFileSync(RECORDED, "utf8")
  .trim()
  .split("\n")
  .map((line): Case => JSON.parse(line));

test.each(cases)(
  "a note that is typed during a PUT has a card that shows its row: $name",
  (each) => {
    const reader = new Reviewer("reader");
    for (const batch of each.batches)
      for (const edit of decodeBatch(Buffer.from(batch, "base64"), Infinity))
        reader.replica.apply(edit);

    const at = reader.text.indexOf(each.note.trim());
    const card = reader.cards().find(({ from, to }) => from <= at && at < to);

    expect(card).toBeDefined();
    expect(reader.wordings(card).find(({ users }) => users.includes("ana"))?.text).toContain(
      each.row,
    );
  },
);
