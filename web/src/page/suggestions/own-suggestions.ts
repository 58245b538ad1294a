import type { Text } from "@codemirror/state";
import { type Id, inAnnotations, MAX_PART_RUN_BYTES, maxPartsFor, type Story } from "../../laptop";
import { placeOf, type Range } from "../anchored-range";
import type { Answer, Thread } from "../comments/thread";
import { Threads } from "../comments/threads";
import type { Part, Wording } from "../comments/wordings";
import type { Direction } from "../editor/undo-order";
import { copiedRuns } from "../origins";
import { acceptedEarly, passageNow, restAfterAcceptance } from "./after-acceptance";
import { type OwnChange, Proposal, type Source } from "./proposal";
import {
  changeOf,
  changesOf,
  latestSteps,
  passageOf,
  type SuggestedChange,
  withSpans,
} from "./suggested-change";

/** One thing that the user has done, as the proposals before and after it. */
export interface Action {
  readonly old: Proposal;
  readonly next: Proposal;
  /** Whether it is one step for Undo with the keys before and after it. */
  readonly isKey: boolean;
  readonly isCut?: boolean;
  /** For the paste of a cut, the suggestion that the cut became. */
  readonly completes?: Id | undefined;
}

/** What an action did to one suggestion. */
interface Rewording {
  readonly thread: Thread;
  readonly before: readonly Part[];
  readonly after: readonly Part[];
  readonly replyCount: number;
  readonly acceptanceCount: number;
}

interface Step {
  readonly action: number;
  readonly rewordings: readonly Rewording[];
}

/** What the user's colleagues have done to their suggestions. */
export interface News {
  /** The wanted position of the draft's words, if they were accepted. */
  readonly start: number | undefined;
  /** Answers to wordings that the user had changed or withdrawn, with whether anything is still suggested. */
  readonly overtaken: readonly (Answer & { isOpen: boolean })[];
}

/**
 * Stores one user's `Proposal`. All the changes that one action makes are parts of one suggestion, and so
 * are those of any suggestions that it touches. A suggestion is its writer's to reword until it is
 * accepted or rejected, whoever replies.
 */
export class OwnSuggestions {
  readonly #story: Story;
  readonly #user: string;
  readonly #threads: Threads;
  readonly #steps: Record<Direction, Step[]> = { undo: [], redo: [] };
  /** The part that the caret is in. */
  #draft: Source | undefined;
  /** The step that further keys belong to. */
  #growing: Step | undefined;
  #lastWritten: Thread | undefined;
  #lastCut: Id | undefined;

  constructor(story: Story, user: string, threads = new Threads(story)) {
    this.#story = story;
    this.#user = user;
    this.#threads = threads;
  }

  get draft(): Source | undefined {
    return this.#draft;
  }

  /** The suggestion that a cut has just become. It is given once. */
  takeLastCut(): Id | undefined {
    const id = this.#lastCut;
    this.#lastCut = undefined;
    return id;
  }

  /** Whether the draft has been accepted or rejected, or changed in another tab. */
  get isDraftAnswered(): boolean {
    return !!this.#draft && !this.#isCurrent(this.#draft);
  }

  /** The same for another of the user's changes. */
  isAnswered({ sources }: OwnChange): boolean {
    return sources.some((source) => !this.#isCurrent(source));
  }

  /** Whether a colleague has changed the words under any part of the draft's suggestion. */
  get isDraftStale(): boolean {
    const draft = this.#draft;
    return !!draft && this.#isCurrent(draft) && !changesOf(this.#story, draft.thread.parts);
  }

  /** @param shown how the draft is drawn. It takes keys even if its passage has changed, so that it stays whole. */
  proposal(doc: Text, shown?: SuggestedChange): Proposal {
    const changes: OwnChange[] = [];
    const isApart = (change: Range) =>
      changes.every(({ from, to }) => change.to < from || to < change.from);
    // Two laptops of one user may have suggested changes to the same words. The later counts.
    for (const thread of this.#own.filter(({ resolved }) => !resolved).reverse()) {
      const own = this.#changesOf(thread, shown);
      if (own.every(isApart))
        for (const each of own) changes.push({ ...each, ...withSpans(this.#story, doc, each) });
    }
    changes.sort((a, b) => a.from - b.from);
    return new Proposal(this.#story, doc, changes);
  }

  #changesOf(thread: Thread, shown: SuggestedChange | undefined) {
    const [{ parts }, draft] = [thread, this.#draft];
    const whole = changesOf(this.#story, parts);
    if (whole)
      return whole.map((each, at) => ({ ...each, sources: [{ thread, part: parts[at] as Part }] }));
    const isDraft = draft?.thread === thread && parts.includes(draft.part);
    const change = isDraft && shown && (changeOf(this.#story, draft.part) ?? shown);
    return change ? [{ ...change, sources: [draft] }] : [];
  }

  /** The caret has been put in one of `proposal`'s changes, or in none. */
  enter(change: OwnChange | undefined): void {
    this.#draft = change?.sources[0];
    this.#growing = undefined;
  }

  /** Whether the suggestion that an action goes into would have more parts than one may. */
  hasTooManyParts(action: Action): boolean {
    const { made, kept, threads } = this.#planOf(action);
    return made.length > 0 && made.length + threads.flatMap(kept).length > maxPartsFor(this.#user);
  }

  /**
   * Stores what an action has changed.
   *
   * @param caret is in the body. The change that ends there becomes the draft.
   * @param number the action's, for Undo
   */
  write(action: Action, doc: Text, caret: number, number: number): void {
    const { made, kept, threads } = this.#planOf(action);
    const [draft, struck] = [this.#draft, action.next.changes];
    const stale = draft && !changeOf(this.#story, draft.part) ? draft.part : undefined;
    const rewordings: Rewording[] = [];
    const saw = earliest(threads.map(({ wording }) => wording)) ?? latestSteps(this.#story);
    let parts: Part[] = [];
    this.#story.transact(() => {
      parts = made.map((change) => {
        const isStale = change.sources.some(({ part }) => part === stale);
        return this.#addPart(change, doc, struck, isStale ? stale : undefined);
      });
      if (made.length === 0)
        for (const thread of threads) rewordings.push(this.#reword(thread, kept(thread)));
      else {
        rewordings.push(this.#reword(threads[0], [...threads.flatMap(kept), ...parts], saw));
        for (const thread of threads.slice(1)) rewordings.push(this.#reword(thread, []));
      }
    });
    const thread = rewordings[0]?.thread;
    this.#lastWritten = thread;
    this.#lastCut = action.isCut ? thread?.id : undefined;
    const atCaret = struck.find(({ to }) => to === caret);
    const part = atCaret && (parts[made.indexOf(atCaret)] ?? atCaret.sources[0]?.part);
    const holder = part && this.#own.find((each) => each.parts.includes(part));
    this.#draft = part && holder && { thread: holder, part };
    this.#addStep(number, rewordings, action.isKey);
  }

  /** The changes that an action makes, and the suggestions that it touches. The first of those takes in the rest. */
  #planOf({ old, next, isKey, completes }: Action) {
    const made = next.changes.filter((each) => !old.changes.includes(each));
    const gone = old.changes.flatMap((each) => (next.changes.includes(each) ? [] : each.sources));
    // A key that follows one which left nothing of a suggestion goes on with it.
    const emptied =
      isKey && this.#lastWritten?.wording?.isEmpty && this.#growing && this.#lastWritten;
    const joined = [
      emptied,
      completes && this.#own.find((each) => each === this.#threads.find(completes)),
    ].flatMap((thread) => (thread && made.length > 0 && this.#isOpen(thread) ? thread : []));
    const threads = [...new Set([...joined, ...gone.map(({ thread }) => thread)])];
    threads.sort((a, b) => b.replyCount - a.replyCount);
    const kept = ({ parts }: Thread) => parts.filter((it) => !gone.some(({ part }) => part === it));
    return { made, kept, threads };
  }

  #addStep(action: number, rewordings: readonly Rewording[], isKey: boolean): void {
    const { undo } = this.#steps;
    // A reply ends the step, or undoing a later key would withdraw the words that were answered.
    const isSameStep =
      isKey &&
      this.#growing?.rewordings.every(
        ({ thread, replyCount }) => thread.replyCount === replyCount && this.#isOpen(thread),
      );
    const earlier = isSameStep ? (this.#growing?.rewordings ?? []) : [];
    if (isSameStep && undo.at(-1) === this.#growing) undo.pop();
    const byThread = new Map(earlier.map((each) => [each.thread, each]));
    for (const each of rewordings)
      byThread.set(each.thread, {
        ...each,
        before: byThread.get(each.thread)?.before ?? each.before,
      });
    const step = { action, rewordings: [...byThread.values()] };
    if (step.rewordings.some(({ before, after }) => !areSame(before, after))) undo.push(step);
    this.#steps.redo = [];
    this.#growing = isKey ? step : undefined;
  }

  /**
   * Rewords each suggestion of which an earlier wording has been accepted, to what is left of it. The new
   * wording also records that the user has been told of each answer, so that they are told once.
   */
  followAnswers(doc: Text): News {
    const draft = this.#draft;
    const earlier = acceptedEarly(this.#own);
    const overtaken: News["overtaken"][number][] = [];
    for (const thread of this.#own) {
      const { wording, parts } = thread;
      if (!wording?.isWhole || (thread.resolved && !wording.isEmpty)) continue;
      const answer = thread.overtakenAnswer(wording.heard);
      const rests = parts.map((part) =>
        earlier.length > 0 && !changeOf(this.#story, part)
          ? restAfterAcceptance(this.#story, doc, part, earlier)
          : undefined,
      );
      if (!answer && !rests.some(Boolean)) continue;
      this.#story.transact(() => this.#reword(thread, this.#withRests(parts, rests, doc)));
      this.#growing = undefined;
      if (answer) overtaken.push({ ...answer, isOpen: thread.parts.length > 0 });
    }
    const wasAccepted =
      draft && !this.#isCurrent(draft) && earlier.length + draft.thread.acceptances.length > 0;
    const isRejected = draft?.thread.resolved && !draft.thread.accepted;
    const passage = wasAccepted && !isRejected && passageNow(this.#story, draft.part);
    const start = passage ? this.proposal(doc).wanted(passage.from, -1) : undefined;
    return {
      start: start === undefined ? start : start + (draft?.part.replaces.from ?? 0),
      overtaken,
    };
  }

  /** What is left of each part of a suggestion after earlier wordings were accepted, if all of that fits, and it is something. */
  restsOf(thread: Thread, doc: Text): (SuggestedChange | undefined)[] | undefined {
    const earlier = acceptedEarly(this.#threads.startedBy(thread.comment.user));
    const rests = thread.parts.map(
      (part) => changeOf(this.#story, part) ?? restAfterAcceptance(this.#story, doc, part, earlier),
    );
    return rests.every(Boolean) && rests.some((rest) => rest && isSomething(rest))
      ? rests
      : undefined;
  }

  /** Resolves any thread. A suggestion of the user's own is withdrawn too, so that she is told if it was accepted meanwhile. */
  reject(thread: Thread, seen: number, wording: Wording | undefined): void {
    const isOwn = thread.comment.user === this.#user && wording === thread.wording;
    this.#story.transact(() => {
      if (isOwn && wording?.isEmpty === false) this.#reword(thread, []);
      this.#threads.resolve(thread, seen, isOwn ? thread.wording : wording);
    });
  }

  /** Suggests that rest in this user's name, since its writer has left. */
  takeOver(thread: Thread, seen: number, doc: Text): void {
    const [{ parts, wording }, rests] = [thread, this.restsOf(thread, doc)];
    if (!rests) return;
    this.#story.transact(() => {
      this.#reword(undefined, this.#withRests(parts, rests, doc), wording?.saw);
      this.#threads.reply(thread, seen, "What was left of this is now a new suggestion.");
      this.#threads.resolve(thread, seen + 1, wording);
    });
  }

  #withRests(parts: readonly Part[], rests: readonly (SuggestedChange | undefined)[], doc: Text) {
    const struck = rests.filter((rest) => rest !== undefined);
    return parts.flatMap((part, at) => {
      const rest = rests[at];
      if (!rest) return part;
      return isSomething(rest) ? this.#addPart(rest, doc, struck) : [];
    });
  }

  /** The action that `reverse` would take back. */
  nextAction(direction: Direction): number | undefined {
    return this.#steps[direction].at(-1)?.action;
  }

  /** Returns false, and changes nothing, if what that step made has been answered or changed since. */
  reverse(direction: Direction, action: number): boolean {
    this.enter(undefined);
    const step = this.#steps[direction].pop();
    const isAsLeft = ({ thread, after, acceptanceCount }: Rewording) =>
      this.#isOpen(thread) &&
      thread.acceptances.length === acceptanceCount &&
      areSame(thread.parts, after);
    if (!step?.rewordings.every(isAsLeft)) return false;
    const rewordings: Rewording[] = [];
    this.#story.transact(() => {
      for (const { thread, before } of step.rewordings)
        rewordings.push(this.#reword(thread, before));
    });
    this.#steps[direction === "undo" ? "redo" : "undo"].push({ action, rewordings });
    return true;
  }

  get #own(): readonly Thread[] {
    this.#threads.read(Infinity);
    return this.#threads.startedBy(this.#user).filter(({ isSuggestion }) => isSuggestion);
  }

  /** One that its writer has withdrawn is still hers. A rebase makes new threads, and ends the old. */
  #isOpen(thread: Thread): boolean {
    this.#threads.read(Infinity);
    return (
      this.#threads.find(thread.id) === thread && (!!thread.wording?.isEmpty || !thread.resolved)
    );
  }

  #isCurrent({ thread, part }: Source): boolean {
    return this.#isOpen(thread) && thread.parts.includes(part);
  }

  #reword(old: Thread | undefined, parts: readonly Part[], saw = old?.wording?.saw): Rewording {
    const { replica } = this.#story;
    const before = old?.parts ?? [];
    const after = parts.toSorted((a, b) =>
      replica.precedes(a.passage.last, b.passage.last) ? -1 : 1,
    );
    const thread = this.#threads.reword(old, after, saw ?? latestSteps(this.#story));
    return {
      thread,
      before,
      after,
      replyCount: thread.replyCount,
      acceptanceCount: thread.acceptances.length,
    };
  }

  /**
   * @param struck what the user's suggestions delete. Comments on those characters go with any copy.
   * @param stale gives its old passage, or the next key would undo the colleague's change to it
   */
  #addPart(change: SuggestedChange, doc: Text, struck: readonly Range[], stale?: Part): Part {
    const story = this.#story;
    const { passage, replaces } = stale ?? passageOf(story, doc, change);
    const { text, spans = [], paragraphs, origins = [] } = change;
    // With no styles of its own, it follows any that a colleague gives the old words meanwhile.
    const inherited = withSpans(story, doc, { ...change, spans: undefined }).spans;
    const isPlain = story.formatting.count === 0;
    const inherits =
      JSON.stringify(spans) === JSON.stringify(inherited) && (isPlain || change.from < change.to);
    const stands = (character: Id) => {
      const { from = 0, to = 1 } = placeOf(story, character) ?? {};
      return from < to && !struck.some((each) => each.from <= from && to <= each.to);
    };
    const [runs] = inAnnotations(
      copiedRuns(origins, [{ offset: 0, text }], stands),
      MAX_PART_RUN_BYTES,
    );
    return this.#threads.addPart(text, passage, {
      ...replaces,
      saw: undefined,
      spans: inherits ? undefined : spans,
      paragraphs: isPlain && !paragraphs?.some(Boolean) ? undefined : paragraphs,
      runs,
    });
  }
}

/** Of the bases of some wordings, the one that had seen least. */
function earliest(wordings: readonly (Wording | undefined)[]): readonly Id[] | undefined {
  const steps = (saw: readonly Id[]) => saw.reduce((sum, { number }) => sum + number + 1, 0);
  return wordings
    .map((wording) => wording?.saw)
    .filter((saw) => saw !== undefined)
    .sort((a, b) => steps(a) - steps(b))[0];
}

function isSomething({ from, to, text }: SuggestedChange): boolean {
  return from < to || text !== "";
}

function areSame(some: readonly Part[], others: readonly Part[]): boolean {
  return some.length === others.length && some.every((part) => others.includes(part));
}
