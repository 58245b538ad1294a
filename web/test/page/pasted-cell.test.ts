import { Text } from "@codemirror/state";
import { expect, test } from "vitest";
import { keepingCells } from "../../src/page/formatting/table-rule";
import { knownBug } from "../known-bug";

/** The table after a paste over what is in square brackets, or why that is refused. A bar is a tab. */
function pasted(table: string, clipboard: string): string {
  const before = table.replace(/[[\]]/g, "").replaceAll("|", "\t");
  const edit = { from: table.indexOf("["), to: table.indexOf("]") - 1, text: clipboard };
  const doc = Text.of(before.split("\n"));
  const kept = keepingCells(doc, { paragraphStyle: () => "row" }, [edit], edit);
  if (typeof kept === "string") return kept;
  return (kept?.edits ?? [edit])
    .reduceRight((all, { from, to, text }) => all.slice(0, from) + text + all.slice(to), before)
    .replaceAll("\t", "|");
}

test.each([
  ["South|£[]|230", "South|£7|230"],
  ["South|£[]m|230", "South|£7m|230"],
  ["South|£[]", "South|£7"],
  ["South|Ward [3]", "South|Ward 7"],
  ["South|[210] seats|230", "South|7 seats|230"],
  ["[210] (45%)|230", "7 (45%)|230"],
  ["[]South|230", "7\nSouth|230"],
  ["South|230 seats[]", "South|230 seats\n7"],
])("a spreadsheet's single cell can be pasted in %j", (table, wanted) => {
  expect(pasted(table, "7\n")).toBe(wanted);
});

test.each(["21[]", "[]21", "1,[]", "[].5", "210 []", "2[1]0"])("but not in the cell %j", (cell) => {
  expect(pasted(`South|${cell}|230`, "7\n")).toMatch(/^Those cells/);
});

test.each([
  ["10k[]", "20k"],
  ["[]10k", "20k"],
  ["£5m[]", "£7m"],
  ["5万[]", "3"],
  ["North[]", "7"],
])("nor does %j take the cell %j", (cell, figure) => {
  expect(pasted(`South|${cell}|230`, `${figure}\n`)).toMatch(/^Those cells/);
});

knownBug("cells that were cut across two rows can be pasted back", /Those rows/, () => {
  expect(pasted("2023|110|[130\n2024]|210|230", "")).toBe("2023|110|\n|210|230");

  expect(pasted("2023|110|[]\n|210|230", "130\n2024")).toBe("2023|110|130\n2024|210|230");
});
