import { Text } from "@codemirror/state";
import { expect } from "vitest";
import { keepingCells } from "../../src/page/formatting/table-rule";
import { knownBug } from "../known-bug";

for (const [cell, pasted] of [
  ["210", "North"],
  ["10 %", "20 %"],
]) {
  knownBug(`the cell "${pasted}" is refused right after "${cell}"`, /the refusal/, () => {
    const at = `South\t${cell}`.length;
    const edit = { from: at, to: at, text: `${pasted}\n` };
    const row = Text.of([`South\t${cell}\t230`]);

    const kept = keepingCells(row, { paragraphStyle: () => "row" }, [edit], edit);

    expect(kept, "the refusal").toEqual(expect.stringMatching(/^Those cells/));
  });
}
