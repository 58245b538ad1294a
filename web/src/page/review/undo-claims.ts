import type { Extension, Text, Transaction } from "@codemirror/state";
import type { Author, Deed, IdRange, Section, SectionRange, Story, Version } from "../../laptop";
import { versionBefore } from "../editor/moments";
import { beforeEdit } from "../editor/story-binding";
import { changesToLabels } from "./cell-labels";
import { REACHES } from "./reach";
import { claimUnseen, type ReviewAnnotations } from "./review-annotations";
import { hasFirmEnd, type Range, sentencesOf } from "./sentences";
import { joined, stepsOn } from "./steps";
import { stepsOf } from "./unseen-edits";
import { changedSentences, hull, overlap } from "./weave";

/**
 * An undo or a redo is made blind, so it claims as unseen what has happened since the edit that it
 * reverses. Such a claim opens a card on the undo, wherever the claimed steps lie. It names:
 *
 * - colleagues' changes in its place;
 * - colleagues' changes to the labels of the cells that it writes, or to the cells whose headings it writes;
 * - the steps in its place that have been checked since, as it may undo what settled their card;
 * - if it puts words back, colleagues' changes to whatever this user wrote after those words, since
 *   that may be their copy. The undos just before it may have removed the copy, so it repeats their claims.
 */
export class UndoClaims {
  readonly #user: string;
  readonly #story: Story;
  readonly #annotations: ReviewAnnotations;
  readonly #docOf: (section: Section) => Text;
  #claimedInARow: IdRange[] = [];

  constructor(
    user: string,
    story: Story,
    annotations: ReviewAnnotations,
    docOf: (section: Section) => Text,
  ) {
    this.#user = user;
    this.#story = story;
    this.#annotations = annotations;
    this.#docOf = docOf;
  }

  extensionFor(section: Section): Extension {
    return beforeEdit.of((edit) => this.#claim(section, edit));
  }

  #claim(section: Section, edit: Transaction): void {
    const since = versionBefore(edit);
    if (!since) {
      this.#claimedInARow = [];
      return;
    }
    const checked = this.#annotations.checkedSince(since);
    const inPlace: IdRange[][] = [];
    const claims: IdRange[][] = [];
    const putBack: Range[] = [];
    edit.changes.iterChanges((from, to, _from, _to, inserted) => {
      const place = { section, ...placeOf(edit.startState.doc, { from, to }, inserted.toString()) };
      inPlace.push(this.#changesIn(place, since));
      claims.push(this.#checkedIn(place, checked));
      // What colleagues have typed against its ends is in the same gap.
      for (const edge of [from, to])
        inPlace.push(this.#changesIn({ section, from: edge - 1, to: edge + 1 }, since, false));
      if (inserted.length > 0) putBack.push({ from, to });
    });
    const basis = { firstLater: this.#firstAfter(since) };
    claims.push(changesToLabels(this.#story.section(section), edit, basis, true));
    if (putBack.length > 0) {
      claims.push(this.#claimedInARow);
      for (const words of this.#writtenAfter(this.#oldestCut(section, putBack, since))) {
        const sentences = sentencesNear(this.#docOf(words.section), words);
        const whole = hull(sentences.filter((each) => overlap(each, words)).concat(words));
        claims.push(this.#changesIn({ section: words.section, ...whole }, since));
      }
    }
    const claimed = joined(inPlace.concat(claims).flat());
    // Otherwise one change would put a card on every part of an undone Replace all.
    const isAnywhere = sizeOf(claimed) > sizeOf(joined(inPlace.flat()));
    this.#claimedInARow = joined(this.#claimedInARow.concat(claimed));
    if (claimed.length > 0) claimUnseen(this.#story, claimed, stepsOf(edit), "undo", isAnywhere);
  }

  #changesIn(range: SectionRange, since: Version, hasEnds = true): IdRange[] {
    return stepsOn(this.#story.section(range.section), range, this.#firstAfter(since), hasEnds);
  }

  /** Of colleagues only. */
  #firstAfter(since: Version): (author: Author) => number {
    return (author) => (author.user === this.#user ? Infinity : (since.get(author) ?? 0));
  }

  #checkedIn(range: SectionRange, checked: readonly IdRange[]): IdRange[] {
    if (checked.length === 0) return [];
    const first = (author: Author) =>
      checked.find((each) => each.author === author)?.from ?? Infinity;
    return stepsOn(this.#story.section(range.section), range, first).flatMap(
      ({ author, from, to }) =>
        checked
          .filter((each) => each.author === author && overlap(each, { from, to }))
          .map((each) => ({ author, from: Math.max(from, each.from), to: Math.min(to, each.to) })),
    );
  }

  /** The typing of the oldest words that this user has deleted at these spots since then. */
  #oldestCut(section: Section, spots: readonly Range[], since: Version): Deed | undefined {
    const isPast = ({ author, step }: Pick<Deed, "author" | "step">) =>
      author.user !== this.#user || step < (since.get(author) ?? 0);
    return spots
      .flatMap(({ from, to }) => this.#story.section(section).stretches(from, to, isPast))
      .filter(({ deleted }) => !deleted.every(isPast))
      .map(({ typedLast }) => typedLast)
      .sort((a, b) => a.burst - b.burst || a.step - b.step)[0];
  }

  /** Where each run is that this user typed after a step, or with none, ever. */
  #writtenAfter(typed: Deed | undefined): SectionRange[] {
    const { replica } = this.#story;
    return replica.history.authorsOf(this.#user).flatMap((author) => {
      const log = replica.history.logs.of(author);
      let first = typed ? log.startOf(typed.burst) : 0;
      if (author === typed?.author)
        first = replica.history.transactionOf(author, typed.step)?.to ?? typed.step + 1;
      const ranges: SectionRange[] = [];
      for (let step = first; step < log.count; ) {
        const span = log.spanOf(step);
        const last = { author, number: replica.history.spans.end(span) - 1 };
        const range =
          replica.history.spans.isInsert(span) && replica.rangeOf({ author, number: step }, last);
        if (range) ranges.push(range);
        step = last.number + 1;
      }
      return ranges;
    });
  }
}

function sizeOf(ranges: readonly Range[]): number {
  return ranges.reduce((sum, { from, to }) => sum + to - from, 0);
}

/** A change, widened to the sentences that it will change, in the text as it is before it. */
function placeOf(doc: Text, change: Range, inserted: string): Range {
  const around = contextOf(doc, change);
  const text =
    doc.sliceString(around.from, change.from) + inserted + doc.sliceString(change.to, around.to);
  // The two versions are compared by their offsets in a text that has the old words and then the new.
  const withRoom = (at: number, room: number) => (each: Range) => ({
    from: each.from + (each.from >= at ? room : 0),
    to: each.to + (each.to > at ? room : 0),
  });
  const both = { from: change.from, to: change.to + inserted.length };
  const before = sentencesNear(doc, change).map(withRoom(change.to, inserted.length));
  const after = sentencesOf(text)
    .map(withRoom(0, around.from))
    .map(withRoom(change.from, change.to - change.from));
  const { from, to } = hull(changedSentences(before, after, both).concat(both));
  return { from, to: to - inserted.length };
}

function sentencesNear(doc: Text, range: Range): Range[] {
  const around = contextOf(doc, range);
  return sentencesOf(doc.sliceString(around.from, around.to)).map(({ from, to }) => ({
    from: around.from + from,
    to: around.from + to,
  }));
}

/** A range with enough on each side to hold the end of a sentence. */
function contextOf(doc: Text, { from, to }: Range): Range {
  const marginOf = (read: (margin: number) => string) => {
    let margin = 64;
    while (margin < REACHES[1] && !hasFirmEnd(read(margin))) margin *= 2;
    return margin;
  };
  const before = marginOf((margin) => doc.sliceString(Math.max(0, from - margin), from));
  const after = marginOf((margin) => doc.sliceString(to, to + margin));
  return { from: Math.max(0, from - before), to: Math.min(doc.length, to + after) };
}
