import type { Text } from "@codemirror/state";
import { type Id, type Passage, type Replaced, type Story, spellId } from "../../laptop";
import type { Range } from "../anchored-range";
import { type Thread, Threads } from "../comments/threads";
import type { Direction } from "../editor/undo-order";
import { changeOf, isTooLong, passageOf, type SuggestedChange } from "./suggested-change";

/** A suggestion that Undo or Redo may have to make again, which gives it a new id. */
interface Posted {
  id: Id;
  readonly text: string;
  readonly passage: Passage;
  readonly replaces: Replaced;
}

/** One that is open, unanswered and still fits. */
interface Standing {
  readonly posted: Posted;
  readonly change: SuggestedChange;
  readonly passage: Range;
}

interface Step {
  readonly action: number;
  readonly made: Posted[];
  readonly replaced: Posted[];
}

/**
 * Writes one user's suggestions. A suggestion never changes, so each save of a draft withdraws the
 * one before. Two that touch the same words become one, since accepting either would spoil the other.
 */
export class OwnSuggestions {
  readonly #story: Story;
  readonly #user: string;
  readonly #threads: Threads;
  readonly #posted = new Map<string, Posted>();
  readonly #steps: Record<Direction, Step[]> = { undo: [], redo: [] };
  /** Each save of the draft. A colleague may accept any of them. */
  #versions: Posted[] = [];
  /** The finished suggestion that the draft goes on from. */
  #resumed: Posted[] = [];

  constructor(story: Story, user: string) {
    this.#story = story;
    this.#user = user;
    this.#threads = new Threads(story);
  }

  /** The suggestion that stands for the draft. */
  get unfinished(): Id | undefined {
    return this.#versions.at(-1)?.id;
  }

  endingAt(position: number): SuggestedChange | undefined {
    return this.#standing().find(({ change }) => change.to === position)?.change;
  }

  /** Makes the one that `endingAt` gives the draft again. */
  resumeAt(position: number): void {
    const found = this.#standing().find(({ change }) => change.to === position);
    this.#resumed = found ? [found.posted] : [];
    this.#versions = [...this.#resumed];
  }

  saveDraft(change: SuggestedChange, doc: Text): void {
    this.#withdraw(this.#versions.slice(-1));
    this.#versions.push(...this.#post(change, doc));
  }

  /** Ends the draft, and makes these further suggestions, as one step for Undo. */
  finish(further: readonly SuggestedChange[], doc: Text, action: number): void {
    const [last] = this.#versions.splice(0).slice(-1);
    const resumed = this.#resumed.splice(0);
    const kept = last && this.#isUnanswered(last) ? [last] : [];
    const made = kept.filter((each) => !resumed.includes(each));
    made.push(...further.flatMap((change) => this.#post(change, doc)));
    const replaced = resumed.filter((each) => this.#threadOf(each)?.isWithdrawn);
    if (made.length + replaced.length === 0) return;
    const step = { action, made, replaced };
    this.#joinNeighbours(step, doc);
    this.#steps.undo.push(step);
    this.#steps.redo = [];
  }

  /** Whether a colleague has accepted, rejected or answered what was saved of the draft. */
  get isDraftAnswered(): boolean {
    const last = this.#threadOf(this.#versions.at(-1));
    const isAnswered = !!last && !last.isWithdrawn && (last.replyCount > 0 || !!last.resolved);
    return isAnswered || this.#versions.some((each) => this.#threadOf(each)?.accepted);
  }

  /**
   * If a save of the draft was accepted, withdraws any later one. Returns what was typed beyond the
   * accepted words, placed after them.
   */
  restAfterAcceptance({ text }: SuggestedChange): SuggestedChange | undefined {
    const accepted = this.#versions.find((each) => this.#threadOf(each)?.accepted);
    if (!accepted) return undefined;
    this.#withdraw(this.#versions.splice(0).slice(-1));
    this.#resumed = [];
    const { last, quote } = accepted.passage;
    const after = quote.length - accepted.replaces.to;
    const end = after > 0 ? this.#story.positionOf({ left: last }) : this.#story.length;
    const at = Math.max(0, (end ?? 0) - after);
    const rest = text.startsWith(accepted.text) ? text.slice(accepted.text.length) : "";
    return { from: at, to: at, text: rest };
  }

  /** The action that `reverse` would take back. */
  nextAction(direction: Direction): number | undefined {
    return this.#steps[direction].at(-1)?.action;
  }

  /** It changes nothing if a colleague has settled or answered what that step made. */
  reverse(direction: Direction, action: number): void {
    const step = this.#steps[direction].pop();
    if (!step?.made.every((each) => this.#isUnanswered(each))) return;
    this.#withdraw(step.made);
    for (const each of step.replaced) this.#start(each);
    const reversal = { action, made: step.replaced, replaced: step.made };
    this.#steps[direction === "undo" ? "redo" : "undo"].push(reversal);
  }

  #joinNeighbours({ made, replaced }: Step, doc: Text): void {
    for (let index = 0; index < made.length; index++) {
      const standing = this.#standing();
      const own = standing.find(({ posted }) => posted === made[index]);
      const other = own && standing.find((each) => each !== own && areNeighbours(own, each));
      const both = other && joined(other.change, own.change, doc);
      if (!both || isTooLong(both)) continue;
      this.#withdraw([own.posted, other.posted]);
      made.splice(index, 1, ...this.#post(both, doc));
      if (made.includes(other.posted)) made.splice(made.indexOf(other.posted), 1);
      else replaced.push(other.posted);
      index = -1;
    }
  }

  #standing(): Standing[] {
    this.#threads.read(Infinity);
    return this.#threads.startedBy(this.#user).flatMap((thread) => {
      const { id, comment, passage, replaces, resolved, replyCount } = thread;
      const change = !resolved && replyCount === 0 && changeOf(this.#story, thread);
      if (!change || !passage || !replaces) return [];
      const posted = this.#posted.get(comment.key) ?? { id, text: comment.text, passage, replaces };
      const from = change.from - replaces.from;
      return { posted, change, passage: { from, to: from + passage.quote.length } };
    });
  }

  /** Nothing, if it would change nothing. */
  #post(change: SuggestedChange, doc: Text): Posted[] {
    if (doc.length === 0 || doc.sliceString(change.from, change.to) === change.text) return [];
    return [this.#start({ text: change.text, ...passageOf(this.#story, doc, change) })];
  }

  #start(words: Omit<Posted, "id">): Posted {
    const id = this.#threads.start(words.text, words.passage, words.replaces);
    const posted = Object.assign(words, { id });
    this.#posted.set(spellId(id), posted);
    return posted;
  }

  #withdraw(all: readonly Posted[]): void {
    for (const each of all) if (this.#isUnanswered(each)) this.#threads.resolve(each, 0);
  }

  #isUnanswered(posted: Posted): boolean {
    const thread = this.#threadOf(posted);
    return !!thread && !thread.resolved && thread.replyCount === 0;
  }

  #threadOf(posted: Posted | undefined): Thread | undefined {
    this.#threads.read(Infinity);
    return posted && this.#threads.find(posted.id);
  }
}

function areNeighbours(a: Standing, b: Standing): boolean {
  const spoils = ({ change }: Standing, { passage, change: other }: Standing) =>
    (change.from < passage.to && passage.from < change.to) || change.to === other.from;
  return spoils(a, b) || spoils(b, a);
}

/** One change that makes both. If the newer strikes out all of the older, its words go too. */
function joined(older: SuggestedChange, newer: SuggestedChange, doc: Text): SuggestedChange {
  const overlap = newer.from < older.to && older.from < newer.to;
  if (overlap && newer.from <= older.from && older.to <= newer.to) return newer;
  const isOlderFirst = (older.from - newer.from || older.to - newer.to) <= 0;
  const [a, b] = isOlderFirst ? [older, newer] : [newer, older];
  const between = a.to < b.from ? doc.sliceString(a.to, b.from) : "";
  return { from: a.from, to: Math.max(a.to, b.to), text: a.text + between + b.text };
}
