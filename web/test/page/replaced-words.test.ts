import { readFileSync } from "node:fs";
import { Text } from "@codemirror/state";
import { expect, test } from "vitest";
import { type Span, spansBetween } from "../../src/laptop";
import { carriedOver } from "../../src/page/formatting/edit-plan";

interface Case {
  name: string;
  text: string;
  spans: Span[];
  from: number;
  to: number;
  words: string;
  expected: Span[];
}

/** Java's `ScriptStylesTest` passes these too. */
const CASES = new URL("../../../node/src/test/resources/replaced-words.jsonl", import.meta.url);
const cases = readFileSync(CASES, "utf8")
  .trim()
  .split("\n")
  .map((line): Case => JSON.parse(line));

test.each(cases)("replaced words get the styles that a script's would: $name", (each) => {
  const styles = {
    count: each.spans.length,
    inlineSpans: (from: number, to: number) => spansBetween(each.spans, from, to),
    paragraphStyle: () => undefined,
  };
  const byLetter = (spans: Span[]) =>
    [...each.words].map((_, at) => spansBetween(spans, at, at + 1));

  const spans = carriedOver(styles, Text.of(each.text.split("\n")), each, each.words);

  expect(byLetter(spans)).toEqual(byLetter(each.expected));
});
