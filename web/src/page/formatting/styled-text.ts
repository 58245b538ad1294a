import {
  type EditorState,
  type Extension,
  type Line,
  type Range,
  type Text,
  Transaction,
} from "@codemirror/state";
import {
  BlockWrapper,
  Decoration,
  type DecorationSet,
  EditorView,
  ViewPlugin,
  type ViewUpdate,
} from "@codemirror/view";
import type { Span } from "../../laptop";
import type { Look, Styles } from "./patches";
import { TAGS } from "./styled-words";
import { type DrawnWords, gridOf, showCurrentCell } from "./table-grid";

export interface StyleSource extends Styles {
  /** How many items of a numbered list came before the text that is shown. */
  readonly itemsBefore?: number;
}

/**
 * Draws the formatting of what is on screen.
 *
 * @param pendingStyle is for the caret's paragraph, if that is empty
 */
export function styledText(
  source: () => StyleSource,
  pendingStyle: (state: EditorState) => Look = () => undefined,
): Extension {
  return ViewPlugin.define((view) => new StyledText(view, source, pendingStyle), {
    decorations: ({ styles }) => styles,
    provide: (plugin) => [
      // Any other highlight would cut a cell in two.
      EditorView.outerDecorations.of(
        (view) => view.plugin(plugin)?.grids(view).boxes ?? NO_GRIDS.boxes,
      ),
      EditorView.blockWrappers.of(
        (view) => view.plugin(plugin)?.grids(view).frames ?? NO_GRIDS.frames,
      ),
    ],
  });
}

const NO_GRIDS = { boxes: Decoration.none, frames: BlockWrapper.set([]) };

class StyledText {
  styles: DecorationSet = Decoration.none;
  #tables: Line[][] = [];
  /** They are made when they are asked for, since their widths depend on other plugins' widgets. */
  #grids: typeof NO_GRIDS | undefined;
  readonly #source: () => StyleSource;
  readonly #pendingStyle: (state: EditorState) => Look;
  #marks = 0;
  /** The numbered items just above the screen. A list can be long, so they are not counted at each key. */
  #above: { from: number; to: number; items: number } | undefined;

  constructor(
    view: EditorView,
    source: () => StyleSource,
    pendingStyle: (state: EditorState) => Look,
  ) {
    this.#source = source;
    this.#pendingStyle = pendingStyle;
    this.#draw(view);
  }

  update({
    view,
    changes,
    docChanged,
    viewportChanged,
    startState,
    state,
    transactions,
  }: ViewUpdate): void {
    this.#grids = undefined;
    const [above, hasNewMarks] = [this.#above, this.#source().count !== this.#marks];
    this.#above =
      above && !hasNewMarks && !changes.touchesRange(above.from, above.to)
        ? { ...above, from: changes.mapPos(above.from), to: changes.mapPos(above.to) }
        : undefined;
    if (
      docChanged ||
      viewportChanged ||
      hasNewMarks ||
      this.#pendingStyle(state) !== this.#pendingStyle(startState)
    )
      this.#draw(view);
    const isMoved = transactions.some((it) => it.selection && !it.annotation(Transaction.remote));
    if (isMoved && this.#tables.length > 0) showCurrentCell(view);
  }

  #draw({ state, viewport, visibleRanges }: EditorView): void {
    const [source, pending] = [this.#source(), this.#pendingStyle(state)];
    this.#marks = source.count;
    const styles = visibleRanges.flatMap(({ from, to }) => source.inlineSpans(from, to).map(drawn));
    const tables: Line[][] = [];
    let items = 0;
    for (let at = viewport.from; at <= viewport.to && (this.#marks > 0 || pending); ) {
      const line = state.doc.lineAt(at);
      const isAwaited = line.length === 0 && at === state.selection.main.head;
      const style = isAwaited ? pending : source.paragraphStyle(line.from, line.to);
      if (style === "number" && (at === viewport.from || at === 1))
        items = this.#itemsAbove(state.doc, line);
      items = style === "number" && line.text !== "\r" ? items + 1 : 0;
      if (style && line.text !== "\r") {
        const attributes = { class: `style-${style}`, "data-number": String(items) };
        styles.push(Decoration.line({ attributes }).range(line.from));
        if (style === "row" && tables.at(-1)?.at(-1)?.to !== line.from - 1) tables.push([]);
        if (style === "row") tables.at(-1)?.push(line);
      }
      at = line.to + 1;
    }
    this.styles = Decoration.set(styles, true);
    this.#tables = tables;
  }

  grids(view: EditorView): typeof NO_GRIDS {
    if (this.#tables.length === 0) return NO_GRIDS;
    if (!this.#grids) {
      const words = drawnWords(view);
      const grids = this.#tables.map((rows) => gridOf(view, rows, words));
      this.#grids = {
        boxes: Decoration.set(
          grids.flatMap(({ rows, cells }) => rows.concat(cells)),
          true,
        ),
        frames: BlockWrapper.set(grids.map(({ frame }) => frame)),
      };
    }
    return this.#grids;
  }

  #itemsAbove(doc: Text, first: Line): number {
    if (this.#above?.to !== first.from) {
      const source = this.#source();
      const isItem = ({ from, to, text }: Line) =>
        text !== "\r" && source.paragraphStyle(from, to) === "number";
      let top = first.number;
      while (top > 1 && isItem(doc.line(top - 1))) top--;
      // An excerpt may begin with the line break of the item above.
      const isAtStart = doc.line(top).from <= 1;
      const items = first.number - top + (isAtStart ? (source.itemsBefore ?? 0) : 0);
      this.#above = { from: doc.line(Math.max(1, top - 1)).from, to: first.from, items };
    }
    return this.#above.items;
  }
}

/** A widget whose spec has `words` takes their room in its cell, and a little more for what sets it apart. */
function drawnWords(view: EditorView): DrawnWords {
  const byPlace: { at: number; words: string }[] = [];
  for (const each of view.state.facet(EditorView.decorations))
    (typeof each === "function" ? each(view) : each).between(
      view.viewport.from,
      view.viewport.to,
      (at, _, { spec: { words } }) => void (words && byPlace.push({ at, words })),
    );
  return (from, to) =>
    byPlace.reduce((all, { at, words }) => (from <= at && at <= to ? `${all} ${words} ` : all), "");
}

function drawn({ from, to, style, value }: Span): Range<Decoration> {
  const spec =
    style === "link"
      ? { class: "style-link", attributes: { title: value } }
      : { tagName: TAGS[style] };
  return Decoration.mark(spec).range(from, to);
}
