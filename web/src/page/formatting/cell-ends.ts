import type { Extension } from "@codemirror/state";
import type { Story } from "../../laptop";
import { aroundEdit } from "../editor/story-binding";
import { isRow } from "./table";

/** Each costs two steps and three pieces. A larger table is a script's to keep, and not one to type in. */
const MOST_AT_ONCE = 2_000;

/**
 * Leaves a tombstone at the end of each cell that an edit makes. Words that are typed there go before it, and the
 * page puts a new row or column after it. So the two never tie, and a digit cannot land in a colleague's new cell.
 * See journal/decisions/tombstones-at-the-ends-of-cells.md.
 */
export function cellEnds(story: Story): Extension {
  return aroundEdit.of(({ changes, newDoc }) => ({
    before() {},
    after() {
      const ends: number[] = [];
      changes.iterChanges((_from, _to, start, end, inserted) => {
        const text = inserted.toString();
        if (!text.includes("\t")) return;
        // A tab or a line break that comes first ends an old cell, unless it opens its row.
        const isNew = (at: number) => at > start || newDoc.lineAt(at).from === at;
        for (const { index } of text.matchAll(/\t|\r?\n/g))
          if (isNew(start + index)) ends.push(start + index);
        if (/^[\t\r\n]?$/.test(newDoc.sliceString(end, end + 1))) ends.push(end);
      });
      for (const at of ends.length <= MOST_AT_ONCE ? ends : []) {
        if (!story.hasRoomForMark || !isRow(story.formatting, newDoc.lineAt(at))) continue;
        story.insert(at, "\t");
        story.delete(at, at + 1);
      }
    },
  }));
}
