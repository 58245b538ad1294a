import { EditorState, type Extension, type Transaction } from "@codemirror/state";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import type { Story } from "../../laptop";
import { FIELD_LABELS } from "../fields";
import { figure } from "../format";
import { type EditorOptions, mountBound } from "./editor";

/** In code points. Merged edits can exceed these; the user may then edit but not lengthen. */
const MAX_LENGTHS = { headline: 300, note: 4_000 };

const LINE_BREAKS = /[\n\r\v\f\u0085\u2028\u2029]/g;

/** Puts an editor for the headline inside `host`. It is one line, and Enter calls `onEnter`. */
export function mountHeadline(
  host: HTMLElement,
  headline: Story,
  options: EditorOptions,
  onEnter: () => void,
): EditorView {
  const leave = () => {
    onEnter();
    return true;
  };
  return mountBound(host, headline, options, [
    shortText("headline", options),
    placeholder(options.readOnly ? "No headline" : "Headline"),
    EditorView.contentAttributes.of({ "aria-multiline": "false", enterkeyhint: "next" }),
    keymap.of([{ key: "Enter", run: leave, shift: leave }]),
    EditorView.clipboardInputFilter.of((text) => text.split(LINE_BREAKS).filter(Boolean).join(" ")),
    EditorState.transactionFilter.of(withSpacesForLineBreaks),
  ]);
}

/** Puts an editor for the note to editors inside `host`. */
export function mountNote(host: HTMLElement, note: Story, options: EditorOptions): EditorView {
  return mountBound(host, note, options, [
    shortText("note", options),
    placeholder(options.readOnly ? "None" : "Add a note for clients’ editors"),
    EditorView.contentAttributes.of({ "aria-description": "Goes to clients with the story." }),
  ]);
}

function shortText(name: keyof typeof MAX_LENGTHS, { onRefused }: EditorOptions): Extension {
  const max = MAX_LENGTHS[name];
  return [
    EditorView.editorAttributes.of({ class: `short ${name}` }),
    EditorView.contentAttributes.of({ "aria-label": FIELD_LABELS[name] }),
    EditorState.transactionFilter.of((transaction) => {
      const { startState, newDoc } = transaction;
      if (newDoc.length <= Math.max(max, startState.doc.length)) return transaction;
      const length = [...newDoc.toString()].length;
      if (length <= max) return transaction;
      onRefused(
        `A ${name} has at most ${figure(max)} characters, and this would make ${figure(length)}.`,
      );
      return [];
    }),
  ];
}

/** For the line breaks that come neither by a key nor by the clipboard, such as dictated ones. */
function withSpacesForLineBreaks(transaction: Transaction) {
  const changes: { from: number; to: number; insert: string }[] = [];
  transaction.changes.iterChanges((_from, _to, at, _end, inserted) => {
    for (const { index } of inserted.toString().matchAll(LINE_BREAKS)) {
      changes.push({ from: at + index, to: at + index + 1, insert: " " });
    }
  });
  return changes.length === 0 ? transaction : [transaction, { changes, sequential: true }];
}
