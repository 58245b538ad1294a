import type { Extension } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";

const GAP_PIXELS = 32;

/** Notices float over the foot of the text. This keeps the line that is being written out from under them. */
export function caretAboveNotices(notices: HTMLElement): Extension {
  let height = 0;
  const watch = (view: EditorView) => {
    const onResize = () => {
      const { top, bottom } = notices.getBoundingClientRect();
      height = bottom - top;
      const { head } = view.state.selection.main;
      const caret = height > 0 && view.hasFocus && view.coordsAtPos(head);
      if (caret && top < caret.bottom && caret.top < bottom)
        view.dispatch({ effects: EditorView.scrollIntoView(head) });
    };
    new ResizeObserver(onResize).observe(notices);
    return {};
  };
  return [
    ViewPlugin.define(watch),
    EditorView.scrollMargins.of(() => ({ bottom: height + GAP_PIXELS })),
  ];
}
