import type { AttributedText, Deed } from "../../laptop";
import type { ClashScan } from "./clash-scan";
import { type Cut, Cuts, endsOfCut } from "./cuts";
import {
  deleting,
  type Effect,
  firstReaching,
  firstWhere,
  groupBy,
  had,
  isOneCut,
  typing,
} from "./edit-effects";
import type { MovedText } from "./moved-text";
import {
  lastOfEach,
  type OldPassage,
  type Reader,
  type Retypable,
  RetypedPassage,
  SHORT_SIZE,
} from "./retyped-passage";
import type { ReviewAnnotations } from "./review-annotations";
import { hasStop, LINE_BREAK, type Range, sentencesOf } from "./sentences";

/** A passage that was deleted in several goes is measured over this many stretches each way. */
const MAX_MEASURED = 256;

/** A colleague's change to a passage, which `cut` was made without. */
interface Missed {
  readonly cut: Deed;
  readonly effect: Effect;
}

/**
 * Detects passages that somebody typed over while a colleague was changing them. All the old text
 * lies at one end of the new, with the colleague's change in it, so a sentence that lost that change
 * can be any distance away.
 *
 * Each such passage is remembered, and whatever alters it has its whole place scanned again. A scan's
 * step costs O(log n) for each, and they are rare. If it meets words that were typed in one long after
 * the cut, it also reads that whole place.
 */
export class RetypedPassages {
  readonly #text: Retypable;
  readonly #annotations: ReviewAnnotations;
  readonly #scan: Pick<ClashScan<unknown>, "changed">;
  readonly #movedText: MovedText;
  readonly #cuts: Cuts;
  readonly #passages = new Map<string, RetypedPassage>();
  #restarts = 0;

  /** @param scan is told which places must be scanned again */
  constructor(
    text: Retypable,
    annotations: ReviewAnnotations,
    scan: Pick<ClashScan<unknown>, "changed">,
    movedText: MovedText,
  ) {
    this.#text = text;
    this.#annotations = annotations;
    this.#scan = scan;
    this.#movedText = movedText;
    this.#cuts = new Cuts(text, annotations, ({ author }) => author);
  }

  /** Brings up to date, and returns, those that touch a range. `stretches` are all of that range. */
  follow(stretches: readonly AttributedText[], range: Range): RetypedPassage[] {
    // After a restart the bursts may have other numbers, and the whole text is scanned again.
    if (this.#restarts !== this.#annotations.restarts) this.#passages.clear();
    this.#restarts = this.#annotations.restarts;
    const near = new Set(this.#between(range.from, range.to));
    const cuts = this.#cuts.touching(
      stretches,
      range,
      [...near].map(({ old }) => old),
    );
    const read = sharedReader(this.#text);
    const found = new Map(
      cuts
        .flatMap((cut) => this.#oldPassages(cut))
        .map((old) => [
          `${old.cut.burst} ${old.cut.step}`,
          new RetypedPassage(this.#text, old, read),
        ]),
    );
    const stale: Range[] = [];
    const kept: RetypedPassage[] = [];
    const unchanged = new Set<string>();
    for (const [key, known] of this.#passages) {
      const now = found.get(key);
      if (!now && !near.has(known)) continue;
      const { from, to } = known;
      if (now?.isLike(known)) {
        unchanged.add(key);
        stale.push(...differences({ from, to }, now));
      } else if (now || this.#cuts.placeIfTouching(known.old, range)) {
        this.#passages.delete(key);
        stale.push({ from, to });
      } else {
        stale.push(...update(known, read));
        kept.push(known);
      }
    }
    for (const [key, passage] of found) {
      this.#passages.set(key, passage);
      if (!unchanged.has(key)) stale.push(passage);
    }
    for (const { from, to } of stale) this.#scan.changed(from, to);
    return [...kept, ...found.values()];
  }

  /** Those that are known, and touch a range, with their places as they are now. */
  between(from: number, to: number): RetypedPassage[] {
    const passages = this.#between(from, to);
    const read = sharedReader(this.#text);
    for (const stale of passages.flatMap((each) => update(each, read)))
      this.#scan.changed(stale.from, stale.to);
    return passages;
  }

  #between(from: number, to: number): RetypedPassage[] {
    return [...this.#passages.values()].filter((each) => each.from <= to && each.to >= from);
  }

  /** One for each burst of a cut that missed a change. */
  #oldPassages({ cut: { author }, among, before }: Cut): OldPassage[] {
    const hits = among.map(({ deleted }) => deleted.find((deed) => deed.author === author));
    const changes = this.#changesTo(among, hits);
    // Words that were put in front of its first word belong to its first sentence.
    if (before && /^\S/.test((among[0] as AttributedText).text)) {
      const cut = hits[0] as Deed;
      const effects = this.#missedBy(cut, before).filter(({ kind }) => kind === "typed");
      if (effects.length > 0) changes.unshift({ cut, effects, from: 0, to: 0 });
    }
    if (changes.length === 0) return [];

    const offsets = [0];
    // New words that were deleted in their turn lie here too, and are no part of the old passage.
    const witnesses = lastOfEach(changes.flatMap(({ effects }) => effects));
    const isOld = ({ typed }: AttributedText) =>
      typed.author.user !== author.user || witnesses.some((each) => had(this.#text, each, typed));
    const texts = among.map((stretch, index) =>
      hits[index] && isOld(stretch) ? stretch.text : "",
    );
    for (const { length } of texts) offsets.push((offsets.at(-1) as number) + length);
    const text = texts.join("");
    const sentences = sentencesOf(text);
    const touched = new Set<string>();
    const missed = changes.flatMap(({ cut, effects, from, to }): Missed[] => {
      const [start, end] = [offsets[from] as number, offsets[to] as number];
      const near = sentences.slice(
        firstWhere(sentences, (each) => each.to >= start),
        firstWhere(sentences, (each) => each.from > end),
      );
      const isWithin = near.some((each) => each.from < end && start < each.to);
      const lost = effects.filter(({ kind }) => kind === "deleted");
      const added = effects.flatMap(({ kind, stretch }) => (kind === "typed" ? stretch.text : []));
      // Whole sentences that were put between two of the passage's are still there, and whole.
      const counted = isWithin || !isWhole(added.join("")) ? effects : lost;
      if (counted.length > 0) for (const each of near) touched.add(text.slice(each.from, each.to));
      return counted.map((effect) => ({ cut, effect }));
    });
    const untouched = new Set(
      sentences.map(({ from, to }) => text.slice(from, to)).filter((each) => !touched.has(each)),
    );

    const indexes = groupBy(hits.keys(), (index) => hits[index]?.burst);
    return [...groupBy(missed, ({ cut }) => cut.burst)].flatMap(([burst, ofBurst]) => {
      const own = indexes.get(burst) as number[];
      const cut = own
        .map((index) => hits[index] as Deed)
        .reduce((a, b) => (b.step > a.step ? b : a));
      const [first, last] = [own[0] as number, own.at(-1) as number];
      let size = 0;
      const end = Math.min(among.length, last + 1 + MAX_MEASURED);
      for (let index = Math.max(0, first - MAX_MEASURED); index < end; index++) {
        const hit = hits[index];
        if (hit && isOneCut(hit, cut)) size += sizeOf(among[index] as AttributedText);
      }
      // A change to a sentence that has an exact copy is marked there.
      const carried = new Set(this.#movedText.carriedFrom(cut).map(stepOf));
      const effects = ofBurst.map(({ effect }) => effect).filter((it) => !carried.has(stepOf(it)));
      // A slip that is mended, or a space or stop that is moved, takes no old words with it.
      if (effects.length === 0 || (size < SHORT_SIZE && !/[\p{L}\p{N}]/u.test(text))) return [];
      return {
        cut,
        missed: effects,
        ...endsOfCut(among),
        size,
        untouched,
      };
    });
  }

  /**
   * Colleagues' changes that a cut was made without, each with the indexes of its stretches.
   *
   * @param hits for each stretch, the cut's delete of it, if any. The first and the last have one.
   */
  #changesTo(among: readonly AttributedText[], hits: readonly (Deed | undefined)[]) {
    const changes: { cut: Deed; effects: Effect[]; from: number; to: number }[] = [];
    for (let from = 0, to = 1; from < among.length; from = to++) {
      const hit = hits[from];
      // A tally can hide a million pieces that only their own writer has touched.
      const { typed, deleted } = among[from] as AttributedText;
      if (hit && deleted.length === 1 && !this.#movedText.hasCopiesBy(typed.author)) continue;
      while (!hit && !hits[to]) to++;
      // What lies between two deletes is judged by the earlier, which had seen less.
      const [left, right] = [hits[from - 1] as Deed, hits[to] as Deed];
      const cut = hit ?? (left.step < right.step ? left : right);
      const effects = among.slice(from, to).flatMap((stretch) => this.#missedBy(cut, stretch));
      if (effects.length > 0) changes.push({ cut, effects, from, to });
    }
    return changes;
  }

  #missedBy(cut: Deed, stretch: AttributedText): Effect[] {
    const deletes = stretch.deleted
      .filter(({ author }) => author !== cut.author)
      .map((deed) => deleting(stretch, deed))
      .filter((effect) => this.#isMissed(cut, effect));
    const typed = typing(stretch);
    if (stretch.deleted.some(({ author }) => author === cut.author)) {
      // Words that were moved here may have left a change at their old place.
      const leftBehind = this.#movedText
        .behind(typed)
        .flatMap((move) => (move.cut.burst === cut.burst ? [] : move.effects));
      return deletes.concat(leftBehind.filter((effect) => this.#isMissed(cut, effect)));
    }
    if (!this.#isMissed(cut, typed)) return deletes;
    // Words that came and went unseen changed nothing. If they were tidied away later, they did.
    return deletes.length > 0 ? [] : [typed];
  }

  #isMissed(cut: Deed, effect: Effect): boolean {
    if (effect.author === cut.author) return false;
    if (this.#text.concurrent(cut, effect)) return true;
    const claim = this.#annotations.claimOn({ ...cut, first: cut.step });
    return (claim?.ranges ?? []).some(
      ({ author, from, to }) =>
        author === effect.author && from <= effect.step && effect.first < to,
    );
  }
}

/** Returns what must be scanned again. */
function update(passage: RetypedPassage, read: Reader): Range[] {
  const before = { from: passage.from, to: passage.to };
  return passage.update(read) ? [before, passage] : differences(before, passage);
}

/** Reads ever more of the text at once, so that overlapping places cost one reading. A change ends its use. */
function sharedReader(text: Retypable): Reader {
  let [read, all] = [{ from: Infinity, to: -Infinity }, [] as readonly AttributedText[]];
  return (from, to) => {
    if (from < read.from || to > read.to) {
      const margin = Math.max(0, read.to - read.from);
      read = {
        from: from < read.from ? Math.max(0, from - margin) : read.from,
        to: to > read.to ? to + margin : read.to,
      };
      all = text.stretches(read.from, read.to);
    }
    return all.slice(
      firstReaching(all, from),
      firstWhere(all, ({ at }) => at > to),
    );
  };
}

/** What lies in only one of two ranges that overlap. */
function differences(a: Range, b: Range): Range[] {
  return [
    { from: Math.min(a.from, b.from), to: Math.max(a.from, b.from) },
    { from: Math.min(a.to, b.to), to: Math.max(a.to, b.to) },
  ].filter(({ from, to }) => from < to);
}

function isWhole(added: string): boolean {
  return hasStop(added.trimEnd()) || LINE_BREAK.test(added) || added.trim() === "";
}

function sizeOf({ typed, typedLast }: AttributedText): number {
  return typedLast.step + 1 - typed.step;
}

function stepOf({ author, step }: Effect): string {
  return `${author.key} ${step}`;
}
