import type { Text } from "@codemirror/state";
import type { Step, Story } from "../../laptop";
import { rowBeside, tableAround } from "../formatting/table";
import { had } from "./steps";
import type { Wording } from "./wordings";

/** A column's command changes every row, so this many on each side of a card show whether there was one. */
const ROWS_COMPARED = 20;

/**
 * Whether keeping a wording could put cells under other headings. A wording has the columns of its writer's screen.
 * So one that adds or removes a tab fits only if the table's other rows still have the tabs that they had there.
 */
export function shiftsCells(story: Story, doc: Text, { splices, screen }: Wording): boolean {
  if (!splices.some(({ from, to, insert }) => (doc.sliceString(from, to) + insert).includes("\t")))
    return false;
  const { formatting, replica } = story;
  const first = doc.lineAt(splices[0]?.from ?? 0);
  const last = doc.lineAt(splices.at(-1)?.to ?? 0);
  const others = [rowBeside(doc, formatting, first, -1), rowBeside(doc, formatting, last, 1)]
    .flatMap((row) => (row ? tableAround(doc, formatting, row, ROWS_COMPARED) : []))
    .filter(({ number }) => number < first.number || number > last.number);
  const wasSeen = (step: Step) => had(replica, screen, step);
  let isAnyCompared = false;
  for (const row of others) {
    /** For each line that the row was or is, whether each of its tabs stands on the screen, and now. */
    const lines: { was: boolean; now: boolean }[][] = [[]];
    for (const stretch of story.stretches(row.from, row.to)) {
      const now = stretch.length > 0;
      let at = stretch.at;
      for (const [index, character] of [...stretch.text].entries()) {
        const isInRow = row.from <= at && at < row.to + Number(!now);
        if (now) at += character.length;
        if (!isInRow || (character !== "\t" && character !== "\n")) continue;
        const was = stretch.stepsOn(index).every((step, deed) => wasSeen(step) === (deed === 0));
        if (character === "\t" && (was || now)) lines.at(-1)?.push({ was, now });
        else if (character === "\n" && was) lines.push([]);
      }
    }
    // A row that has been added or deleted whole says nothing of the columns.
    for (const tabs of lines.filter((tabs) => tabs.some(({ was, now }) => was && now))) {
      if (tabs.some(({ was, now }) => was !== now)) return true;
      isAnyCompared = true;
    }
  }
  return others.length > 0 && !isAnyCompared;
}
