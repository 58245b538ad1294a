import type { Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import type { FormattedText, Story } from "../../laptop";
import { drawId } from "../../laptop/store/logs";
import { ownCopyIn } from "../formatting/formatted-copy";
import { isRow } from "../formatting/table";
import { filtered, insertion } from "./insertion";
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
  const textOf = (data: DataTransfer): FormattedText => {
    const own = isBody && ownCopyIn(data);
    if (own) return own;
    const { text, spans, doubt } = spellOut(
      plainTextOf(data),
      data.getData("text/html"),
      isBody ? "body" : "lines",
    );
    if (doubt) onDoubt(doubt);
    return { text, spans: isBody ? spans : [] };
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
        const pasted = filtered(textOf(clipboardData), state);
        const line = state.doc.lineAt(state.selection.main.to);
        // One cell is no table, so outside a row nothing else would take off the line break that ends it.
        const isLoneCell =
          /<table/i.test(clipboardData.getData("text/html")) &&
          !(isBody && isRow(story.formatting, line));
        const text = isLoneCell ? pasted.text.replace(/^([^\t\n]+)\n$/, "$1") : pasted.text;
        // Some programs put a space or a line break beside a picture.
        if ((clipboardData.files.length > 0 ? text.trim() : text) === "") onRefused(NO_TEXT);
        else
          view.dispatch(insertion(story, state, state.selection.main, { ...pasted, text }, false), {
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
        const dropped = textOf(dataTransfer);
        if (dropped.spans.length === 0 && dropped.text === dataTransfer.getData("text/plain"))
          return false;
        dropText(story, dropped, event, view);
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
