import type { Extension, Line, Text } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";
import { RIGHT_TO_LEFT } from "../writing-systems";
import { forVisibleLines } from "./visible-lines";

/** Bounds the work at each key, in a paragraph of figures or among many blank lines. */
const MAX_SCANNED = 1_000;
const ISOLATED = /[\u2066-\u2068][^\u2069]*\u2069?/g;
const LETTER_OR_MARK = /[\p{L}\u200e\u200f\u061c]/u;
const RIGHT_TO_LEFT_LINE = Decoration.line({ attributes: { dir: "rtl" } });

/**
 * Gives each paragraph the direction of its first letter. The layout and the keys both follow `dir`,
 * so Home, End and the arrows agree with the screen.
 */
export const textDirection: Extension = [
  EditorView.perLineTextDirection.of(true),
  EditorView.decorations.of(
    forVisibleLines((line, doc) => isRightToLeft(line, doc) && RIGHT_TO_LEFT_LINE.range(line.from)),
  ),
];

/** A blank line goes with the paragraph above, or an arrow key would turn back at it. */
function isRightToLeft(line: Line, doc: Text): boolean {
  const start = Math.max(0, line.from - MAX_SCANNED);
  const { text } = /\S/.test(line.text)
    ? line
    : doc.lineAt(start + doc.sliceString(start, line.from).trimEnd().length);
  return startsRightToLeft(text);
}

export function startsRightToLeft(text: string): boolean {
  const [first = ""] = LETTER_OR_MARK.exec(text.slice(0, MAX_SCANNED).replace(ISOLATED, "")) ?? [];
  return first === "\u200f" || RIGHT_TO_LEFT.test(first);
}
