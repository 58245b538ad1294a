import { Text } from "@codemirror/state";
import fc from "fast-check";
import { expect, test } from "vitest";
import { keepingCells } from "../../src/page/formatting/table-rule";
import { CLIPBOARDS, expectCellsKept, freshLetters } from "./support/table-oracle";

const lettersOf = (text: string) => text.replace(/\s/g, "");

test("no edit joins two cells or shifts a column, and each changes just the letters that it was to", () => {
  const row = fc.array(fc.constantFrom("", "x", "xx"), { minLength: 1, maxLength: 4 });
  const property = fc.property(
    fc.array(row, { minLength: 1, maxLength: 3 }),
    fc.constantFrom("\n", "\r\n"),
    fc.tuple(fc.nat(99), fc.nat(12)),
    fc.constantFrom("", "\n", "|", "\nx", "x\n\n", ...CLIPBOARDS),
    (rows, lineEnd, [start, length], shape) => {
      const fresh = freshLetters();
      const before = fresh(rows.map((cells) => cells.join("|")).join(lineEnd));
      const outsideCrlf = (at: number) => at - Number(before[at - 1] === "\r");
      const from = outsideCrlf(start % (before.length + 1));
      const to = outsideCrlf(Math.min(before.length, from + length));
      const edit = { from, to, text: fresh(shape) };

      const doc = Text.of(before.split("\n"));
      const kept = keepingCells(doc, { paragraphStyle: () => "row" }, [edit], edit);

      if (typeof kept === "string") return void expect(["", "x", "\n"]).not.toContain(shape);
      const made = (edits: (typeof edit)[]) =>
        edits.reduceRight((all, it) => all.slice(0, it.from) + it.text + all.slice(it.to), before);
      const after = made(kept?.edits ?? [edit]);
      expectCellsKept(before, after, edit.text);
      // Enter within a row adds one below it, and leaves the selection's letters.
      const wanted = shape === "\n" ? [before, made([edit])] : [made([edit])];
      expect(wanted.map(lettersOf)).toContain(lettersOf(after));
      expect(after).not.toMatch(/\r(?!\n)/);
      expect(kept?.caret ?? 0).toBeLessThanOrEqual(after.length);
    },
  );
  fc.assert(property, { numRuns: 30_000 });
});
