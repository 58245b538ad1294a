import { EditorState, type Extension, Transaction } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";

/** In a paragraph with fewer characters than this, CodeMirror's own anchoring is good enough. */
const LONG_PARAGRAPH = 1_000;
/** An anchor that moves by more characters than this may have left the rendered viewport. */
const FAR = 500;

/** A character near the top of the screen, which is to stay where it is. */
interface Anchor {
  /** The position at which its paragraph starts. */
  start: number;
  position: number;
  /**
   * As last measured: its distance from `start` in characters and in pixels, and from the top of
   * the screen.
   */
  offset: number;
  pixels: number;
  screenPixels: number;
}

/**
 * Scroll anchoring inside a long paragraph. CodeMirror anchors only the start of the topmost
 * paragraph, which may be many screens up, with others typing in between.
 *
 * @param topMargin what the editor's `scrollMargins` keep free
 */
export function scrollAnchor(topMargin: number): Extension {
  let anchor: Anchor | undefined;

  /** How many pixels the anchor has moved since it was last measured. Picks a new anchor. */
  const drift = (view: EditorView): number => {
    const pixels = anchor && pixelsBetween(view, anchor.start, anchor.position);
    const moved = anchor && pixels !== undefined ? Math.round(pixels - anchor.pixels) : 0;
    anchor = anchorAt(view, moved);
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
        if (anchor) {
          anchor.start = changes.mapPos(anchor.start, -1);
          anchor.position = changes.mapPos(anchor.position, 1);
        }
        if (geometryChanged || viewportChanged) view.requestMeasure(check);
      },
    })),
    EditorView.domEventObservers({ scroll: (_, view) => view.requestMeasure(check) }),
    EditorState.transactionExtender.of((transaction) => {
      if (!anchor || !transaction.annotation(Transaction.remote)) return null;
      const { changes } = transaction;
      const position = changes.mapPos(anchor.position, 1);
      if (Math.abs(position - changes.mapPos(anchor.start, -1) - anchor.offset) < FAR) return null;
      const yMargin = anchor.screenPixels - topMargin;
      return { effects: EditorView.scrollIntoView(position, { y: "start", yMargin }) };
    }),
  ];
}

/** @param scrolled how far the text is about to be scrolled */
function anchorAt(view: EditorView, scrolled: number): Anchor | undefined {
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
