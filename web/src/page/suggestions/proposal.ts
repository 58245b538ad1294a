import { ChangeSet, EditorState, type Text, type TransactionSpec } from "@codemirror/state";
import { layerOf, type ParagraphStyle, type Span, type Story, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import type { Thread } from "../comments/thread";
import type { Part } from "../comments/wordings";
import { type Looks, planWishes } from "../formatting/edit-plan";
import type { Styles } from "../formatting/patches";
import { type Origin, originsBetween, originsIn } from "../origins";
import { type SuggestedChange, wordsAround } from "./suggested-change";

/** A stored part, and the suggestion that has it. */
export interface Source {
  readonly thread: Thread;
  readonly part: Part;
}

/** A part of one of the user's own suggestions. */
export interface OwnChange extends SuggestedChange {
  readonly spans: readonly Span[];
  /** The stored parts that it stands for. */
  readonly sources: readonly Source[];
}

/** A position in the body. With an `offset`, it is so far into the new words that are drawn there. */
export interface Place {
  readonly at: number;
  readonly change?: OwnChange;
  readonly offset?: number;
}

/**
 * The body as one user wants it: with all their suggestions made. It never changes.
 *
 * Every action of theirs is an ordinary edit of this text, and their suggestions are what then differs
 * from the body. So accepting them all gives the text that the same actions would have made directly.
 * `own-suggestions.test.ts` and `exact-suggestions.test.ts` check that. A *wanted* position is one in this text.
 */
export class Proposal implements Styles {
  readonly doc: Text;
  readonly count: number;
  readonly #story: Story;
  readonly #body: Text;
  /** Each change, with where its new words are in `doc`. */
  readonly #placed: (Range & { change: OwnChange })[];

  /** @param changes in order, with no two touching */
  constructor(
    story: Story,
    body: Text,
    readonly changes: readonly OwnChange[],
  ) {
    this.#story = story;
    this.#body = body;
    const specs = changes.map(({ from, to, text }) => ({ from, to, insert: text }));
    this.doc = ChangeSet.of(specs, body.length, "\n").apply(body);
    this.count = story.formatting.count + changes.length;
    let shift = 0;
    this.#placed = changes.map((change) => {
      const from = change.from + shift;
      shift += change.text.length - (change.to - change.from);
      return { from, to: from + change.text.length, change };
    });
  }

  /** Where one of its changes has its new words. */
  rangeOf(change: OwnChange): Range {
    return this.#placed.find((each) => each.change === change) as Range;
  }

  touches({ from, to }: Range): boolean {
    return this.#placed.some((each) => each.from <= to && from <= each.to);
  }

  /**
   * The wanted position for one in the body. Among struck-out words there is one only where the new
   * words begin or end as those do.
   *
   * @param side whether it is before or after new words that replace nothing
   */
  wanted(at: number, side: -1 | 1): number | undefined {
    const last = this.#placed.findLast(({ change }) => change.from <= at);
    if (!last) return at;
    const { from, to, text } = last.change;
    if (at === from && (at < to || side < 0)) return last.from;
    if (at >= to) return last.to + at - to;
    const [before, after] = [this.#body.sliceString(from, at), this.#body.sliceString(at, to)];
    const fits = [
      ...(text.startsWith(before) ? [last.from + before.length] : []),
      ...(text.endsWith(after) ? [last.to - after.length] : []),
    ];
    return text === "" ? last.from : fits.at(side < 0 ? 0 : -1);
  }

  placeOf(wanted: number): Place {
    const last = this.#placed.findLast(({ from }) => from <= wanted);
    if (!last) return { at: wanted };
    const { from, to, change } = last;
    return wanted > to
      ? { at: change.to + wanted - to }
      : { at: change.to, change, offset: wanted - from };
  }

  inlineSpans(from: number, to: number): Span[] {
    const spans: Span[] = [];
    let [start, shift] = [0, 0];
    const addBodyUpTo = (end: number) => {
      const [first, last] = [Math.max(from, start), Math.min(to, end)];
      if (first >= last) return;
      const own = this.#story.formatting.inlineSpans(first - shift, last - shift);
      spans.push(...spansBetween(own, 0, Infinity, shift));
    };
    for (const each of this.#placed) {
      addBodyUpTo(each.from);
      spans.push(...spansBetween(each.change.spans, from - each.from, to - each.from, from));
      [start, shift] = [each.to, each.to - each.change.to];
    }
    addBodyUpTo(this.doc.length);
    return unbroken(spans);
  }

  /** The story's characters that a wanted range has, or copies. */
  originsIn({ from, to }: Range): Origin[] {
    const origins: Origin[][] = [];
    let [start, shift] = [0, 0];
    const addBodyUpTo = (end: number) => {
      const [first, last] = [Math.max(from, start), Math.min(to, end)];
      if (first < last)
        origins.push(originsIn(this.#story, { from: first - shift, to: last - shift }));
    };
    for (const each of this.#placed) {
      addBodyUpTo(each.from);
      const { text, origins: own = [{ first: undefined, text }] } = each.change;
      origins.push(originsBetween(own, from - each.from, to - each.from));
      [start, shift] = [each.to, each.to - each.change.to];
    }
    addBodyUpTo(this.doc.length);
    return origins.flat();
  }

  /** An empty paragraph that the user has suggested has the style that waits for its first key. */
  paragraphStyle(from: number, to: number): ParagraphStyle | undefined {
    const own = this.#placed.find(
      (each) => each.change.paragraphs && each.from <= to && from <= each.to,
    );
    const lineOf = (at: number) => this.doc.lineAt(at).number;
    if (own) return own.change.paragraphs?.[lineOf(from) - lineOf(own.from)] ?? undefined;
    const line = this.#body.lineAt(this.placeOf(from).at);
    return this.#story.formatting.paragraphStyle(line.from, line.to);
  }

  /** The proposal with the style taken off the paragraph that starts `at` this position, if it suggests both. */
  unstyled(at: number): Proposal | undefined {
    const own = this.#placed.find(({ from, to }) => from < at && at <= to);
    const line = this.doc.lineAt(at);
    if (!own || line.from !== at) return undefined;
    const [{ change }, index] = [own, line.number - this.doc.lineAt(own.from).number];
    if (!change.paragraphs?.[index]) return undefined;
    const plain = { ...change, paragraphs: change.paragraphs.with(index, null) };
    return new Proposal(
      this.#story,
      this.#body,
      this.changes.map((each) => (each === change ? plain : each)),
    );
  }

  /** An editor's state with this text, on which commands can be tried. */
  state(anchor: number, head = anchor): EditorState {
    const extensions = EditorState.lineSeparator.of("\n");
    return EditorState.create({ doc: this.doc, selection: { anchor, head }, extensions });
  }

  /**
   * The proposal after a wanted range is replaced, and the styles that then wait at the caret.
   *
   * @param how the edit's annotations and user event
   * @param moved the characters that `insert` copies, if any
   */
  edited(
    { from, to }: Range,
    insert: string,
    how: TransactionSpec,
    pending: Looks,
    moved: readonly Origin[] = [{ first: undefined, text: insert }],
  ): { proposal: Proposal; pending: Looks } {
    const end = from + insert.length;
    const edit = this.state(from, to).update({
      ...how,
      changes: { from, to, insert },
      selection: { anchor: end },
    });
    const { newDoc } = edit;
    const paragraph = this.doc.lineAt(from).length === 0 && this.paragraphStyle(from, from);
    const plan = planWishes(
      this,
      edit,
      paragraph && from === to ? { paragraph, ...pending } : pending,
    );
    const wished = plan.wishes.flatMap(({ spans }) => spans);
    const { old, wanted, absorbed } = this.#extentOf({ from, to });
    const text = newDoc.sliceString(wanted.from, wanted.to + end - to);
    const inline = wished.filter(({ style }) => layerOf(style) !== "paragraph");
    const spans = [
      ...this.inlineSpans(wanted.from, from),
      ...spansBetween(inline, from, end),
      ...spansBetween(this.inlineSpans(to, wanted.to), to, Infinity, end),
    ];
    const styleOf = (_: string, index: number) => {
      const line = newDoc.line(newDoc.lineAt(wanted.from).number + index);
      if (line.to < from) return this.paragraphStyle(line.from, line.to) ?? null;
      if (line.from > end)
        return this.paragraphStyle(line.from + to - end, line.to + to - end) ?? null;
      const styled =
        wished.find((span) => span.from === line.from && !inline.includes(span)) ??
        plan.emptied.find(({ at }) => at === line.from);
      return (styled?.style ?? null) as ParagraphStyle | null;
    };
    const line = this.#body.lineAt(old.from);
    const keepsParagraph =
      !text.includes("\n") && old.to <= line.to && old.to - old.from < line.length;
    const change: OwnChange = {
      ...old,
      text,
      spans: unbroken(spansBetween(spans, wanted.from, Infinity, 0)),
      paragraphs: keepsParagraph ? undefined : text.split("\n").map(styleOf),
      origins: [
        ...this.originsIn({ from: wanted.from, to: from }),
        ...moved,
        ...this.originsIn({ from: to, to: wanted.to }),
      ],
      sources: absorbed.flatMap(({ sources }) => sources),
    };
    const changes = this.changes
      .filter((each) => !absorbed.includes(each))
      .concat(text === this.#body.sliceString(old.from, old.to) ? [] : change)
      .sort((a, b) => a.from - b.from);
    return { proposal: new Proposal(this.#story, this.#body, changes), pending: plan.pending };
  }

  /**
   * What the one change must cover that makes an edit, in the body and in this text. It takes in those
   * that the edit touches, and those in the same words, since accepting either would spoil the other.
   */
  #extentOf(edit: Range): { old: Range; wanted: Range; absorbed: OwnChange[] } {
    const wanted = { ...edit };
    const old = { from: this.placeOf(edit.from).at, to: this.placeOf(edit.to).at };
    const absorbed: OwnChange[] = [];
    const spoils = (change: Range, other: Range) => {
      const passage = wordsAround(this.#body, other);
      return (change.from < passage.to && passage.from < change.to) || change.to === other.from;
    };
    for (;;) {
      const next = this.#placed.find(
        ({ change }) => !absorbed.includes(change) && (spoils(change, old) || spoils(old, change)),
      );
      if (!next) return { old, wanted, absorbed };
      absorbed.push(next.change);
      widen(old, next.change);
      widen(wanted, next);
    }
  }
}

function widen(range: Range, { from, to }: Range): void {
  range.from = Math.min(range.from, from);
  range.to = Math.max(range.to, to);
}

/** Joins each span to one of the same look that ends where it starts. Those of one style must be in order. */
function unbroken(spans: readonly Span[]): Span[] {
  const all: Span[] = [];
  for (const span of spans) {
    const index = all.findLastIndex(({ style }) => style === span.style);
    const last = all[index];
    if (last?.to === span.from && last.value === span.value) all[index] = { ...last, to: span.to };
    else all.push(span);
  }
  return all;
}
