import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { embargoOf } from "../../src/laptop/embargo";
import { millisIn, timeIn } from "../../src/laptop/embargo-time";
import { Author } from "../../src/text/edit/author";
import { fieldEdit } from "../../src/text/edit/edit";
import { Replica } from "../../src/text/replica";

const NONCE = "0000000000000001";
const END = "2031-05-01T06:00:00Z";
const LATER = "2031-05-01T07:00:00Z";

test.each([
  ["clearing it", "", "(embargo)", -1, END],
  ["shortening it", "2031-05-01T07:00:00+02:00", "(embargo)", -1, END],
  ["lengthening it", LATER, "(embargo)", -1, LATER],
  ["clearing it once it is over", "", "(embargo)", 0, ""],
  ["clearing it, if no node made the note", "", "mallory", -1, ""],
])("the embargo after a noted change: %s", (_, value, noter, afterEndMillis, expected) => {
  const story = new Replica();
  story.setField(Author.of("eve", NONCE), "embargo", END, 0);
  const note = `${Date.parse(END) + afterEndMillis} ${NONCE}:0:ben`;
  story.setField(Author.of(noter, NONCE), "embargo-note", note, 0);
  story.setField(Author.of("ben", NONCE), "embargo", value, 0);

  expect(embargoOf(story.history).standing?.value).toBe(expected);
});

/** Cases that `EmbargoesTest.java` passes too. */
const shared = (file: string) =>
  readFileSync(`${import.meta.dirname}/../../../sync/src/test/resources/golden/${file}`, "utf8")
    .split("\n")
    .filter((line) => /^[^#]/.test(line))
    .map((line) => line.split("\t"));

test.each(shared("embargo-times.tsv"))("%s is the time %s", (value = "", time = "", entered) => {
  expect(millisIn(value)).toBe(time === "none" ? undefined : Date.parse(time));
  expect(String(timeIn(value) !== undefined)).toBe(entered);
});

test.each(shared("embargo-changes.tsv"))("%s stands after %s, %s", (standing, ...values) => {
  const story = new Replica();
  for (const [i, value] of values.entries()) {
    const author = Author.of(`user${i}`, NONCE);
    const time = value.replace(/^[*!~]+/, "");
    if (value.startsWith("!")) {
      const { stamp } = story.setField(author, "put", "", 0);
      const saw = story.history
        .changesOf("embargo")
        .map(({ author, number }) => ({ author, number }));
      const whole = { epochSeconds: stamp?.epochSeconds ?? 0, saw, transactionSteps: 3 };
      story.apply(fieldEdit(author, 1, whole, "put", "wrote fields "));
      story.apply(fieldEdit(author, 2, undefined, "embargo", time));
      story.apply(fieldEdit(author, 3, undefined, "embargo-note", `follows ${NONCE}:0:user0`));
    } else story.setField(author, "embargo", time, 0);
    if (value.startsWith("~")) story.setField(author, "embargo-note", "follows nothing", 0);
    const note = `${Date.UTC(2030)} ${NONCE}:${value.startsWith("!") ? 2 : 0}:user${i}`;
    if (value.includes("*")) story.setField(Author.of("(embargo)", NONCE), "embargo-note", note, 0);
  }

  const embargo = embargoOf(story.history);
  expect(`${embargo.isUnfinished ? "?" : ""}${embargo.standing?.value ?? ""}`).toBe(
    standing.replace("none", ""),
  );
});
