import { Text } from "@codemirror/state";
import { expect } from "vitest";
import { keepingCells } from "../../src/page/formatting/table-rule";
import { knownBug } from "../known-bug";

knownBug("a spreadsheet's single cell can be pasted after a pound sign", /Those cells/, () => {
  const caret = { from: 7, to: 7 };
  const row = Text.of(["South\t£\t230"]);

  const kept = keepingCells(
    row,
    { paragraphStyle: () => "row" },
    [{ ...caret, text: "7\n" }],
    caret,
  );

  expect(kept).toEqual({ edits: [{ ...caret, text: "7" }], caret: 8 });
});
