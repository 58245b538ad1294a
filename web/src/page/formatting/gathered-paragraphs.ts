import type { ChangeSpec, Line, Text } from "@codemirror/state";
import type { Range } from "../anchored-range";
import type { Look } from "./patches";
import { endOf, type ParagraphStyles, rowBeside, tabs, widthOf } from "./table";

/**
 * What makes one list or table of the paragraphs in a range. The empty lines between them go, since each
 * would end it and restart its numbers, and rows are padded to their full width.
 */
export function gathering(
  doc: Text,
  styles: ParagraphStyles,
  { from, to }: Range,
  style: Look,
): ChangeSpec[] {
  if (style !== "bullet" && style !== "number" && style !== "row") return [];
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  const lines = Array.from({ length: last.number - first.number + 1 }, (_, index) =>
    doc.line(first.number + index),
  );
  const isEmpty = ({ text }: Line) => /^[^\S\t]*$/.test(text);
  const inner = lines.slice(
    lines.findIndex((line) => !isEmpty(line)),
    lines.findLastIndex((line) => !isEmpty(line)) + 1,
  );
  const beside = [rowBeside(doc, styles, first, -1), rowBeside(doc, styles, last, 1)];
  const width = widthOf([...inner, ...beside.filter((each) => each !== undefined)]);
  return inner.flatMap<ChangeSpec>((line) => {
    if (isEmpty(line)) return { from: line.from, to: line.to + 1 };
    const insert = style === "row" ? tabs(width - widthOf([line])) : "";
    return insert ? { from: endOf(line), insert } : [];
  });
}
