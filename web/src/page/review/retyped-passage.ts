import type { AttributedText, Caret, Deed, Story } from "../../laptop";
import type { Clash } from "./clashes";
import { type CutEnds, caretAfter } from "./cuts";
import { type Effect, groupBy, had, isOneCut, stoodAt, typing } from "./edit-effects";
import { FirstKeys } from "./first-keys";
import type { Range, Sentence } from "./sentences";

/**
 * Unless the new words come within a minute of the cut, they are begun within this many keys for each
 * old character, and `EXTRA_STEPS`: either any keys, or those in the cut's place. Whoever writes on
 * after that is writing something new.
 */
const STEPS_FOR_EACH = 4;
const EXTRA_STEPS = 400;
/** Over this long after the cut, only the keys in its place are counted. */
const MAX_MILLIS = 3_600_000;
/** They are looked for this far from the old ones, and twice the length of those: an hour's typing. */
const REACH = 20_000;
/** A cut of fewer characters is of a word or two. */
export const SHORT_SIZE = 12;
/** The ends of a short cut's place are looked for this near first. */
const NEAR = 256;

export type Retypable = Pick<
  Story,
  "length" | "stretches" | "stretchAt" | "concurrent" | "caretAt" | "positionOf"
>;

/** Gives the stretches of a range. Passages that share a place can share one reading of it. */
export type Reader = (from: number, to: number) => readonly AttributedText[];

/** A passage that somebody deleted without having seen a colleague's changes to it. */
export interface OldPassage extends CutEnds {
  readonly cut: Deed;
  readonly missed: readonly Effect[];
  /** In characters. */
  readonly size: number;
  /** Its sentences that no colleague changed. */
  readonly untouched: ReadonlySet<string>;
}

/** That a sentence was typed in the place of an old passage. */
export interface Retyping {
  readonly missed: readonly Effect[];
  readonly clashes: readonly Clash[];
}

/**
 * The place of an old passage, and what its deleter typed there. The place reaches, on each side, to
 * the nearest word that was there before and still is. A short cut's place also ends at a word that has
 * been deleted since. Or one word that was cut from a page which a colleague retyped would have that
 * whole page as its place.
 *
 * Nothing tells which new sentence stands for the one that was changed, so all of them clash with
 * the change, except those that repeat an untouched sentence.
 */
export class RetypedPassage implements Range {
  readonly old: OldPassage;
  readonly #text: Retypable;
  /**
   * Each colleague's last missed step. A check that lists it was made with all the earlier ones, and
   * it is the same on every replica, however the pieces are cut there.
   */
  readonly #lastMissed: Effect[];
  /** The characters that end the place. A long cut's only move outwards, unless they are out of reach. */
  #before: Caret;
  #after: Caret;
  #read: Reader;
  /** They are counted only once a sentence needs them. From then on they are kept up to date. */
  #firstKeys: FirstKeys | undefined;

  constructor(text: Retypable, old: OldPassage, read: Reader) {
    this.old = old;
    this.#text = text;
    this.#lastMissed = lastOfEach(old.missed).map((last) => ({ ...last, first: last.step }));
    this.#before = old.start;
    this.#after = old.end;
    this.#read = read;
    this.#findEnds();
  }

  get from(): number {
    return this.#text.positionOf(this.#before) ?? 0;
  }

  get to(): number {
    return this.#text.positionOf(this.#after) ?? 0;
  }

  /** Whether the same sentences clash with the same steps in both, if their ends are the same. */
  isLike(other: RetypedPassage): boolean {
    const [mine, its] = [this.old.untouched, other.old.untouched];
    return (
      this.#summary() === other.#summary() &&
      this.#countsAsDid(other.#firstKeys) &&
      mine.size === its.size &&
      (mine === its || [...mine].every((sentence) => its.has(sentence)))
    );
  }

  /**
   * Call this after a change in or beside the place, before any sentence is judged.
   *
   * @returns whether sentences that did not change may now be judged otherwise
   */
  update(read: Reader): boolean {
    const earlier = this.#firstKeys;
    this.#read = read;
    this.#firstKeys = undefined;
    this.#findEnds();
    return !this.#countsAsDid(earlier);
  }

  #countsAsDid(earlier: FirstKeys | undefined): boolean {
    return !earlier || earlier.summary === this.#countKeys().summary;
  }

  get #isShort(): boolean {
    return this.old.size < SHORT_SIZE;
  }

  /** For a long cut, O(log n) unless an end has moved. For a short one, it reads the place. */
  #findEnds(): void {
    const text = this.#text;
    const reach = REACH + 2 * this.old.size;
    const start = text.positionOf(this.old.start) ?? 0;
    const end = text.positionOf(this.old.end) ?? 0;
    const [least, most] = [Math.max(0, start - reach), Math.min(text.length, end + reach)];
    if (this.#isShort) {
      const near = this.#wordsBeside(Math.max(0, start - NEAR), end + NEAR);
      const [before, after] = near.every(Boolean) ? near : this.#wordsBeside(least, most);
      this.#before = before ?? text.caretAt(least);
      this.#after = after ?? text.caretAt(most);
      return;
    }
    const left = this.#oldWordFrom(this.from - 1, -1, least - 1);
    const right = this.#oldWordFrom(Math.max(end, this.to - 1), 1, most);
    this.#before = text.caretAt(left + 1);
    this.#after = text.caretAt(Math.min(right + 1, most));
  }

  /** The nearest old words on each side of the cut, as its author had them, if they touch a range. */
  #wordsBeside(from: number, to: number): [Caret | undefined, Caret | undefined] {
    const { cut, start, end } = this.old;
    const stretches = this.#read(from, to);
    const nearest = ({ left }: Caret, way: 1 | -1) => {
      const own = stretches.findLastIndex(
        (each) =>
          each.typed.author === left?.author &&
          each.typed.step <= left.number &&
          left.number <= each.typedLast.step,
      );
      for (
        let index = own + way, each = stretches[index];
        each;
        index += way, each = stretches[index]
      ) {
        const { typed } = each;
        if (
          stoodAt(this.#text, cut, each) &&
          !this.#isNew(typed, typed.step) &&
          /\S/.test(each.text)
        )
          return each;
      }
      return undefined;
    };
    const [before, after] = [nearest(start, -1), nearest(end, 1)];
    const endsOld = before && !this.#isNew(before.typedLast, before.typedLast.step);
    return [
      before && caretAfter(endsOld ? before.typedLast : before.typed),
      after && caretAfter(after.typed),
    ];
  }

  #countKeys(): FirstKeys {
    this.#firstKeys ??= new FirstKeys(this.#text, this.old.cut, this.#mostKeys, {
      stretches: this.#read(this.from, this.to),
      isStart: this.from === 0,
      isEnd: this.to === this.#text.length,
    });
    return this.#firstKeys;
  }

  get #mostKeys(): number {
    return STEPS_FOR_EACH * this.old.size + EXTRA_STEPS;
  }

  /** @param own the effects on the sentence */
  retypingOf(sentence: Sentence, own: readonly Effect[]): Retyping | undefined {
    const [from, to] = [Math.max(this.from, sentence.from), Math.min(this.to, sentence.to)];
    if (from >= to) return undefined;
    if (this.old.untouched.has(sentence.excerpt.slice(sentence.from, sentence.to)))
      return undefined;
    const typings = own.filter(({ kind }) => kind === "typed");
    const isNew = this.#testOfNewness(typings);
    const earliest = earliestOf(
      typings.filter(
        (it) => it.stretch.at < to && it.stretch.at + it.stretch.length > from && isNew(it),
      ),
      isBefore,
    );
    if (!earliest || this.#beganUntouched(sentence, own, earliest)) return undefined;
    if (!this.#isShort) return this.#retypingBy(earliest);
    // A figure is replaced again and again. Its first key stands for it, so that a check lasts.
    const { user } = this.old.cut.author;
    const dropped = own
      .filter(({ kind, stretch }) => kind === "deleted" && stretch.typed.author.user === user)
      .map(({ stretch }) => typing(stretch));
    const first = earliestOf(dropped.filter(isNew), isOlder);
    return this.#retypingBy(first && isOlder(first, earliest) ? first : earliest);
  }

  /** The same for a sentence that has been cut since, and may have been pasted elsewhere. */
  retypingOfCut(words: string, typings: readonly Effect[]): Retyping | undefined {
    if (this.old.untouched.has(words)) return undefined;
    const { from, to } = this;
    const isNew = this.#testOfNewness(typings);
    const earliest = earliestOf(
      typings.filter((it) => from <= it.stretch.at && it.stretch.at <= to && isNew(it)),
      isBefore,
    );
    return earliest && this.#retypingBy(earliest);
  }

  /** Tells whether some typing may stand for the old passage, in a sentence made of `typings`. */
  #testOfNewness(typings: readonly Effect[]): (effect: Effect) => boolean {
    const { cut } = this.old;
    let mayBeLate: boolean | undefined;
    return (effect) => {
      if (this.#isNew(effect, effect.first)) return true;
      if (effect.author.user !== cut.author.user || !had(this.#text, effect, cut)) return false;
      mayBeLate ??= !this.#areAColleagues(typings);
      return mayBeLate && this.#countKeys().include(effect);
    };
  }

  /** Whether most of these are colleagues' newer words. To edit those later is to take turns. */
  #areAColleagues(typings: readonly Effect[]): boolean {
    const { cut } = this.old;
    let lead = 0;
    for (const effect of typings) {
      const isTheirs = effect.author.user !== cut.author.user && !had(this.#text, cut, effect);
      lead += (isTheirs ? 1 : -1) * (effect.step + 1 - effect.first);
    }
    return lead > 0;
  }

  /** One key stands for the sentence. So it needs a check of its own, which outlasts later keys. */
  #retypingBy(earliest: Effect): Retyping {
    const one = { ...earliest, step: earliest.first };
    const clashes = this.#lastMissed.map((other): Clash => ({ one, other, reason: "retyped" }));
    return { missed: this.old.missed, clashes };
  }

  /** Whether a sentence was pasted as it had been, whatever has been done to it since. */
  #beganUntouched({ from, to }: Range, own: readonly Effect[], { burst }: Effect): boolean {
    const pasted = [...new Set(own.map(({ stretch }) => stretch))]
      .filter(({ typed }) => typed.burst === burst)
      .sort((a, b) => a.typed.step - b.typed.step)
      .map(({ text, at, length }) =>
        length === 0 ? text : text.slice(Math.max(0, from - at), Math.max(0, to - at)),
      );
    return this.old.untouched.has(pasted.join("").trim());
  }

  /** Whether typing from the step `first` up to this one was near enough to the cut to count. */
  #isNew(typed: Deed, first: number): boolean {
    const { cut } = this.old;
    if (typed.author.user !== cut.author.user) return false;
    // A page that is loaded again has a new author, whose steps start at zero.
    const origin = typed.author === cut.author ? cut.step : 0;
    const steps = Math.max(first - origin, origin - typed.step);
    if (!isOneCut(typed, cut) && steps > this.#mostKeys) return false;
    if (had(this.#text, typed, cut))
      return Math.abs(typed.timeMillis - cut.timeMillis) <= MAX_MILLIS;
    // Words that came before the cut count only if the colleague did not see them beside the old.
    return this.#lastMissed.some((missed) => !had(this.#text, missed, typed));
  }

  /** The first position from `start` on with a letter that was there before the cut, or `limit`. */
  #oldWordFrom(start: number, way: 1 | -1, limit: number): number {
    const { cut } = this.old;
    for (let position = start; way * position < way * limit; ) {
      const stretch: AttributedText = this.#text.stretchAt(position);
      const end = way > 0 ? stretch.at + stretch.length : stretch.at - 1;
      if (had(this.#text, cut, stretch.typed)) {
        const { text, at } = stretch;
        for (; position !== end && position !== limit; position += way) {
          const typed = stretch.typedAt(position);
          const isOld = had(this.#text, cut, typed) && !this.#isNew(typed, typed.step);
          if (isOld && /\S/.test(text.charAt(position - at))) return position;
        }
      }
      position = end;
    }
    return limit;
  }

  #summary(): string {
    const steps = this.#lastMissed.map(({ author, step }) => `${author.key} ${step}`);
    return [this.old.cut.step, this.old.size, ...steps.sort()].join();
  }
}

/** Each author's last. */
export function lastOfEach(effects: readonly Effect[]): Effect[] {
  return [...groupBy(effects, ({ author }) => author).values()].map((same) =>
    same.reduce((a, b) => (b.step > a.step ? b : a)),
  );
}

function earliestOf(effects: readonly Effect[], order: typeof isBefore): Effect | undefined {
  return effects.length === 0 ? undefined : effects.reduce((a, b) => (order(b, a) ? b : a));
}

function isOlder(a: Effect, b: Effect): boolean {
  return a.timeMillis === b.timeMillis ? isBefore(a, b) : a.timeMillis < b.timeMillis;
}

/** An order that is the same on every replica. */
function isBefore(a: Effect, b: Effect): boolean {
  if (a.author === b.author) return a.first < b.first;
  return a.author.key < b.author.key;
}
