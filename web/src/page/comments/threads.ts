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

export interface Message {
  readonly key: string;
  readonly user: string;
  /** By its writer's clock. */
  readonly atMillis: number;
  /** Empty for a reply that only reopens the thread. */
  readonly text: string;
  /** How many replies its writer had seen. */
  readonly seen: number;
}

/** What is said in a thread. It may arrive before the comment that starts the thread. */
class Discussion {
  readonly replies: Message[] = [];
  /** By how many replies each had seen. */
  readonly resolves = new Map<number, Message>();
  readonly resolvers = new Set<string>();
  /** Undefined until the comment that starts it is here. */
  thread: Thread | undefined;
  /** Claims to have accepted it, which wait for the thread to be checked against. */
  readonly claims: (Message & Id)[] = [];
  accepted: Message | undefined;

  addResolve(message: Message): void {
    this.resolvers.add(message.user);
    const rival = this.resolves.get(message.seen);
    if (!rival || inOrder(message, rival) < 0) this.resolves.set(message.seen, message);
  }

  checkClaims(story: Pick<Story, "replica">): void {
    if (!this.thread) return;
    const { passage, replaces, comment } = this.thread;
    for (const claim of this.claims.splice(0)) {
      if (!passage || !replaces || (this.accepted && inOrder(this.accepted, claim) < 0)) continue;
      if (provesAcceptance(story.replica, claim, passage, replaces, comment.text))
        this.accepted = claim;
    }
  }

  static of(parts: readonly Discussion[]): Discussion {
    const all = new Discussion();
    for (const { replies, resolves } of parts) {
      for (const reply of replies) all.replies.push(reply);
      for (const resolve of resolves.values()) all.addResolve(resolve);
    }
    return all;
  }
}

/**
 * A comment and its replies. It is resolved if somebody who had seen every reply resolved it, so a
 * reply that was written meanwhile keeps it open, and a later one reopens it.
 */
export class Thread {
  readonly #own: Discussion;
  #discussion: Discussion;
  #sorted = 0;

  constructor(
    readonly id: Id,
    readonly comment: Message,
    /** Undefined for a comment on the whole story. */
    readonly passage: Passage | undefined,
    discussion: Discussion,
    /** Only for a suggestion, whose comment's text is then the new words. */
    readonly replaces?: Replaced,
  ) {
    this.#own = discussion;
    this.#discussion = discussion;
  }

  /** Shows these with its own, in place of any that it was given before. */
  adopt(discussions: readonly Discussion[]): void {
    if (discussions.length === 0 && this.#discussion === this.#own) return;
    this.#discussion =
      discussions.length > 0 ? Discussion.of([this.#own, ...discussions]) : this.#own;
    this.#sorted = 0;
  }

  get replyCount(): number {
    return this.#discussion.replies.length;
  }

  /** In the same order on every laptop, each after all that its writer had seen. */
  get replies(): readonly Message[] {
    const { replies } = this.#discussion;
    if (this.#sorted < replies.length) this.#sorted = replies.sort(inOrder).length;
    return replies;
  }

  get resolved(): Message | undefined {
    return this.accepted ?? this.#discussion.resolves.get(this.replyCount);
  }

  /** Nothing reopens a suggestion that is accepted. To resolve one is to reject it. */
  get accepted(): Message | undefined {
    return this.#own.accepted;
  }

  /** Whether its writer has resolved it. An acceptance by somebody who had not heard of that still counts. */
  get wasTakenBack(): boolean {
    return this.#own.resolvers.has(this.comment.user);
  }

  /** Whether it is a suggestion that its writer took back, or went on typing, before anybody answered. */
  get isWithdrawn(): boolean {
    return (
      !!this.replaces &&
      !this.accepted &&
      this.replyCount === 0 &&
      this.resolved?.user === this.comment.user
    );
  }
}

type Annotated = Pick<Story, "annotations" | "annotate" | "replica">;

/**
 * A story's comments, read from its annotations. The result does not depend on the order in which
 * those arrived, and each is read once.
 */
export class Threads {
  readonly #story: Annotated;
  readonly #byUser = new Map<string, Thread[]>();
  readonly #discussions = new Map<string, Discussion>();
  /** An acceptance has an author of its own, so only each one's first claim is worth checking. */
  readonly #claimants = new Set<Author>();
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
    }
    while (this.#read < this.#annotations.length && performance.now() < deadline) {
      const annotation = this.#annotations[this.#read++] as Annotation;
      const event = decodeComment(annotation.body);
      if (event && event.kind !== "copy") this.#add(annotation, event);
      changed ||= event !== undefined || isRemake(annotation);
    }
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

  start(text: string, passage: Passage | undefined, replaces?: Replaced): Id {
    this.#write({ kind: "start", atMillis: Date.now(), text, passage, replaces });
    return this.#story.annotations.at(-1) as Id;
  }

  /** @param seen how many replies the user has been shown */
  reply({ id }: Thread, seen: number, text: string): void {
    this.#write({ kind: "reply", atMillis: Date.now(), text, thread: id, seen });
  }

  resolve({ id }: Pick<Thread, "id">, seen: number): void {
    this.#write({ kind: "resolve", atMillis: Date.now(), thread: id, seen });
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

  #write(event: CommentEvent): void {
    this.#story.annotate(encodeComment(event), false);
  }

  #add({ author, number }: Annotation, event: Exclude<CommentEvent, { kind: "copy" }>): void {
    const id = { author, number };
    const { user } = author;
    const message = { text: "", seen: 0, ...event, key: spellId(id), user };
    const threadKey = event.kind === "start" ? message.key : spellId(event.thread);
    const discussion = this.#discussions.get(threadKey) ?? new Discussion();
    this.#discussions.set(threadKey, discussion);
    if (event.kind === "start") {
      discussion.thread = new Thread(id, message, event.passage, discussion, event.replaces);
      const own = this.#byUser.get(user) ?? [];
      own.push(discussion.thread);
      this.#byUser.set(user, own);
    } else if (event.kind === "reply") {
      discussion.replies.push(message);
    } else if (event.kind === "accept") {
      if (!this.#claimants.has(author)) discussion.claims.push({ ...message, ...id });
      this.#claimants.add(author);
    } else {
      discussion.addResolve(message);
    }
    discussion.checkClaims(this.#story);
  }
}

function inOrder(a: Message, b: Message): number {
  return a.seen - b.seen || a.atMillis - b.atMillis || (a.key < b.key ? -1 : 1);
}
