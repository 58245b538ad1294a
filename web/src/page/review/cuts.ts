/** Finds the passages that were deleted, each read whole even if it goes on beyond a scan's range. */
import type { AttributedText, Deed, Story } from "../../laptop";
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
}

type Text = Pick<Story, "length" | "stretches" | "concurrent">;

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

  /** @param stretches all those of `range` */
  touching(stretches: readonly AttributedText[], range: Range): Cut[] {
    const story = this.#story;
    for (let margin = 0, all = stretches; ; margin = 4 * margin + 1_024) {
      const [from, to] = [Math.max(0, range.from - margin), range.to + margin];
      if (margin > 0) all = story.stretches(from, to);
      const cuts = this.#cutsIn(all, from === 0, to >= story.length, range);
      if (cuts) return cuts;
    }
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
          cuts.push({ cut, among });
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
