import type { Field } from "../edit/edit";
import { type Body, Gap, Gaps, type PastBody } from "./gaps";
import { MARK_FIELD, type Mark, parseMark } from "./mark";
import { isLater, MarkLayer, type PlacedMark } from "./mark-layer";
import {
  INLINE_STYLES,
  type Layer,
  layerOf,
  ON,
  type ParagraphStyle,
  type Restyle,
  type Span,
} from "./style";

const present = new WeakMap<Body, Formatting>();

/**
 * The formatting of a replica's body, which follows from its marks by the rule in `docs/integrate/formatting.md`.
 * A character has an inline style if the latest mark of that style which covers it says so. A paragraph
 * has the style of the latest paragraph mark that covers any of its characters.
 *
 * It reads new marks when it is next asked, so an edit costs nothing here.
 */
export class Formatting {
  readonly #history: Body["history"];
  readonly #past: PastBody | undefined;
  readonly #gaps: Gaps;
  readonly #layers = new Map<Layer, MarkLayer>();
  /** Marks that name a character which has yet to arrive. */
  #waiting: { edit: Field; mark: Mark }[] = [];
  #editsRead = 0;
  #count = 0;

  constructor(body: Body, past?: PastBody) {
    this.#history = body.history;
    this.#past = past;
    this.#gaps = new Gaps(body, past);
  }

  /** The one that all readers of a replica share. A rebase replaces it. */
  static of(body: Body): Formatting {
    const known = present.get(body);
    if (known && known.#history === body.history) return known;
    const formatting = new Formatting(body);
    present.set(body, formatting);
    return formatting;
  }

  /** Reads up to `most` more marks, and says whether that was all. Any other method reads all the rest. */
  readAhead(most: number): boolean {
    this.#catchUp(most);
    return this.#editsRead === this.#history.nonTextEdits.length;
  }

  /** How many marks are in effect or have been. */
  get count(): number {
    this.#catchUp();
    return this.#count;
  }

  /** @param text whole paragraphs of the body, from the position `start` on */
  spansOf(text: string, start = 0): Span[] {
    const spans = this.inlineSpans(start, start + text.length);
    let from = start;
    for (const { length } of this.#layers.has("paragraph") ? text.split("\n") : []) {
      const style = this.paragraphStyle(from, from + length);
      if (style) spans.push({ from, to: from + length, style, value: ON });
      from += length + 1;
    }
    return spans.sort((a, b) => a.from - b.from);
  }

  /** Cut to the range, and in order within each style. */
  inlineSpans(start: number, end: number): Span[] {
    this.#catchUp();
    const spans: Span[] = [];
    for (const style of INLINE_STYLES) {
      for (const { from, to, mark } of this.#layers.get(style)?.runsIn(start, end) ?? []) {
        const [{ value }, last] = [mark, spans.at(-1)];
        if (value === undefined) continue;
        if (last?.style === style && last.value === value && last.to === from)
          spans[spans.length - 1] = { ...last, to };
        else spans.push({ from, to, style, value });
      }
    }
    return spans;
  }

  /** How far, up to `limit`, the character at `start` and those after it owe one look to one user's marks. */
  endOfRun(layer: Layer, start: number, limit: number): number {
    this.#catchUp();
    let end = start;
    let first: PlacedMark | undefined;
    for (const { from, to, mark } of this.#layers.get(layer)?.runsIn(start, limit) ?? []) {
      first ??= mark;
      if (from > end || mark.value !== first.value || mark.author.user !== first.author.user) break;
      end = to;
    }
    return end;
  }

  /** Of the paragraph that is exactly this range. */
  paragraphStyle(from: number, to: number): ParagraphStyle | undefined {
    this.#catchUp();
    let latest: PlacedMark | undefined;
    for (const { mark } of this.#layers.get("paragraph")?.runsIn(from, to) ?? [])
      if (!latest || isLater(mark, latest)) latest = mark;
    return latest?.value === undefined ? undefined : (latest.style as ParagraphStyle);
  }

  /** What one change to `MARK_FIELD` covers now, whatever lies over it. Its end may be past the text's. */
  effectOf(edit: Field): Restyle | undefined {
    const gaps = this.#gaps;
    gaps.refresh();
    const mark = parseMark(edit.value);
    const placed = mark && this.#place(edit, mark);
    if (!placed) return undefined;
    const end = (mark.grows && gaps.lineBreakBetween(placed.afterLast, placed.end)) || placed.end;
    return {
      from: gaps.positionOf(placed.start),
      to: gaps.positionOf(end),
      style: mark.style,
      value: mark.value,
    };
  }

  #catchUp(most = Infinity): void {
    const history = this.#history;
    const { nonTextEdits } = history;
    for (const full = this.#waiting.length + most; this.#waiting.length < full; ) {
      if (this.#editsRead === nonTextEdits.length) break;
      const edit = nonTextEdits[this.#editsRead++];
      if (edit?.kind !== "field" || edit.name !== MARK_FIELD) continue;
      const mark = parseMark(edit.value);
      if (mark) this.#waiting.push({ edit, mark });
    }
    if (this.#count + this.#waiting.length > 0) this.#gaps.refresh();
    if (this.#waiting.length === 0) return;
    this.#waiting = this.#waiting.filter(({ edit, mark }) => {
      if (
        [mark.first, mark.last, mark.limit].some(
          (id) => id && id.number >= history.count(id.author),
        )
      )
        return true;
      const placed = this.#place(edit, mark);
      if (placed) this.#add(placed);
      return false;
    });
  }

  #add(mark: PlacedMark): void {
    const name = layerOf(mark.style);
    const layer = this.#layers.get(name) ?? new MarkLayer(this.#gaps);
    this.#layers.set(name, layer);
    layer.add(mark);
    this.#count++;
  }

  #place(
    { author, number }: Field,
    { style, value, first, last, grows, limit }: Mark,
  ): PlacedMark | undefined {
    const gaps = this.#gaps;
    const burst = this.#history.logs.of(author).burstOf(number);
    if (this.#past?.has({ author, step: number, burst }) === false) return undefined;
    const [start, afterLast] = [gaps.beside(first, false), gaps.beside(last, true)];
    const end = limit ? gaps.beside(limit, false) : grows ? new Gap(undefined, true) : afterLast;
    if (!start || !afterLast || !end) return undefined;
    if (gaps.compare(start, afterLast) > 0 || gaps.compare(afterLast, end) > 0) return undefined;
    const lamport = this.#history.causalIndex.lamport(burst);
    return {
      author,
      number,
      lamport,
      style,
      value,
      start,
      afterLast,
      end,
      hidden: undefined,
      checkedEpoch: -1,
    };
  }
}
