import type { Text } from "@codemirror/state";
import {
  type Id,
  MAX_COMMENT_LENGTH,
  MAX_QUOTE_LENGTH,
  type Passage,
  type Replaced,
  type Story,
  spellId,
} from "../../laptop";
import { type Thread, Threads } from "../comments/threads";
import type { Direction } from "../editor/undo-order";
import { shortened } from "../review/tracked-passage";
import { acceptedEarly, passageNow, restAfterAcceptance } from "./after-acceptance";
import { type OwnChange, Proposal } from "./proposal";
import {
  changeOf,
  latestSteps,
  passageOf,
  type SuggestedChange,
  withSpans,
} from "./suggested-change";

/** A suggestion that Undo or Redo may have to make again, which gives it a new id. */
interface Posted {
  id: Id;
  readonly text: string;
  readonly passage: Passage;
  readonly replaces: Replaced;
}

interface Step {
  readonly action: number;
  readonly made: Posted[];
  readonly replaced: Posted[];
}

/**
 * Stores one user's `Proposal`. A suggestion never changes, so that nobody accepts words that they were
 * not shown. Each key withdraws it and writes its next form, which keeps the first one's base.
 */
export class OwnSuggestions {
  readonly #story: Story;
  readonly #user: string;
  readonly #threads: Threads;
  readonly #posted = new Map<string, Posted>();
  readonly #steps: Record<Direction, Step[]> = { undo: [], redo: [] };
  /** The one that the caret is in. */
  #draft: Posted | undefined;
  /** The step that further keys belong to. */
  #growing: Step | undefined;

  constructor(story: Story, user: string) {
    this.#story = story;
    this.#user = user;
    this.#threads = new Threads(story);
  }

  get draft(): Id | undefined {
    return this.#draft?.id;
  }

  /** Whether a colleague has accepted or rejected the draft. */
  get isDraftAnswered(): boolean {
    return !!this.#draft && !isOpen(this.#threadOf(this.#draft));
  }

  /** The same for another of the user's suggestions. */
  isAnswered({ sources }: OwnChange): boolean {
    this.#threads.read(Infinity);
    return sources.some((id) => !isOpen(this.#threads.find(id)));
  }

  get isDraftStale(): boolean {
    const thread = this.#threadOf(this.#draft);
    return isOpen(thread) && !changeOf(this.#story, thread);
  }

  /** @param shown how the draft is drawn. It takes keys even if its passage has changed, so that it stays whole. */
  proposal(doc: Text, shown?: SuggestedChange): Proposal {
    const changes: OwnChange[] = [];
    // Two laptops of one user may have suggested changes to the same words. The later counts.
    for (const thread of this.#own.filter(isWanted).reverse()) {
      const isDraft = this.#draft && thread.comment.key === spellId(this.#draft.id);
      const change = changeOf(this.#story, thread) ?? (isDraft ? shown : undefined);
      if (change && changes.every(({ from, to }) => change.to < from || to < change.from))
        changes.push({ ...withSpans(this.#story, doc, change), sources: [thread.id] });
    }
    changes.sort((a, b) => a.from - b.from);
    return new Proposal(this.#story, doc, changes);
  }

  /** The caret has been put in one of `proposal`'s changes, or in none. */
  enter(change: OwnChange | undefined): void {
    [this.#draft] = this.#sourcesOf(change);
    this.#growing = undefined;
  }

  /**
   * Stores what an action has changed.
   *
   * @param caret is in the body. The change that ends there becomes the draft.
   * @param isKey whether it is one step for Undo with the keys before and after it
   */
  write(old: Proposal, next: Proposal, doc: Text, caret: number, action: number, isKey: boolean) {
    const gone = old.changes
      .filter((each) => !next.changes.includes(each))
      .flatMap((each) => this.#sourcesOf(each));
    const stale = this.isDraftStale ? this.#draft : undefined;
    const revived = this.#revivedAt([
      ...old.changes.filter((each) => !next.changes.includes(each)),
      ...next.changes.filter((each) => !old.changes.includes(each)),
    ]);
    // A reply ends the step, or undoing a later key would withdraw the words that were answered.
    const isSameStep =
      isKey && this.#growing?.made.every((each) => isUnanswered(this.#threadOf(each)));
    const made: Posted[] = [];
    this.#story.transact(() => {
      this.#draft = undefined;
      for (const change of next.changes) {
        const isNew = !old.changes.includes(change);
        const sources = this.#sourcesOf(change);
        if (isNew) made.push(this.#post(change, doc, sources, stale));
        if (change.to === caret) this.#draft = isNew ? made.at(-1) : sources[0];
      }
      this.#withdraw(gone.concat(revived));
    });
    const earlier = isSameStep ? this.#steps.undo.pop() : undefined;
    const step = {
      action,
      made: (earlier?.made ?? []).filter((each) => !gone.includes(each)).concat(made),
      replaced: gone
        .filter((each) => !earlier?.made.includes(each))
        .concat(earlier?.replaced ?? []),
    };
    const isSome = step.made.length + step.replaced.length > 0;
    if (isSome) this.#steps.undo.push(step);
    this.#steps.redo = [];
    this.#growing = isSome && isKey ? step : undefined;
  }

  /**
   * Suggests anew what is left of each suggestion of which an earlier form has been accepted. If that
   * happened to the draft, or it was accepted itself, returns the wanted position of its words.
   */
  followAcceptances(doc: Text): number | undefined {
    const draft = this.#threadOf(this.#draft);
    const earlier = acceptedEarly(this.#own);
    let isDraftGone = !!draft?.accepted;
    for (const thread of earlier.length > 0 ? this.#own.filter(isUnanswered) : []) {
      const rest =
        !changeOf(this.#story, thread) && restAfterAcceptance(this.#story, doc, thread, earlier);
      if (!rest) continue;
      const sources = [this.#postedOf(thread)];
      this.#story.transact(() => {
        if (rest.from < rest.to || rest.text !== "") this.#post(rest, doc, sources);
        this.#withdraw(sources);
      });
      isDraftGone ||= thread === draft;
    }
    const passage = isDraftGone && draft && passageNow(this.#story, draft);
    const start = passage ? this.proposal(doc).wanted(passage.from, -1) : undefined;
    return start === undefined ? undefined : start + (draft?.replaces?.from ?? 0);
  }

  /** Does the same for a suggestion whose writer has left, or which has replies. The rest is in this user's name. */
  takeOver(thread: Thread, seen: number, rest: SuggestedChange, doc: Text): void {
    this.#story.transact(() => {
      this.#post(rest, doc, [this.#postedOf(thread)]);
      this.#threads.reply(thread, seen, "What was left of this is now a new suggestion.");
      this.#threads.resolve(thread, seen + 1);
    });
  }

  /** The action that `reverse` would take back. */
  nextAction(direction: Direction): number | undefined {
    return this.#steps[direction].at(-1)?.action;
  }

  /** It changes nothing if a colleague has settled or answered what that step made. */
  reverse(direction: Direction, action: number): void {
    this.enter(undefined);
    const step = this.#steps[direction].pop();
    if (!step?.made.every((each) => isUnanswered(this.#threadOf(each)))) return;
    this.#withdraw(step.made);
    for (const each of step.replaced) this.#start(each);
    const reversal = { action, made: step.replaced, replaced: step.made };
    this.#steps[direction === "undo" ? "redo" : "undo"].push(reversal);
  }

  get #own(): readonly Thread[] {
    this.#threads.read(Infinity);
    return this.#threads.startedBy(this.#user);
  }

  /** The withdrawn forms at these places that a late reply has opened again. They would be drawn beside the new. */
  #revivedAt(changes: readonly OwnChange[]): Posted[] {
    return this.#own
      .filter((thread) => {
        const form = !isWanted(thread) && isOpen(thread) && changeOf(this.#story, thread);
        return form && changes.some(({ from, to }) => from <= form.to && form.from <= to);
      })
      .map((thread) => this.#postedOf(thread));
  }

  /** The earliest first. */
  #sourcesOf(change: OwnChange | undefined): Posted[] {
    const seen = ({ replaces }: Posted) =>
      (replaces.saw ?? []).reduce((steps, { number }) => steps + number + 1, 0);
    return (change?.sources ?? [])
      .flatMap((id) => this.#threads.find(id) ?? [])
      .map((thread) => this.#postedOf(thread))
      .sort((a, b) => seen(a) - seen(b));
  }

  #postedOf({ id, comment, passage, replaces }: Thread): Posted {
    const posted =
      this.#posted.get(comment.key) ?? ({ id, text: comment.text, passage, replaces } as Posted);
    this.#posted.set(comment.key, posted);
    return posted;
  }

  /** @param stale keeps its old passage, or the next key would undo the colleague's change to it */
  #post(change: SuggestedChange, doc: Text, sources: readonly Posted[], stale?: Posted): Posted {
    const story = this.#story;
    const { passage, replaces } =
      stale && sources.includes(stale) ? stale : passageOf(story, doc, change);
    const { text, spans = [], paragraphs } = change;
    // With no styles of its own, it follows any that a colleague gives the old words meanwhile.
    const inherited = withSpans(story, doc, { ...change, spans: undefined }).spans;
    const isPlain = story.formatting.count === 0;
    const inherits =
      JSON.stringify(spans) === JSON.stringify(inherited) && (isPlain || change.from < change.to);
    return this.#start({
      text,
      passage,
      replaces: {
        ...replaces,
        saw: sources[0]?.replaces.saw ?? latestSteps(story),
        spans: inherits ? undefined : spans,
        paragraphs: isPlain && !paragraphs?.some(Boolean) ? undefined : paragraphs,
      },
    });
  }

  #start(words: Omit<Posted, "id">): Posted {
    const id = this.#threads.start(words.text, words.passage, words.replaces);
    const posted = Object.assign(words, { id });
    this.#posted.set(spellId(id), posted);
    return posted;
  }

  #withdraw(all: readonly Posted[]): void {
    for (const each of all) {
      const thread = this.#threadOf(each);
      if (isOpen(thread)) {
        const seen = thread.replyCount;
        if (seen > 0) {
          this.#keepRepliesOpen(thread);
          this.#threads.reply(thread, seen, "I have changed this suggestion.");
        }
        this.#threads.resolve(thread, seen > 0 ? seen + 1 : 0);
      }
      this.#posted.delete(spellId(each.id));
    }
  }

  /** A colleague's objection must reach whoever accepts the next form, or signs the story off. */
  #keepRepliesOpen({ replies, passage, comment }: Thread): void {
    const said = replies.flatMap(({ user, text }) => (text ? `${user}: “${text}”` : []));
    if (said.length === 0) return;
    const heading = `Replies to my earlier suggestion, “${shortened(comment.text)}”:`;
    this.#threads.start(
      shortened([heading, ...said].join("\n"), MAX_COMMENT_LENGTH - 1),
      passage && { ...passage, quote: shortened(passage.quote, MAX_QUOTE_LENGTH - 1) },
    );
  }

  #threadOf(posted: Posted | undefined): Thread | undefined {
    this.#threads.read(Infinity);
    return posted && this.#threads.find(posted.id);
  }
}

function isOpen(thread: Thread | undefined): thread is Thread {
  return !!thread?.replaces && !thread.resolved;
}

/** A form that its writer has withdrawn counts again only after Reopen, which is a reply with no words. */
function isWanted(thread: Thread): boolean {
  return isOpen(thread) && (!thread.wasTakenBack || thread.replies.some(({ text }) => text === ""));
}

function isUnanswered(thread: Thread | undefined): boolean {
  return isOpen(thread) && thread.replyCount === 0;
}
