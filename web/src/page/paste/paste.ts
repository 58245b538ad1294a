import type { EditorState, Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import type { FormattedText, Story } from "../../laptop";
import { drawId } from "../../laptop/store/logs";
import { wantedText } from "../editor/joint-edit";
import { ownCopyIn } from "../formatting/formatted-copy";
import { cellAt, isRow } from "../formatting/table";
import type { Range } from "../review/sentences";
import { filtered, insertion } from "./insertion";
import { intoCells } from "./into-cells";
import { spellOut } from "./spell-out";
import { readTextFiles } from "./text-files";

/** Names the editor in which a drag began. */
const SOURCE_TYPE = "application/x-quillhouse-source";
const NO_TEXT = "The clipboard has no text. A story cannot hold a picture or a file.";

export interface PasteListener {
  onRefused(reason: string): void;
  /** The text was pasted, but may not state what its source did. */
  onDoubt(doubt: string): void;
}

/**
 * Turns what is pasted or dropped into text that states the same facts, or refuses it and
 * changes nothing.
 */
export function truthfulPaste({ onRefused, onDoubt }: PasteListener, story: Story): Extension {
  const isBody = story.sectionName === "body";
  const editorId = drawId();
  /** The text, or why it is refused. It goes to `dropAt`, or else in place of the selection. */
  const textOf = (
    data: DataTransfer,
    state: EditorState,
    dropAt?: Range,
  ): FormattedText | string => {
    const [plain, html] = [plainTextOf(data), data.getData("text/html")];
    const cell = isBody && cellUnder(story, state, dropAt);
    const own = isBody && !cell && ownCopyIn(data);
    if (own) return own;
    const spelled = cell
      ? intoCells(data, plain, cell.isCaret ? cell : undefined)
      : spellOut(plain, html, isBody ? "body" : "lines");
    if (typeof spelled === "string") return spelled;
    if (spelled.doubt) onDoubt(spelled.doubt);
    // One cell is no table, so outside a row nothing else would take off the line break that ends it.
    const isLoneCell = !cell && /<table/i.test(html);
    const text = isLoneCell ? spelled.text.replace(/^([^\t\r\n]+)(\r\n?|\n)$/, "$1") : spelled.text;
    return { text, spans: isBody ? spelled.spans : [] };
  };
  return [
    EditorView.clipboardInputFilter.of(withoutControls),
    EditorView.domEventObservers({
      dragstart({ dataTransfer }) {
        // The browser adds the page's highlights, which are no part of the text.
        dataTransfer?.clearData("text/html");
        dataTransfer?.setData(SOURCE_TYPE, editorId);
      },
    }),
    EditorView.domEventHandlers({
      paste({ clipboardData }, view) {
        const { state } = view;
        if (!clipboardData || state.readOnly) return false;
        const given = textOf(clipboardData, state);
        const pasted = typeof given === "string" ? given : filtered(given, state);
        if (typeof pasted === "string") onRefused(pasted);
        // Some programs put a space or a line break beside a picture.
        else if ((clipboardData.files.length > 0 ? pasted.text.trim() : pasted.text) === "")
          onRefused(NO_TEXT);
        else
          view.dispatch(insertion(story, state, state.selection.main, pasted, false), {
            userEvent: "input.paste",
            scrollIntoView: true,
          });
        return true;
      },
      drop(event, view) {
        const { dataTransfer } = event;
        if (!dataTransfer || view.state.readOnly) return false;
        if (dataTransfer.files.length > 0) {
          readTextFiles([...dataTransfer.files]).then(
            (text) => dropText(story, { text, spans: [] }, event, view),
            (refusal: Error) => onRefused(refusal.message),
          );
          return true;
        }
        // CodeMirror moves a passage of this text, unless this key is held.
        const isCopy = /Mac/.test(navigator.platform) ? event.altKey : event.ctrlKey;
        if (dataTransfer.getData(SOURCE_TYPE) === editorId && !isCopy) return false;
        const from = view.posAtCoords({ x: event.clientX, y: event.clientY }, false);
        const dropped = textOf(dataTransfer, view.state, { from, to: from });
        if (typeof dropped === "string") onRefused(dropped);
        else if (dropped.spans.length === 0 && dropped.text === dataTransfer.getData("text/plain"))
          return false;
        else dropText(story, dropped, event, view);
        return true;
      },
    }),
  ];
}

/** The same for the page's other boxes, such as a comment. One of a single line gets no addresses. */
export function spellOutPastesInBoxes(onDoubt: (doubt: string) => void): void {
  addEventListener("paste", (event) => {
    const [box] = event.composedPath();
    const hasLines = box instanceof HTMLTextAreaElement;
    if (!event.clipboardData || !(hasLines || box instanceof HTMLInputElement)) return;
    const plain = plainTextOf(event.clipboardData);
    const { text, doubt } = spellOut(
      plain,
      event.clipboardData.getData("text/html"),
      hasLines ? "lines" : "line",
    );
    if (doubt) onDoubt(doubt);
    if (text === plain && text !== "") return;
    event.preventDefault();
    // Unlike setting the value, this is an edit that the box reports, and can undo.
    if (text !== "")
      document.execCommand("insertText", false, hasLines ? text : text.replace(/\s+/g, " "));
  });
}

/** The cell in which a drop or the selection begins, if any. A paste over the whole story is in none. */
function cellUnder(story: Story, state: EditorState, dropAt: Range | undefined) {
  const wanted = dropAt ? undefined : state.facet(wantedText)[0]?.(state);
  const { doc, styles } = wanted?.selection ? wanted : { doc: state.doc, styles: story.formatting };
  const { from, to } = dropAt ?? wanted?.selection ?? state.selection.main;
  const row = doc.lineAt(from);
  if (!isRow(styles, row) || to - from === doc.length) return undefined;
  const cell = cellAt(row, from);
  const [before, after] = [doc.sliceString(cell.from, from), doc.sliceString(from, cell.to)];
  return { before, after, isCaret: from === to };
}

function plainTextOf(data: DataTransfer): string {
  return data.getData("text/plain") || (data.files.length > 0 ? "" : data.getData("text/uri-list"));
}

/** Every kind of line break becomes a new paragraph. Other controls go, but never join two figures. */
function withoutControls(text: string): string {
  return text
    .replace(/^\ufeff/, "")
    .replace(/\r\n|[\r\v\f\u0085\u2028\u2029]/g, "\n")
    .replace(/(?<=\p{Nd})[^\P{Cc}\t\n]+(?=\p{Nd})/gu, " ")
    .replace(/[^\P{Cc}\t\n]/gu, "")
    .toWellFormed();
}

function dropText(
  story: Story,
  text: FormattedText,
  { clientX, clientY }: DragEvent,
  view: EditorView,
): void {
  const from = view.posAtCoords({ x: clientX, y: clientY }, false);
  view.focus();
  view.dispatch(
    insertion(story, view.state, { from, to: from }, filtered(text, view.state), true),
    {
      userEvent: "input.drop",
    },
  );
}
