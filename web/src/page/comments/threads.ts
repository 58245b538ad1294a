import {
  type Annotation,
  type Author,
  type CommentEvent,
  decodeComment,
  encodeComment,
  type Id,
  isRemake,
  type Passage,
  type Replaced,
  type Story,
  spellId,
} from "../../laptop";
import { provesAcceptance } from "./acceptance-proof";
import { remakesOf } from "./known-remakes";
import { Discussion, type Message, Thread } from "./thread";
import { type Part, Wording } from "./wordings";

/** Somebody says that they have accepted a wording. It waits for that wording, to be checked against. */
interface Claim {
  readonly id: Id;
  readonly message: Message;
  readonly discussion: Discussion;
  readonly wording: string;
}

type Annotated = Pick<Story, "annotations" | "annotate" | "replica">;

/**
 * A story's comments and suggestions, read from its annotations. The result does not depend on the order in which
 * those arrived, and each is read once.
 */
export class Threads {
  readonly #story: Annotated;
  readonly #byUser = new Map<string, Thread[]>();
  readonly #discussions = new Map<string, Discussion>();
  /** An acceptance has an author of its own, so only each one's first claim is worth checking. */
  readonly #claimants = new Set<Author>();
  readonly #parts = new Map<string, Part>();
  #claims: Claim[] = [];
  #annotations: readonly Annotation[] = [];
  #read = 0;
  #isAdoptionDue = false;

  constructor(story: Annotated) {
    this.#story = story;
  }

  get isRead(): boolean {
    const { annotations } = this.#story;
    return annotations === this.#annotations && this.#read === annotations.length;
  }

  /** Reads new annotations until `deadline`, by `performance.now`. Says whether a thread changed. */
  read(deadline: number): boolean {
    // A rebase replaces the history, and gives this laptop's unsaved comments new ids.
    let changed = this.#annotations !== this.#story.annotations;
    if (changed) {
      this.#annotations = this.#story.annotations;
      this.#read = 0;
      this.#byUser.clear();
      this.#discussions.clear();
      this.#claimants.clear();
      this.#parts.clear();
      this.#claims = [];
    }
    while (this.#read < this.#annotations.length && performance.now() < deadline) {
      const annotation = this.#annotations[this.#read++] as Annotation;
      const event = decodeComment(annotation.body);
      if (event && event.kind !== "copy") this.#add(annotation, event);
      changed ||= event !== undefined || isRemake(annotation);
    }
    if (changed) this.#claims = this.#claims.filter((claim) => !this.#settle(claim));
    this.#isAdoptionDue ||= changed;
    if (this.#isAdoptionDue && this.isRead) {
      this.#isAdoptionDue = false;
      this.#adoptOrphans();
      return true;
    }
    return changed;
  }

  /**
   * Every user's latest thread, then every user's next, and so on. The page shows only the first
   * so many, and in this order one user's flood pushes nobody else's out. O(threads).
   */
  inTurn(which: "open" | "resolved"): Thread[] {
    const isWanted = ({ resolved, isWithdrawn }: Thread) =>
      !isWithdrawn && (resolved === undefined) === (which === "open");
    let queues = [...this.#byUser.values()].map((own) => own.filter(isWanted));
    const all: Thread[] = [];
    while (queues.length > 0) {
      queues = queues.filter((own) => own.length > 0);
      for (const own of queues) all.push(own.pop() as Thread);
    }
    return all;
  }

  find(id: Id): Thread | undefined {
    return this.#discussions.get(spellId(id))?.thread;
  }

  startedBy(user: string): readonly Thread[] {
    return this.#byUser.get(user) ?? [];
  }

  /** Each true acceptance, and whose suggestion it made. */
  acceptances(): { claim: Id; writer: string }[] {
    return [...this.#byUser].flatMap(([writer, own]) =>
      own.flatMap(({ acceptances }) => acceptances.map(({ claim }) => ({ claim, writer }))),
    );
  }

  start(text: string, passage: Passage | undefined): Id {
    return this.#write({ kind: "start", atMillis: Date.now(), text, passage });
  }

  /** It means nothing until a wording names it. */
  addPart(text: string, passage: Passage, replaces: Replaced): Part {
    const id = this.#write({ kind: "part", atMillis: Date.now(), text, passage, replaces });
    this.read(Infinity);
    return this.#parts.get(spellId(id)) as Part;
  }

  /** Gives one of the user's suggestions a new wording, or with no thread starts one. No parts withdraw it. */
  reword(thread: Thread | undefined, parts: readonly Part[], saw: readonly Id[]): Thread {
    const id = this.#write({
      kind: "wording",
      atMillis: Date.now(),
      thread: thread?.id,
      parts: parts.map(({ id }) => id),
      revision: thread ? thread.wordings.nextRevision : 0,
      after: thread?.wordings.replacedByNext.map(({ id }) => id) ?? [],
      heard: [thread?.acceptances.length ?? 0, thread?.rejections.length ?? 0],
      saw,
    });
    this.read(Infinity);
    return thread ?? (this.find(id) as Thread);
  }

  /** @param seen how many replies the user has been shown */
  reply({ id }: Thread, seen: number, text: string): void {
    this.#write({ kind: "reply", atMillis: Date.now(), text, thread: id, seen });
  }

  /** @param wording the one of a suggestion's that the user has been shown */
  resolve({ id }: Pick<Thread, "id">, seen: number, wording?: Wording): void {
    this.#write({ kind: "resolve", atMillis: Date.now(), thread: id, wording: wording?.id, seen });
  }

  /**
   * After a restore, a lost comment is made again under a new id, and replies may still name the old
   * one. Replies to a comment that is here stay with it, so a false note cannot move them. O(threads).
   */
  #adoptOrphans(): void {
    const remakes = remakesOf(this.#story);
    if (remakes.notes.length === 0) return;
    for (const thread of [...this.#byUser.values()].flat()) {
      const others = remakes
        .formsOf(thread.id)
        .flatMap((form) => this.#discussions.get(spellId(form)) ?? []);
      thread.adopt(others.filter((other) => !other.thread));
    }
  }

  #write(event: CommentEvent): Id {
    this.#story.annotate(encodeComment(event), false);
    const { author, number } = this.#story.annotations.at(-1) as Id;
    return { author, number };
  }

  #add({ author, number }: Annotation, event: Exclude<CommentEvent, { kind: "copy" }>): void {
    const id = { author, number };
    const [{ user }, key, { atMillis }] = [author, spellId(id), event];
    if ((event.kind === "part" || event.kind === "start") && event.passage && event.replaces)
      this.#parts.set(key, {
        id,
        text: event.text,
        passage: event.passage,
        replaces: event.replaces,
      });
    if (event.kind === "part") return;

    const thread = (event.kind !== "start" && event.thread) || id;
    const threadKey = spellId(thread);
    const discussion = this.#discussions.get(threadKey) ?? new Discussion(thread);
    this.#discussions.set(threadKey, discussion);
    const [text, seen] = ["text" in event ? event.text : "", "seen" in event ? event.seen : 0];
    const message = { key, user, atMillis, text, seen };
    const partOf = (part: Id) =>
      part.author.user === user ? this.#parts.get(spellId(part)) : undefined;
    switch (event.kind) {
      case "start": {
        const only = {
          parts: [id],
          revision: 0,
          after: [],
          heard: [0, 0] as const,
          saw: event.replaces?.saw,
        };
        if (event.replaces) discussion.wordings.add(new Wording(id, only, partOf));
        const passage = event.replaces ? undefined : event.passage;
        this.#open(new Thread(id, message, passage, !!event.replaces, discussion), discussion);
        return;
      }
      case "wording":
        if (thread.author.user === user) discussion.wordings.add(new Wording(id, event, partOf));
        if (!event.thread)
          this.#open(new Thread(id, message, undefined, true, discussion), discussion);
        return;
      case "reply":
        discussion.replies.push(message);
        return;
      case "resolve":
        discussion.addResolve(spellId(event.wording ?? thread), message);
        return;
      case "accept":
        if (!this.#claimants.has(author))
          this.#claims.push({ id, message, discussion, wording: spellId(event.wording ?? thread) });
        this.#claimants.add(author);
    }
  }

  #open(thread: Thread, discussion: Discussion): void {
    const own = this.#byUser.get(thread.comment.user) ?? [];
    own.push(thread);
    this.#byUser.set(thread.comment.user, own);
    discussion.thread = thread;
  }

  /** Says whether all that it takes to judge the claim has arrived. */
  #settle({ id, message, discussion, wording: key }: Claim): boolean {
    const wording = discussion.wordings.find(key);
    if (!wording?.isWhole) return false;
    if (provesAcceptance(this.#story.replica, id, wording.parts))
      discussion.addAcceptance({ claim: id, message, wording });
    return true;
  }
}
