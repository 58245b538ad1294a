import { EditorState, type Extension, Transaction } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";

/** A shorter paragraph cannot hide much of itself above the screen. */
const LONG_PARAGRAPH = 1_000;
/** A character that is pushed further than this may be out of the part that is drawn. */
const FAR = 500;

/** A character near the top of the screen. */
interface Hold {
  /** Of its paragraph. */
  start: number;
  position: number;
  /** As last measured: how far it was from `start`, in characters and in pixels, and from the top. */
  offset: number;
  pixels: number;
  screenPixels: number;
}

/**
 * Holds the text still inside a long paragraph. CodeMirror holds the start of the topmost one,
 * which may be many screens up, with others typing in between.
 *
 * @param topMargin what the editor's `scrollMargins` keep free
 */
export function steadiness(topMargin: number): Extension {
  let hold: Hold | undefined;

  /** How far the held character has moved since the last look. It then takes a new hold. */
  const drift = (view: EditorView): number => {
    const pixels = hold && pixelsBetween(view, hold.start, hold.position);
    const moved = hold && pixels !== undefined ? Math.round(pixels - hold.pixels) : 0;
    hold = holdAt(view, moved);
    return moved;
  };
  const check = {
    key: drift,
    read: drift,
    write(pixels: number, view: EditorView) {
      if (pixels !== 0) view.scrollDOM.scrollTop += pixels;
    },
  };

  return [
    ViewPlugin.define(() => ({
      update({ view, changes, geometryChanged, viewportChanged }) {
        if (hold) {
          hold.start = changes.mapPos(hold.start, -1);
          hold.position = changes.mapPos(hold.position, 1);
        }
        if (geometryChanged || viewportChanged) view.requestMeasure(check);
      },
    })),
    EditorView.domEventObservers({ scroll: (_, view) => view.requestMeasure(check) }),
    EditorState.transactionExtender.of((transaction) => {
      if (!hold || !transaction.annotation(Transaction.remote)) return null;
      const { changes } = transaction;
      const position = changes.mapPos(hold.position, 1);
      if (Math.abs(position - changes.mapPos(hold.start, -1) - hold.offset) < FAR) return null;
      const yMargin = hold.screenPixels - topMargin;
      return { effects: EditorView.scrollIntoView(position, { y: "start", yMargin }) };
    }),
  ];
}

/** @param scrolled how far the text is about to be scrolled */
function holdAt(view: EditorView, scrolled: number): Hold | undefined {
  const screen = view.scrollDOM.getBoundingClientRect();
  const y = screen.top + scrolled + view.defaultLineHeight;
  const paragraph = view.lineBlockAtHeight(y - view.documentTop);
  if (paragraph.length < LONG_PARAGRAPH) return undefined;
  const start = paragraph.from;
  const position = view.posAtCoords({ x: (screen.left + screen.right) / 2, y }, false);
  const pixels = pixelsBetween(view, start, position);
  if (pixels === undefined) return undefined;
  const screenPixels = view.documentTop + paragraph.top + pixels - screen.top - scrolled;
  return { start, position, offset: position - start, pixels, screenPixels };
}

function pixelsBetween(view: EditorView, start: number, position: number): number | undefined {
  const isDrawn = view.visibleRanges.some(({ from, to }) => from <= position && position < to);
  const top = isDrawn ? view.coordsAtPos(position)?.top : undefined;
  return top === undefined ? undefined : top - view.documentTop - view.lineBlockAt(start).top;
}
