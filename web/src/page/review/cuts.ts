/** Finds the passages that were deleted, each read whole even if it goes on beyond a scan's range. */
import type { AttributedText, Caret, Deed, Story } from "../../laptop";
import { groupBy, stoodAt } from "./edit-effects";
import type { ReviewAnnotations } from "./review-annotations";
import type { Range } from "./sentences";

/** One cut may span this many consecutive stretches that it did not delete. */
const MAX_SKIPPED = 256;

/** A passage that was deleted, with whatever else has come to lie within it. */
export interface Cut {
  /** Its delete of its last stretch. */
  readonly cut: Deed;
  readonly among: readonly AttributedText[];
  /** The stretch in front of it. */
  readonly before: AttributedText | undefined;
}

/** The first and last characters of a cut. They are apart if somebody has added words inside it. */
export interface CutEnds {
  readonly start: Caret;
  readonly end: Caret;
}

export function caretAfter({ author, step }: Deed): Caret {
  return { left: { author, number: step } };
}

export function endsOfCut(among: readonly AttributedText[]): CutEnds {
  return {
    start: caretAfter((among[0] as AttributedText).typed),
    end: caretAfter((among.at(-1) as AttributedText).typedLast),
  };
}

type Text = Pick<Story, "length" | "stretches" | "concurrent" | "positionOf">;

export class Cuts {
  readonly #story: Text;
  readonly #annotations: ReviewAnnotations;
  readonly #keyOf: (deed: Deed) => unknown;

  /** @param keyOf neighbouring deletes with the same key are one cut */
  constructor(story: Text, annotations: ReviewAnnotations, keyOf: (deed: Deed) => unknown) {
    this.#story = story;
    this.#annotations = annotations;
    this.#keyOf = keyOf;
  }

  /**
   * @param stretches all those of `range`
   * @param known cuts that were found earlier. The range may lie within a long addition to one, and
   *   show nothing of it.
   */
  touching(stretches: readonly AttributedText[], range: Range, known: Iterable<CutEnds>): Cut[] {
    const story = this.#story;
    const read = { from: range.from, to: range.to };
    for (const ends of known) {
      const cut = this.placeIfTouching(ends, range);
      if (cut) [read.from, read.to] = [Math.min(read.from, cut.from), Math.max(read.to, cut.to)];
    }
    for (let margin = 0; ; margin = 4 * margin + 1_024) {
      const [from, to] = [Math.max(0, read.from - margin), read.to + margin];
      const all = from === range.from && to === range.to ? stretches : story.stretches(from, to);
      const cuts = this.#cutsIn(all, from === 0, to >= story.length, read);
      if (cuts) return cuts;
    }
  }

  placeIfTouching({ start, end }: CutEnds, range: Range): Range | undefined {
    const from = this.#story.positionOf(start) ?? 0;
    if (from > range.to) return undefined;
    const to = this.#story.positionOf(end) ?? 0;
    return to < range.from ? undefined : { from, to };
  }

  /** The cuts that touch `range`. Undefined if one of them may go on beyond these stretches. */
  #cutsIn(
    stretches: readonly AttributedText[],
    isStart: boolean,
    isEnd: boolean,
    range: Range,
  ): Cut[] | undefined {
    const hits: { cut: Deed; index: number }[] = [];
    stretches.forEach(({ deleted }, index) => {
      for (const cut of deleted) hits.push({ cut, index });
    });
    /** Whether all between two indexes could lie within a cut. */
    const spans = (cut: Deed, before: number, after: number) => {
      if (after - before > MAX_SKIPPED) return false;
      for (let index = before + 1; index < after; index++) {
        const stretch = stretches[index] as AttributedText;
        if (stoodAt(this.#story, cut, stretch) && !this.wasSpared(stretch, cut)) return false;
      }
      return true;
    };
    const cuts: Cut[] = [];
    for (const ofKey of groupBy(hits, ({ cut }) => this.#keyOf(cut)).values()) {
      let first = ofKey[0] as (typeof hits)[number];
      for (const [at, { cut, index }] of ofKey.entries()) {
        const next = ofKey[at + 1];
        const isJoined =
          next &&
          spans(cut, index, next.index) &&
          (next.cut.burst === cut.burst || spans(next.cut, index, next.index));
        if (isJoined) continue;
        const among = stretches.slice(first.index, index + 1);
        if (
          (among[0] as AttributedText).at <= range.to &&
          (among.at(-1) as AttributedText).at >= range.from
        ) {
          if (!isStart && spans(first.cut, -1, first.index)) return undefined;
          if (!isEnd && spans(cut, index, stretches.length)) return undefined;
          cuts.push({ cut, among, before: stretches[first.index - 1] });
        }
        first = next ?? first;
      }
    }
    return cuts;
  }

  /** Whether a cut's author had these words, but claims not to have noticed them. */
  wasSpared({ typed, typedLast }: AttributedText, cut: Deed): boolean {
    const ranges = this.#annotations.claimOn({ ...cut, first: cut.step })?.ranges ?? [];
    return ranges.some(
      ({ author, from, to }) =>
        author === typed.author && from <= typedLast.step && typed.step < to,
    );
  }
}
