import type { Author, Deed } from "../../laptop";
import { type Causality, deleting, type Effect, firstWhere, groupBy, had } from "./edit-effects";
import type { Checker, ReviewAnnotations, UnseenReason } from "./review-annotations";
import { StampReach } from "./stamp-reach";

/**
 * A sentence that needs more comparisons than this (a few milliseconds) is marked without proof.
 */
const MAX_COMPARISONS = 100_000;

/** Two effects on one sentence, whose authors did not know of each other's. */
export interface Clash {
  /** With a reason other than "concurrent", this is the one that came second. */
  readonly one: Effect;
  readonly other: Effect;
  /** With "retyped", `one` was typed in the place of the words that `other` changed. */
  readonly reason: "concurrent" | "retyped" | UnseenReason;
}

/**
 * Who has checked a mark: nobody ("unchecked"), only non-editors ("checked"), or an editor
 * ("cleared").
 */
export type MarkStatus = "unchecked" | "checked" | "cleared";

/**
 * The clashes in one sentence. The review has one rule: a sentence is marked while two of the
 * effects on it were made unaware of each other, and no single check covers both.
 *
 * Causal stamps say who was aware of what. Two other cases are reduced to the same rule: an edit
 * can declare that its author had not noticed a change that had arrived (`UnseenClaim`), and a
 * moved passage brings along the effects on its old place (`MovedText`). A sentence that was typed
 * over a passage clashes with the changes to it that its author missed (`RetypedPassages`).
 *
 * Some pairs are harmless, since one of their authors saw the result. Two concurrent deletes count
 * as that only if somebody had the whole sentence as it now reads.
 *
 * Edits that were made again after a restore have new stamps, which say nothing of what their user
 * had seen, and colleagues' words among them may be missing. So they too need a check.
 */
export class Clashes {
  /**
   * Whether the sentence may have been moved away from a clash. If so, only a check that covers all
   * its effects counts.
   */
  readonly isSuspect: boolean;
  readonly #story: Causality;
  readonly #annotations: ReviewAnnotations;
  readonly #effects: readonly Effect[];
  readonly #remade: readonly Effect[];
  readonly #retyped: readonly Clash[];

  constructor(
    story: Causality,
    annotations: ReviewAnnotations,
    effects: readonly Effect[],
    isSuspect: boolean,
    retyped: readonly Clash[],
  ) {
    this.#retyped = retyped;
    this.isSuspect = isSuspect;
    this.#story = story;
    this.#annotations = annotations;
    this.#effects = effects;
    this.#remade = effects.filter((effect) => annotations.isRemade(effect));
  }

  get isRemade(): boolean {
    return this.#remade.length > 0;
  }

  /** Whether there is any clash, checked or not. If people took turns, this costs only a sort. */
  get exist(): boolean {
    const effects = this.#effects;
    if (this.isSuspect || this.isRemade || this.#retyped.length > 0) return true;
    if (effects.every(({ author }) => author === effects[0]?.author)) return false;
    const isClaimed = effects.some((effect) => this.#annotations.claimOn(effect));
    return (
      (isClaimed || !tookTurns(this.#story, effects)) && !this.#unchecked(() => false).next().done
    );
  }

  /** Call this only if clashes `exist`. */
  status(): MarkStatus {
    const sides = this.#effects.concat(this.#retyped.map(({ one }) => one));
    if (sides.every((effect) => !this.#annotations.isChecked(effect))) return "unchecked";
    if (this.#unchecked(({ isEditor }) => isEditor).next().done) return "cleared";
    return this.#unchecked(() => true).next().done ? "checked" : "unchecked";
  }

  /**
   * Up to `most` of the clashes that keep the sentence at this status. For "cleared", any clashes.
   */
  some(status: MarkStatus, most: number): Clash[] {
    const counts = (checker: Checker) =>
      status === "unchecked" || (status === "checked" && checker.isEditor);
    const clashes: Clash[] = [];
    for (const clash of this.#unchecked(counts)) {
      if (clash === "too-many" || clashes.push(clash) === most) break;
    }
    return clashes;
  }

  /** Those who have checked both sides of some clash. */
  checkers(): Checker[] {
    if (this.isSuspect) return this.#checkersOfAll();
    const both = ({ one, other }: Clash) =>
      this.#annotations.checkersOf(one).filter((checker) => checker.covers(other));
    const ofRemade = this.isRemade ? this.#checkersOfAll(this.#remade) : [];
    return [...new Set(this.some("cleared", 64).flatMap(both).concat(ofRemade))];
  }

  #checkersOfAll(effects = this.#effects): Checker[] {
    return this.#annotations
      .checkersOf(effects[0] as Effect)
      .filter((checker) => effects.every((effect) => checker.covers(effect)));
  }

  *#unchecked(counts: (checker: Checker) => boolean): Generator<Clash | "too-many"> {
    yield* this.#uncheckedAmongEffects(counts);
    for (const clash of this.#retyped) {
      const checkers = this.#annotations.checkersOf(clash.one).filter(counts);
      if (!checkers.some((checker) => checker.covers(clash.other))) yield clash;
    }
  }

  *#uncheckedAmongEffects(counts: (checker: Checker) => boolean): Generator<Clash | "too-many"> {
    const effects = this.#effects.toSorted(inOrder);
    const checkersOf = (effect: Effect) => this.#annotations.checkersOf(effect).filter(counts);
    // Every unchecked clash has a side that the latest effect's checker does not cover, so only
    // those effects need comparing with the rest.
    const latest = checkersOf(effects.at(-1) as Effect)[0];
    const outside = new Set(effects.filter((effect) => !latest?.covers(effect)));
    if (outside.size === 0) return;
    const lists = groupBy(effects, ({ author }) => author);
    const reach = new StampReach(effects);
    let comparisons = 0;
    let hasHarm = false;
    let harmlessDeletes: Clash | undefined;
    for (const one of effects.toReversed()) {
      const clashes = this.#claimedBy(one, lists);
      if (outside.has(one)) {
        for (const clash of this.#concurrentWith(one, lists)) clashes.push(clash);
        comparisons += lists.size;
      }
      const checkers = clashes.length > 0 ? checkersOf(one) : [];
      for (const clash of clashes) {
        const isHarm =
          clash.reason !== "concurrent" || !isHarmless(this.#story, reach, one, clash.other);
        if (checkers.some((checker) => checker.covers(clash.other))) continue;
        hasHarm ||= isHarm;
        if (isHarm) yield clash;
        else if (areDeletes(one, clash.other)) harmlessDeletes ??= clash;
      }
      comparisons += clashes.length + checkers.length;
      if (comparisons > MAX_COMPARISONS) return yield "too-many";
    }
    if (harmlessDeletes && !hasHarm && !someoneHadTheWording(this.#story, reach, effects))
      yield harmlessDeletes;
    if (this.isSuspect && !this.#checkersOfAll().some(counts)) yield "too-many";
    if (this.isRemade && !this.#checkersOfAll(this.#remade).some(counts)) yield "too-many";
  }

  #claimedBy(one: Effect, lists: Map<Author, Effect[]>): Clash[] {
    const claim = this.#annotations.claimOn(one);
    if (!claim) return [];
    if (claim.hasMore) {
      return [...lists]
        .flatMap(([author, list]) => (author === one.author ? [] : list))
        .filter((other) => !had(this.#story, other, one))
        .map((other) => ({ one, other, reason: claim.reason }));
    }
    return claim.ranges.flatMap(({ author, from, to }) => {
      const list = author === one.author ? [] : (lists.get(author) ?? []);
      const start = firstWhere(list, ({ step }) => step >= from);
      const end = firstWhere(list, ({ first }) => first >= to);
      return list.slice(start, end).map((other) => ({ one, other, reason: claim.reason }));
    });
  }

  /**
   * The effects concurrent with `one`. In each other author's list they lie between those that
   * `one` had seen and those that had seen `one`.
   */
  *#concurrentWith(one: Effect, lists: Map<Author, Effect[]>): Generator<Clash> {
    for (const [author, list] of lists) {
      if (author === one.author) continue;
      for (let at = firstWhere(list, (other) => !had(this.#story, one, other)); ; at++) {
        const other = list[at];
        if (!other || had(this.#story, other, one)) break;
        yield { one, other, reason: "concurrent" };
      }
    }
  }
}

/** Whether each of these was done after seeing all the earlier ones. */
export function tookTurns(story: Causality, deeds: readonly Deed[]): boolean {
  return deeds
    .toSorted(inOrder)
    .every((deed, index, all) => index === 0 || had(story, deed, all[index - 1] as Deed));
}

/** A causal order: nothing comes before something that its author had seen. */
function inOrder(a: Deed, b: Deed): number {
  return a.burst - b.burst || a.step - b.step;
}

/**
 * Whether two concurrent effects cannot make a new wording: both deleted the same text, or one
 * deleted text that the other's author had never seen. Stamps can tell that only of nearby text,
 * and only if they had room.
 */
function isHarmless(story: Causality, reach: StampReach, a: Effect, b: Effect): boolean {
  const alsoCut = ({ stretch }: Effect, { author }: Effect) =>
    stretch.deleted.some((deed) => deed.author === author);
  return (
    (areDeletes(a, b) && (alsoCut(a, b) || alsoCut(b, a))) ||
    neverHad(story, reach, a, b) ||
    neverHad(story, reach, b, a)
  );
}

function areDeletes(a: Effect, b: Effect): boolean {
  return a.kind === "deleted" && b.kind === "deleted";
}

/** Whether `cut` deleted text that was typed unaware of `by`, and that `by` had not seen. */
function neverHad(story: Causality, reach: StampReach, cut: Effect, by: Effect): boolean {
  return (
    cut.kind === "deleted" &&
    !by.isStampFull &&
    story.concurrent(cut.stretch.typed, by) &&
    reach.spans(cut, by)
  );
}

/**
 * Whether some edit left its author with all the text that stands, and none that is deleted.
 * If all concurrent pairs are harmless that is so, unless two are deletes: then each author may
 * have lacked something else.
 *
 * @param effects in causal order
 */
function someoneHadTheWording(story: Causality, reach: StampReach, effects: Effect[]): boolean {
  const latestFirst = effects.toReversed();
  let comparisons = 0;
  // The very next character may have come in the same paste.
  const cameAfter = (typed: Deed, by: Effect) =>
    had(story, typed, by) &&
    !(by.kind === "typed" && typed.burst === by.burst && typed.step === by.step + 1);
  const shows = (by: Effect, effect: Effect) =>
    had(story, by, effect) ||
    (effect.kind === "deleted" &&
      (effect.stretch.deleted.some((deed) => had(story, by, deed)) ||
        cameAfter(effect.stretch.typed, by) ||
        neverHad(story, reach, effect, by)));
  // At a sentence's edge, only one of two deletes of the same text may be among its effects.
  const candidates = [...new Set(latestFirst.map(({ stretch }) => stretch))]
    .flatMap((stretch) => stretch.deleted.map((deed) => deleting(stretch, deed)))
    .concat(latestFirst.find(({ kind }) => kind === "typed") ?? [])
    .sort((a, b) => inOrder(b, a));
  return candidates.some((by) =>
    latestFirst.every((effect) => ++comparisons <= MAX_COMPARISONS && shows(by, effect)),
  );
}
