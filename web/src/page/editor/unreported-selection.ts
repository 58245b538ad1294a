import { type Extension, Prec, type TransactionSpec } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";
import type { Story } from "../../laptop";

/** Not CodeMirror's public interface. `exact-deletes.test.ts` fails if it is renamed. */
interface AndroidInput {
  readonly inputState: { endAndroidSelection(): void };
  readonly observer: { delayedFlush: number; forceFlush(): void };
}

/**
 * Has CodeMirror take the browser's selection now, and returns whether that was news.
 *
 * A browser reports a selection made by a finger, a menu or a script in a task of its own, which
 * other work can overtake. Until then CodeMirror has the selection before it, so an edit would
 * replace the wrong words, and a redraw would put that one back. Only a key makes it look for itself.
 */
export function readSelection(view: EditorView): boolean {
  if (view.root.activeElement !== view.contentDOM) return false;
  const { selection } = view.state;
  const { observer } = view as unknown as AndroidInput;
  document.dispatchEvent(new Event("selectionchange"));
  // On Android it would take a caret in place of a selection only at the next frame.
  if (!selection.main.empty && !view.compositionStarted && observer.delayedFlush >= 0)
    observer.forceFlush();
  return !view.state.selection.eq(selection);
}

/**
 * The same, just before an edit. On Android, CodeMirror leaves the browser's caret alone for a second
 * after a selection has grown, since a finger may be dragging it. The edit would then lose the caret.
 */
export function readFinalSelection(view: EditorView): boolean {
  const isNews = readSelection(view);
  (view as unknown as AndroidInput).inputState.endAndroidSelection();
  return isNews;
}

/** Dispatches what the user did not ask for, such as new highlights, and keeps their selection. */
export function redraw(view: EditorView, spec: TransactionSpec = {}): void {
  readSelection(view);
  view.dispatch(spec);
}

/**
 * A keyboard that deletes back from the caret selects the letters first, which is no choice of the
 * user's. A delete that ends anywhere else shows that the user has moved.
 */
function deletesElsewhere(event: InputEvent, view: EditorView): boolean {
  if (event.inputType !== "deleteContentBackward" || view.compositionStarted) return false;
  // Only Chromium's shadow roots have a selection, and only Chromium on Android needs this.
  const selection = (view.root as Partial<Document>).getSelection?.();
  if (!selection?.rangeCount) return false;
  const { endContainer, endOffset } = selection.getRangeAt(0);
  const { empty, head } = view.state.selection.main;
  return !empty || view.posAtDOM(endContainer, endOffset) !== head;
}

/** Reads the selection before colleagues' edits, Backspace and the clipboard. `exactDeletes` does for typing. */
export function keepSelectionCurrent(story: Story): Extension {
  const read = (_: Event, view: EditorView) => void readFinalSelection(view);
  return [
    ViewPlugin.define((view) => {
      // On Android, CodeMirror shows Backspace to no handler, and then deletes at its own selection.
      const onKey = (event: KeyboardEvent) => {
        if (event.key === "Backspace" && !view.compositionStarted) read(event, view);
      };
      view.dom.addEventListener("keydown", onKey, true);
      return { destroy: story.beforeArrival(() => readSelection(view)) };
    }),
    Prec.highest(
      EditorView.domEventObservers({
        beforeinput: (event, view) => void (deletesElsewhere(event, view) && read(event, view)),
        cut: read,
        copy: read,
        paste: read,
        // An input method replaces the selection, so CodeMirror may delete the one that it knows.
        compositionstart: (_, view) =>
          void (view.state.selection.main.empty || readFinalSelection(view)),
      }),
    ),
  ];
}
