/**
 * A node refuses to sign off a table in which people's edits crossed, until an editor has checked it. Only the node
 * judges that. This shows each such table as it would go out, and writes the check that the node asks for.
 */
import type { Story } from "../../laptop";
import { decodeReviewEvent } from "../../laptop/review-codec";
import { openDialog } from "../dialog";
import { ReadOnlyView } from "../editor/read-only-view";
import { button, element } from "../element";
import { ReviewAnnotations } from "../review/review-annotations";
import { styledExcerpt } from "./formatting-to-approve";
import { type CrossedTable, TableRefusal } from "./sign-offs";
import type { VersionedText } from "./versioned-text";
import { warning } from "./warning";

const CHECKED = "Your check is recorded. Nothing was sent: send again.";
const OUTDATED =
  "Your check is recorded, but you have edited since. Close this, and sign off again.";

/**
 * Asks about the tables of a refusal, one after another. Any other failure is left alone.
 *
 * @param onChecked is given what to tell the editor, once all are checked
 */
export function askToCheckTables(
  failure: unknown,
  story: Story,
  words: VersionedText,
  onChecked: (status: string) => void,
): void {
  const ask = ([table, ...others]: readonly CrossedTable[], isIncluded: boolean): void => {
    if (!table) return void onChecked(isIncluded ? CHECKED : OUTDATED);
    showTable(words, table, () => ask(others, check(story, words, table) && isIncluded));
  };
  if (failure instanceof TableRefusal) ask(failure.tables, true);
}

/** Says whether the words' version now has the check. */
function check(story: Story, words: VersionedText, table: CrossedTable): boolean {
  const asked = decodeReviewEvent(JSON.stringify({ check: table.check }));
  const known = story.annotations.length;
  if (asked?.kind === "check") new ReviewAnnotations(story).check(asked.ranges, true);
  return words.include(story.annotations.slice(known));
}

function showTable(words: VersionedText, table: CrossedTable, onRight: () => void): void {
  const range = { from: positionIn(words.text, table.from), to: positionIn(words.text, table.to) };
  const shown = new ReadOnlyView("Table to check");
  const confirm = () => {
    dialog.close();
    onRight();
  };
  const dialog = openDialog(
    "sign-off",
    "Check this table",
    warning(
      "People changed this table unaware of each other.",
      "A figure may be in the wrong row or column, or joined to another. Read every row against its source. To mend it, go back and close the sign-off.",
    ),
    shown.element,
    element(
      "div",
      { class: "dialog-actions" },
      button({ class: "button" }, () => dialog.close(), "Go back"),
      button({ class: "button primary" }, confirm, "The table is right"),
    ),
  );
  shown.show(words.text.slice(range.from, range.to), styledExcerpt(words, range));
  dialog.addEventListener("close", () => shown.view.destroy());
}

/** A node counts code points, and the editor UTF-16 units. */
function positionIn(text: string, codePoints: number): number {
  let at = 0;
  for (let left = codePoints; left > 0; left--) at += (text.codePointAt(at) ?? 0) > 0xffff ? 2 : 1;
  return at;
}
