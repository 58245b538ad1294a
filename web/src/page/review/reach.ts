/**
 * How far a place may go in a sentence that goes on and on.
 *
 * A reach is spent character by character, outwards from the edit, and what a character costs follows from the steps on
 * it that the edit had seen or was unaware of. Stretches, runs and later edits play no part, so every screen that has
 * those steps ends the place at the same character.
 */
import { MAX_DELETIONS, type Step } from "../../laptop";
import type { Range } from "./sentences";
import { type Fragment, stands } from "./weave";

/**
 * The longer reach is the rule's limit. The shorter is tried first on each side that has an unaware step within it,
 * and is enough if it finds a clash: a tally that 150 people type on one line would otherwise cost milliseconds a key.
 * That step's own clash goes on from there, so all the clashes of one sentence overlap.
 */
export const REACHES = [512, 8_192] as const;

/** An unaware step that begins a span costs this much more, so a crowded spot takes no longer to read than others. */
export const SPAN_COST = 8;

/**
 * A character with more unaware steps than this is *crowded*. It spends all that is left of a reach, and a clash does
 * not list its steps. Each of those has a clash of its own there, and their places go on from it.
 */
export const CROWD = MAX_DELETIONS;

/** The characters within an edit's reach. */
export interface Window extends Range {
  /** Whether the shorter reach ended it on either side. */
  readonly isShort: boolean;
  /** Whether its first character is crowded, and whether its last is. */
  readonly crowds: readonly [atStart: boolean, atEnd: boolean];
}

/** Whether a step at this time was made unaware of some edit of an `EditRun`. */
export function isUnaware(time: number): boolean {
  return Number.isFinite(time) && !Number.isInteger(time);
}

/** Which times a view has, just before or just after the edit at `now`. */
export function view(kind: "own" | "merged", now: number, isDone: boolean) {
  return (time: number): boolean =>
    time < now ? kind === "merged" || !isUnaware(time) : isDone && time === now;
}

/** Whether a fragment was on its author's screen just after the edit at `now`. */
export function isOnScreen(fragment: Fragment, now: number): boolean {
  return stands(fragment, view("own", now, true));
}

/**
 * Whether the steps on a fragment that were unaware of the edit at `now` count. They do not if it was typed after the
 * edit, since whoever deleted it then had the edit, whatever their stamps say. Nor do they if the edit's author had seen
 * as many deletes of it as a piece remembers, since a walk may step over it.
 */
export function isMet({ labels }: Fragment, now: number): boolean {
  if ((labels[0] as number) > now || !labels.some((time) => meets(time, now))) return false;
  return (
    labels.length <= MAX_DELETIONS + 1 ||
    labels.slice(1).filter((time) => time === -Infinity).length < MAX_DELETIONS
  );
}

export function isCrowded({ labels }: Fragment, now: number): boolean {
  return labels.length > CROWD && labels.filter((time) => meets(time, now)).length > CROWD;
}

/** Whether a step at `time` was made unaware of the edit at `now`. */
export function meets(time: number, now: number): boolean {
  return time < now && isUnaware(time);
}

/** How many of a fragment's characters are in a window that ends in it. The one that spends the last of the room is. */
export function charactersWithin(room: number, costOfEach: number, size: number): number {
  return Math.max(1, Math.min(size, Math.ceil(room / costOfEach)));
}

/** What is left of the reach on one side of an edit. It is the longer, until an unaware step is met within the shorter. */
export class Room {
  left = 0;
  isShort = false;
  /** How much longer the one is than the other. */
  #slack = 0;
  #longer = 0;
  #unsure = 0;

  constructor(shorter: number, longer: number = REACHES[1]) {
    this.reset(shorter, longer);
  }

  reset(shorter: number, longer: number = REACHES[1]): void {
    this.#longer = longer;
    this.#slack = longer - shorter;
    this.renew();
  }

  renew(): void {
    this.left = this.#longer;
    this.isShort = false;
    this.#unsure = 0;
  }

  /** For a reading that several edits share: so many characters have been passed that some of them pay for, and others not. */
  pass(characters: number): void {
    this.#unsure += characters;
  }

  /** Whether an unaware step on the next character would be the first, and within the shorter reach. */
  get mayShorten(): boolean {
    return !this.isShort && this.#slack > 0 && this.left - this.#unsure > this.#slack;
  }

  shorten(): void {
    this.left -= this.#slack;
    this.isShort = true;
  }
}

/** Spends reaches on the fragments of one run's weaves. */
export class Reach {
  readonly #beginsSpan: (step: Step) => boolean;
  readonly #spanTimes = new WeakMap<Fragment, [onFirst: number[], onLast: number[]]>();

  constructor(beginsSpan: (step: Step) => boolean) {
    this.#beginsSpan = beginsSpan;
  }

  /** What a fragment's characters cost the edit at `now`: so much `each`, and more for the first and the last. */
  costsOf(fragment: Fragment, now: number) {
    const count = (times: readonly number[]) =>
      times.reduce((sum, time) => sum + Number(meets(time, now)), 0);
    const unaware = isMet(fragment, now) ? count(fragment.labels) : 0;
    const each = unaware > CROWD ? Infinity : unaware || Number(isOnScreen(fragment, now));
    const [first = 0, last = 0] = unaware ? this.#spanTimesOf(fragment).map(count) : [];
    const all = each * fragment.size + SPAN_COST * (first + last);
    return { each, first: SPAN_COST * first, last: SPAN_COST * last, all };
  }

  /**
   * The window of the edit at `now`, which touched the fragment at `index`. The edit's own characters cost nothing. Each
   * of those in its gap renews the reach, so a part has the same window from whichever of its characters it is read.
   */
  windowOf(fragments: readonly Fragment[], index: number, now: number, reach: number): Window {
    let isShort = false;
    const crowds: [boolean, boolean] = [false, false];
    const edge = (way: 1 | -1) => {
      const room = new Room(reach);
      let [at, isInGap] = [index, true];
      for (let next = fragments[at + way]; next; next = fragments[at + way]) {
        at += way;
        if (next.labels.includes(now)) {
          if (isInGap) room.renew();
          continue;
        }
        const { each, first, last, all } = this.costsOf(next, now);
        if (room.mayShorten && isMet(next, now)) room.shorten();
        if (all >= room.left) {
          isShort ||= room.isShort;
          crowds[way > 0 ? 1 : 0] = each === Infinity;
          const count = charactersWithin(room.left - (way > 0 ? first : last), each, next.size);
          const kept = [...next.text].slice(0, way > 0 ? count : next.size - count);
          return next.from + kept.join("").length;
        }
        room.left -= all;
        isInGap &&= !isOnScreen(next, now);
      }
      return (fragments[at] as Fragment)[way > 0 ? "to" : "from"];
    };
    const [from, to] = [edge(-1), edge(1)];
    return { from, to, isShort, crowds };
  }

  /** The times of the steps that begin spans. A stretch lies in one span of each of its authors, so those are at its ends. */
  #spanTimesOf(fragment: Fragment): [number[], number[]] {
    const { stretch, index, size, labels } = fragment;
    const timesOn = (at: number) =>
      stretch.stepsOn(at).flatMap((step, touch) => {
        const time = labels[touch] as number;
        return isUnaware(time) && this.#beginsSpan(step) ? time : [];
      });
    let times = this.#spanTimes.get(fragment);
    if (!times) {
      times = [timesOn(index), size > 1 ? timesOn(index + size - 1) : []];
      this.#spanTimes.set(fragment, times);
    }
    return times;
  }
}
