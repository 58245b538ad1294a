import type { EditorState, TransactionSpec } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { type FormattedText, layerOf, type Story, spansBetween } from "../../laptop";
import { formattedAs } from "../formatting/edit-plan";
import { isRow } from "../formatting/table";
import type { Range } from "../review/sentences";

/** A filter must see these together: a CRLF, the halves of a character, and a control with its neighbours. */
const INSEPARABLE = /^(\r\n|[^\0-\uffff]|.?[^\P{Cc}\t\r\n]+.?)/u;
const LOOK_AHEAD = 64;

/** What the editor's filters leave of pasted text. They are given it in parts, so that its spans can follow. */
export function filtered({ text, spans }: FormattedText, state: EditorState): FormattedText {
  const filters = state.facet(EditorView.clipboardInputFilter);
  const ends = [...new Set(spans.flatMap(({ from, to }) => [from, to]))].sort((a, b) => a - b);
  const moved = new Map<number, number>();
  let [clean, done] = ["", 0];
  for (const end of [...ends, text.length]) {
    const [together = " "] =
      (end > 0 && INSEPARABLE.exec(text.slice(end - 1, end + LOOK_AHEAD))) || [];
    const whole = Math.max(done, end - 1 + together.length);
    clean += filters.reduce((each, filter) => filter(each, state), text.slice(done, whole));
    moved.set(end, clean.length);
    done = whole;
  }
  return {
    text: clean,
    spans: spans.map((span) => ({
      ...span,
      from: moved.get(span.from) ?? 0,
      to: moved.get(span.to) ?? 0,
    })),
  };
}

/**
 * Puts text in place of a range. A pasted list or table is kept apart from the words beside it, or its
 * first item would join their paragraph, and its second be numbered 1. In a row, `keepingCells` decides.
 */
export function insertion(
  { formatting }: Story,
  { doc }: EditorState,
  { from, to }: Range,
  { text, spans }: FormattedText,
  isSelected: boolean,
): TransactionSpec {
  const starts = spans
    .filter(({ style }) => layerOf(style) === "paragraph")
    .map((span) => span.from);
  const [firstEnd, lastStart] = [text.indexOf("\n"), text.lastIndexOf("\n")];
  const apart = (at: number, edge: "from" | "to") =>
    at === doc.lineAt(at)[edge] || isRow(formatting, doc.lineAt(at)) ? "" : "\n";
  const before = starts.some((at) => at < firstEnd) ? apart(from, "from") : "";
  const after = lastStart >= 0 && starts.some((at) => at > lastStart) ? apart(to, "to") : "";
  const insert = before + text + after;
  const head = from + insert.length;
  return {
    changes: { from, to, insert },
    selection: { anchor: isSelected ? from : head, head },
    annotations:
      spans.length > 0
        ? formattedAs.of({ spans: spansBetween(spans, 0, text.length, from + before.length) })
        : [],
  };
}
