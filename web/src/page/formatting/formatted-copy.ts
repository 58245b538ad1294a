import type { Extension, Text } from "@codemirror/state";
import { ViewPlugin } from "@codemirror/view";
import {
  type FormattedText,
  htmlOf,
  layerOf,
  type Span,
  STYLES,
  spansBetween,
  takes,
} from "../../laptop";
import type { Range } from "../review/sentences";
import { FROM_FIRST_CELL } from "./pasted-cells";
import { type Styles, spansIn } from "./patches";
import { cellAt, endOf } from "./table";
import type { Edit } from "./table-rule";

/** HTML would lose blank lines and exact spaces, so a copy also has the text and its spans. */
const OWN_TYPE = "application/x-quillhouse+json";
/** Says that a copy is a rectangle of whole cells, which its text may not show. */
const CELLS_TYPE = "application/x-quillhouse-cells";

/** Adds the formatting to the plain text that a view has put on the clipboard, or in a drag. */
export function formattedCopy(copyIn: (doc: Text, range: Range) => FormattedText): Extension {
  return ViewPlugin.define((view) => {
    const listening = new AbortController();
    const { signal } = listening;
    let copied: FormattedText;
    let isCells = false;
    const read = () => {
      const { doc, selection } = view.state;
      copied = copyIn(doc, selection.main.empty ? doc.lineAt(selection.main.head) : selection.main);
      isCells = isRectangle(doc, selection.main);
    };
    const write = (event: ClipboardEvent | DragEvent) => {
      const data = "clipboardData" in event ? event.clipboardData : event.dataTransfer;
      if (data?.getData("text/plain") !== copied.text) return;
      if (copied.spans.length > 0) putOnClipboard(data, copied);
      if (isCells && event.type !== "dragstart") data.setData(CELLS_TYPE, "true");
    };
    for (const type of ["copy", "cut", "dragstart"] as const) {
      // A cut has deleted the words by the time that it bubbles.
      view.dom.addEventListener(type, read, { capture: true, signal });
      view.dom.addEventListener(type, write, { signal });
    }
    return { destroy: () => listening.abort() };
  });
}

/** Whole rows at the story's end have no line break to take along, so they are taken for rows and not for cells. */
function isRectangle(doc: Text, { from, to }: Range): boolean {
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  const lines = () => doc.sliceString(first.from, last.to).split("\n");
  if (from === to || !first.text.includes("\t")) return false;
  if (from === first.from && to === endOf(last))
    return to < doc.length && lines().every((line) => line.includes("\t"));
  return to <= first.to && cellAt(first, from).from === from && cellAt(first, to).to === to;
}

export function hasOwnCells(data: DataTransfer): boolean {
  return data.types.includes(CELLS_TYPE);
}

export function putOnClipboard(data: DataTransfer, copied: FormattedText): void {
  data.setData("text/plain", copied.text);
  if (copied.spans.length === 0) return;
  data.setData("text/html", htmlOf(copied));
  data.setData(OWN_TYPE, JSON.stringify(copied));
}

/** What an editor copied. Any page can write this type, so it counts only if it has the plain text's words. */
export function ownCopyIn(data: DataTransfer): FormattedText | undefined {
  try {
    const { text, spans }: FormattedText = JSON.parse(data.getData(OWN_TYPE));
    const isSound = ({ from, to, style, value }: Span) =>
      Number.isInteger(from) &&
      Number.isInteger(to) &&
      0 <= from &&
      to <= text.length &&
      STYLES.includes(style) &&
      (takes(style, value) || (style === "row" && value === FROM_FIRST_CELL)) &&
      (value + text.slice(from, to)).isWellFormed();
    const isSame = text.replaceAll("\r", "") === data.getData("text/plain").replaceAll("\r", "");
    return isSame && spans.every(isSound) ? { text, spans } : undefined;
  } catch {
    return undefined;
  }
}

/** Some words from within one paragraph do not take its style along. */
export function copyOf(formatting: Styles, doc: Text, { from, to }: Range): FormattedText {
  const text = doc.sliceString(from, to);
  const spans = spansIn(formatting, doc, { from, to }).filter(
    (span) =>
      layerOf(span.style) !== "paragraph" ||
      span.to - span.from <= text.length ||
      text.includes("\n"),
  );
  const hasLines = text.includes("\n");
  const told = spans.map((span) =>
    span.style === "row" && hasLines && span.from >= from
      ? { ...span, value: FROM_FIRST_CELL }
      : span,
  );
  return { text, spans: spansBetween(told, from, to, 0).sort((a, b) => a.from - b.from) };
}

/** Gives the words that a drag inserts the formatting of those that it deletes. */
export function asMoved(formatting: Styles, doc: Text, edits: Edit[]): Edit[] {
  const dragged = edits.find(({ text }) => text === "");
  if (!dragged) return edits;
  const words = copyOf(formatting, doc, dragged);
  return edits.map((each) => (each === dragged ? each : { ...each, ...words }));
}
