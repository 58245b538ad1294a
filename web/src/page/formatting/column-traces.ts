import type { Extension, Line } from "@codemirror/state";
import type { Story } from "../../laptop";
import { aroundEdit } from "../editor/story-binding";
import { endOf, isRow } from "./table";

/**
 * An edit that adds or removes a column also types and deletes a tab at both ends of each row, which is
 * where rows are added. A row that a colleague adds unaware of it has the old columns, so its figures stand
 * under the wrong headings. It now meets these steps, and the review opens a card on it.
 */
export function columnTraces(story: Story): Extension {
  return aroundEdit.of(({ changes, newDoc, startState: { doc } }) => ({
    before() {},
    after() {
      const rows = new Map<number, Line>();
      changes.iterChanges((from, to, start, _, inserted) => {
        if (inserted.lines > 1 || doc.lineAt(from).to < to) return;
        const line = newDoc.lineAt(start);
        // Tabs that come or go at a row's end move no figure.
        const movesCells = to < endOf(doc.lineAt(to));
        if (movesCells && (doc.sliceString(from, to) + inserted).includes("\t"))
          rows.set(line.from, line);
      });
      for (const row of rows.values())
        for (const at of isRow(story.formatting, row) ? [row.from, endOf(row)] : []) {
          if (!story.hasRoomForMark) return;
          story.insert(at, "\t");
          story.delete(at, at + 1);
        }
    },
  }));
}
