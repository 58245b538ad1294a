import { isolateHistory } from "@codemirror/commands";
import type { EditorState, Line, Text } from "@codemirror/state";
import type { EditorView, KeyBinding } from "@codemirror/view";
import { type Layer, layerOf, ON, type Story, type Style } from "../../laptop";
import { alreadyChosen } from "../editor/exact-deletes";
import { wantedText } from "../editor/joint-edit";
import type { Range } from "../review/sentences";
import { type Looks, looksAt } from "./edit-plan";
import { gathering } from "./gathered-paragraphs";
import { choose, pendingLooks } from "./kept-formatting";
import { type Look, patch, patchesGiving } from "./patches";
import { isRow, type ParagraphStyles, rowBeside, tableAround, widthOf } from "./table";

/** The toolbar judges a longer selection by this much of it, since it looks after every change. */
const JUDGED_LENGTH = 2_000;

/** The styles at the caret, or of the selection's first paragraph. */
export function selectedLooks(story: Story, state: EditorState): Looks {
  const wanted = state.facet(wantedText)[0]?.(state);
  const {
    doc,
    styles: formatting,
    selection,
  } = wanted?.selection
    ? { ...wanted, selection: wanted.selection }
    : { doc: state.doc, styles: story.formatting, selection: state.selection.main };
  const { from, to } = selection;
  const start =
    from + Math.max(0, doc.sliceString(from, Math.min(to, from + JUDGED_LENGTH)).search(/[^\r\n]/));
  const line = doc.lineAt(start);
  return {
    ...looksAt(formatting, doc, {
      from: start,
      to: Math.min(to, line.to, start + JUDGED_LENGTH),
    }),
    paragraph: formatting.paragraphStyle(line.from, line.to),
    ...state.field(pendingLooks),
  };
}

/** Gives a range a look. If there are no characters to take it, it waits for the next key. */
export function setLook(
  story: Story,
  view: EditorView,
  { from, to }: Range,
  layer: Layer,
  look: Look,
): boolean {
  const { doc, readOnly } = view.state;
  if (readOnly) return false;
  // A selection that ends where a paragraph starts has nothing of that one.
  const range = { from, to: from < to && doc.lineAt(to).from === to ? to - 1 : to };
  if (range.to === from && (layer !== "paragraph" || doc.lineAt(from).length === 0))
    view.dispatch({ effects: choose.of({ [layer]: look }) });
  else
    view.dispatch({
      changes: layer === "paragraph" ? gathering(doc, story.formatting, range, look) : [],
      effects: patchesGiving(story.formatting, doc, range, layer, look).map((each) =>
        patch.of(each),
      ),
      annotations: [isolateHistory.of("full"), alreadyChosen.of(true)],
    });
  return true;
}

/**
 * Whether a paragraph style for this range would take some rows out of a table, and leave others.
 * A later change of columns would then miss them.
 */
export function splitsTable(styles: ParagraphStyles, doc: Text, { from, to }: Range): boolean {
  const last = doc.lineAt(from < to && doc.lineAt(to).from === to ? to - 1 : to);
  const goesOn = (line: Line, way: -1 | 1) =>
    isRow(styles, line) &&
    rowBeside(doc, styles, line, way) !== undefined &&
    widthOf(tableAround(doc, styles, line)) > 1;
  return goesOn(doc.lineAt(from), -1) || goesOn(last, 1);
}

export function toggle(story: Story, view: EditorView, style: Style): boolean {
  const layer = layerOf(style);
  const look = layer === "paragraph" ? style : ON;
  const isOn = selectedLooks(story, view.state)[layer] === look;
  return setLook(story, view, view.state.selection.main, layer, isOn ? undefined : look);
}

/** Whether a key may take this style off. A row's cells would be left with nothing to keep them apart. */
export function comesOffByKey(
  style: Look,
  styles: ParagraphStyles,
  doc: Text,
  line: Line,
): boolean {
  return (
    !!style && !(style === "row" && (line.text.includes("\t") || splitsTable(styles, doc, line)))
  );
}

/** Backspace at a paragraph's start takes its style off, and so does Enter in an empty one. */
export function paragraphKeys(story: Story): KeyBinding[] {
  const makePlain = (mustBeEmpty: boolean) => (view: EditorView) => {
    const { main } = view.state.selection;
    const line = view.state.doc.lineAt(main.from);
    if (main.to > line.from || (mustBeEmpty && line.length > 0)) return false;
    return (
      comesOffByKey(
        selectedLooks(story, view.state).paragraph,
        story.formatting,
        view.state.doc,
        line,
      ) && setLook(story, view, main, "paragraph", undefined)
    );
  };
  return [
    { key: "Backspace", run: makePlain(false) },
    { key: "Enter", run: makePlain(true) },
  ];
}
