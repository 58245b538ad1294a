import { type EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";

/** A shorter paragraph cannot hide much of itself above the screen. */
const LONG_PARAGRAPH = 1_000;

/** A character near the top of the screen, and how far below its paragraph's start it was drawn. */
interface Hold {
  start: number;
  position: number;
  pixels: number;
}

/**
 * Holds the text still inside a long paragraph. CodeMirror holds the start of the topmost one,
 * which may be many screens up, with others typing in between.
 */
class Steadiness {
  #hold: Hold | undefined;

  constructor(readonly view: EditorView) {}

  update({ changes, geometryChanged, viewportChanged }: ViewUpdate): void {
    if (this.#hold) {
      this.#hold.start = changes.mapPos(this.#hold.start, -1);
      this.#hold.position = changes.mapPos(this.#hold.position, 1);
    }
    if (geometryChanged || viewportChanged) this.checkSoon();
  }

  checkSoon(): void {
    this.view.requestMeasure({
      key: this,
      read: () => this.#drift(),
      write: (pixels) => {
        if (pixels !== 0) this.view.scrollDOM.scrollTop += pixels;
      },
    });
  }

  /** How far the held character has moved since the last look. */
  #drift(): number {
    const { view } = this;
    const old = this.#hold;
    const pixels = old && this.#pixelsTo(old);
    const drift = old && pixels !== undefined ? Math.round(pixels - old.pixels) : 0;

    const screen = view.scrollDOM.getBoundingClientRect();
    const y = screen.top + drift + view.defaultLineHeight;
    const { from: start, length } = view.lineBlockAtHeight(y - view.documentTop);
    this.#hold = undefined;
    if (length >= LONG_PARAGRAPH) {
      const position = view.posAtCoords({ x: (screen.left + screen.right) / 2, y }, false);
      const pixels = this.#pixelsTo({ start, position });
      if (pixels !== undefined) this.#hold = { start, position, pixels };
    }
    return drift;
  }

  #pixelsTo({ start, position }: Omit<Hold, "pixels">): number | undefined {
    const { view } = this;
    const isDrawn = view.visibleRanges.some(({ from, to }) => from <= position && position < to);
    const top = isDrawn ? view.coordsAtPos(position)?.top : undefined;
    return top === undefined ? undefined : top - view.documentTop - view.lineBlockAt(start).top;
  }
}

export const steadiness = ViewPlugin.fromClass(Steadiness, {
  eventObservers: {
    scroll() {
      this.checkSoon();
    },
  },
});
