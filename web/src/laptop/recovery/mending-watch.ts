import type { Author, Edit, Replica } from "../../text";
import { CoalescingTimer } from "../coalescing-timer";
import type { LaptopContext } from "../laptop-context";
import { Mending } from "./mending";
import { isRemake, Remakes } from "./remakes";
import { VisibleText } from "./visible-text";

/** At random, so that two colleagues do not keep mending at the same moment. */
const MAX_WAIT_MILLIS = 500;

/**
 * Decides when one story needs a `Mending`.
 *
 * Once a recovery or a mending is saved, the story is caught up afresh. That read has all that was
 * saved before (R10), so of two that crossed, at least the later one's laptop sees both.
 */
export class MendingWatch {
  readonly #context: LaptopContext;
  readonly #replica: Replica;
  readonly #isUnsaved: (author: Author) => boolean;
  readonly #looking: CoalescingTimer;
  /** The user's writers of notes that were unsaved at the last look. */
  #awaited: Author[] = [];
  #hasAsked = false;
  /** For the authors whom the user's notes name, the end of the steps that they name. */
  #noted = new Map<Author, number>();
  #notedUsers = new Set<string>();
  #doubledAuthors = new Set<Author>();

  constructor(
    context: LaptopContext,
    replica: Replica,
    isUnsaved: (author: Author) => boolean,
    resubscribe: () => void,
  ) {
    this.#context = context;
    this.#replica = replica;
    this.#isUnsaved = isUnsaved;
    this.#looking = new CoalescingTimer(context.clock, resubscribe);
  }

  /** Whether the story must stay in memory for another look. */
  get isWaiting(): boolean {
    return this.#awaited.length > 0;
  }

  onProgress(): void {
    if (!this.isWaiting || this.#hasAsked || this.#awaited.some(this.#isUnsaved)) return;
    this.#hasAsked = true;
    this.#looking.runWithin(MAX_WAIT_MILLIS * this.#context.random());
  }

  onCaughtUp(): void {
    this.#awaited = [];
    this.#hasAsked = false;
    this.#looking.cancel();
  }

  /** Finding out means reading every note, so not just any edit may set that off. */
  mayMatter(edit: Edit): boolean {
    const { user } = edit.author;
    if (isRemake(edit)) return user === this.#context.user || this.#notedUsers.has(user);
    if (edit.kind === "delete" && this.#doubledAuthors.has(edit.target.author)) return true;
    return edit.number < (this.#noted.get(edit.author) ?? 0);
  }

  /** Returns whether to mend now. */
  look(): boolean {
    if (this.isWaiting) return false;
    const { user } = this.#context;
    const remakes = new Remakes(this.#replica.history);
    const notes = remakes.notesBy(user);
    if (notes.length === 0) return false;
    const writers = new Set([...notes.map(({ writer }) => writer), ...remakes.menders]);
    this.#awaited = [...writers].filter((by) => by.user === user && this.#isUnsaved(by));
    if (this.isWaiting) return false;
    this.#noted = new Map();
    for (const { author, to } of notes.map(({ steps }) => steps))
      this.#noted.set(author, Math.max(to, this.#noted.get(author) ?? 0));
    this.#notedUsers = new Set([...this.#noted.keys()].map((author) => author.user));
    const mending = new Mending(this.#replica, remakes, new VisibleText(this.#replica), user);
    this.#doubledAuthors = mending.doubledAuthors;
    return mending.isNeeded;
  }

  close(): void {
    this.#looking.cancel();
  }
}
