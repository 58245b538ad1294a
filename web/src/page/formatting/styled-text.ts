import type { EditorState, Extension, Line, Range, Text } from "@codemirror/state";
import {
  Decoration,
  type DecorationSet,
  EditorView,
  ViewPlugin,
  type ViewUpdate,
} from "@codemirror/view";
import type { Span } from "../../laptop";
import type { Look, Styles } from "./patches";
import { TAGS } from "./styled-words";
import { tableCells } from "./table-cells";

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
    // Any other highlight would cut a cell in two.
    provide: (plugin) =>
      EditorView.outerDecorations.of((view) => view.plugin(plugin)?.cells ?? Decoration.none),
  });
}

class StyledText {
  styles: DecorationSet = Decoration.none;
  cells: DecorationSet = Decoration.none;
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

  update({ view, changes, docChanged, viewportChanged, startState, state }: ViewUpdate): void {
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
      if (style === "number" && at === viewport.from) items = this.#itemsAbove(state.doc, line);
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
    this.cells = Decoration.set(tables.flatMap(tableCells));
  }

  #itemsAbove(doc: Text, first: Line): number {
    if (this.#above?.to !== first.from) {
      const source = this.#source();
      const isItem = ({ from, to, text }: Line) =>
        text !== "\r" && source.paragraphStyle(from, to) === "number";
      let top = first.number;
      while (top > 1 && isItem(doc.line(top - 1))) top--;
      const items = first.number - top + (top === 1 ? (source.itemsBefore ?? 0) : 0);
      this.#above = { from: doc.line(Math.max(1, top - 1)).from, to: first.from, items };
    }
    return this.#above.items;
  }
}

function drawn({ from, to, style, value }: Span): Range<Decoration> {
  const spec =
    style === "link"
      ? { class: "style-link", attributes: { title: value } }
      : { tagName: TAGS[style] };
  return Decoration.mark(spec).range(from, to);
}
