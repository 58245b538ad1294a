import { type Id, type Passage, spellId } from "../../laptop";
import { type Part, type Wording, Wordings } from "./wordings";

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

export interface Acceptance {
  /** Its author made the change, and nothing else. */
  readonly claim: Id;
  readonly message: Message;
  readonly wording: Wording;
}

/** An acceptance or a rejection. */
export interface Answer {
  readonly verb: "accepted" | "rejected";
  readonly message: Message;
  /** The key of the wording that it was given to. */
  readonly wording: string;
}

/** What is said in a thread. It may arrive before the comment that starts the thread. */
export class Discussion {
  readonly replies: Message[] = [];
  /** By the key of their wording, which for a comment is the thread's. Then by how many replies each had seen. */
  readonly resolves = new Map<string, Map<number, Message>>();
  readonly wordings = new Wordings();
  readonly acceptances: Acceptance[] = [];
  /** The wordings that their own writer has resolved, which is how release 0.3 withdrew one. */
  readonly takenBack = new Set<string>();
  /** Undefined until the comment that starts it is here. */
  thread: Thread | undefined;

  readonly key: string;

  /** @param id the thread's */
  constructor(readonly id: Id) {
    this.key = spellId(id);
  }

  addResolve(wording: string, message: Message): void {
    const resolves = this.resolves.get(wording) ?? new Map<number, Message>();
    const rival = resolves.get(message.seen);
    if (!rival || inOrder(message, rival) < 0) resolves.set(message.seen, message);
    this.resolves.set(wording, resolves);
    if (message.user === this.id.author.user) this.takenBack.add(wording);
  }

  addAcceptance(acceptance: Acceptance): void {
    this.acceptances.push(acceptance);
    this.acceptances.sort(
      (a, b) => a.wording.revision - b.wording.revision || inOrder(a.message, b.message),
    );
  }

  /** One comment's discussion, with those of its copies. */
  static of(own: Discussion, others: readonly Discussion[]): Discussion {
    const all = new Discussion(own.id);
    for (const { key, replies, resolves } of [own, ...others]) {
      for (const reply of replies) all.replies.push(reply);
      for (const resolve of resolves.get(key)?.values() ?? []) all.addResolve(own.key, resolve);
    }
    return all;
  }
}

/**
 * A comment or a suggestion, and its replies. It is resolved if somebody who had seen every reply resolved
 * it, so a reply that was written meanwhile keeps it open, and a later one reopens it.
 *
 * A suggestion stays one thread however its writer rewords it. An answer is to one wording, and settles
 * the thread only if that is the one that counts.
 */
export class Thread {
  readonly #passage: Passage | undefined;
  readonly #own: Discussion;
  #discussion: Discussion;
  #sorted = 0;

  constructor(
    readonly id: Id,
    readonly comment: Message,
    passage: Passage | undefined,
    readonly isSuggestion: boolean,
    discussion: Discussion,
  ) {
    this.#passage = passage;
    this.#own = discussion;
    this.#discussion = discussion;
  }

  /** Shows these with its own, in place of any that it was given before. */
  adopt(discussions: readonly Discussion[]): void {
    if (discussions.length === 0 && this.#discussion === this.#own) return;
    this.#discussion = discussions.length > 0 ? Discussion.of(this.#own, discussions) : this.#own;
    this.#sorted = 0;
  }

  /** Undefined for a comment on the whole story. A suggestion's is that of its first part. */
  get passage(): Passage | undefined {
    return this.#passage ?? this.quoted?.parts[0]?.passage;
  }

  get wordings(): Wordings {
    return this.#own.wordings;
  }

  /** The wording that counts. A comment has none. */
  get wording(): Wording | undefined {
    return this.isSuggestion ? this.wordings.current : undefined;
  }

  get parts(): readonly Part[] {
    return this.wording?.parts ?? [];
  }

  /** The wording to show, which for a withdrawn suggestion is an earlier one. */
  get quoted(): Wording | undefined {
    const { wording } = this;
    return wording?.isEmpty
      ? (this.acceptances.at(-1)?.wording ?? this.wordings.lastWithWords)
      : wording;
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

  /** To resolve a suggestion is to reject it. */
  get resolved(): Message | undefined {
    const resolves = this.#discussion.resolves.get(this.wording?.key ?? this.comment.key);
    return this.accepted ?? resolves?.get(this.replyCount);
  }

  /** Nothing reopens a suggestion that is accepted, if its writer wants no more than was. */
  get accepted(): Message | undefined {
    const { wording, acceptances } = this;
    const last = wording?.isEmpty ? acceptances.at(-1) : undefined;
    return (last ?? acceptances.find((each) => each.wording === wording))?.message;
  }

  /** Of any of its wordings, the earliest first. */
  get acceptances(): readonly Acceptance[] {
    return this.#own.acceptances;
  }

  /** Those that came though its writer had meant to replace that wording. They count all the same. */
  get earlyAcceptances(): Acceptance[] {
    return this.acceptances.filter(
      ({ wording }) => wording !== this.wording || this.#own.takenBack.has(wording.key),
    );
  }

  /** Of any of its wordings, by anybody but its writer, the earliest first. */
  get rejections(): Answer[] {
    return [...this.#own.resolves]
      .flatMap(([wording, all]) =>
        [...all.values()].map((message): Answer => ({ verb: "rejected", message, wording })),
      )
      .filter(({ message }) => message.user !== this.comment.user)
      .sort((a, b) => a.message.atMillis - b.message.atMillis);
  }

  /**
   * The answer to an earlier wording that matters most: the last acceptance, or else the last rejection.
   *
   * @param heard leaves out a kind of answer if it has no more than so many
   */
  overtakenAnswer([accepted, rejected]: Wording["heard"] = [0, 0]): Answer | undefined {
    const acceptances = this.acceptances.map(
      ({ message, wording }): Answer => ({ verb: "accepted", message, wording: wording.key }),
    );
    const lastOf = (all: Answer[], heard: number) =>
      all.length > heard ? all.findLast(({ wording }) => wording !== this.wording?.key) : undefined;
    return lastOf(acceptances, accepted) ?? lastOf(this.rejections, rejected);
  }

  /** Whether it is a suggestion that its writer took back before anybody replied or accepted it. */
  get isWithdrawn(): boolean {
    if (!this.isSuggestion || this.replyCount > 0 || this.acceptances.length > 0) return false;
    return !this.wording || this.wording.isEmpty || this.resolved?.user === this.comment.user;
  }
}

function inOrder(a: Message, b: Message): number {
  return a.seen - b.seen || a.atMillis - b.atMillis || (a.key < b.key ? -1 : 1);
}
