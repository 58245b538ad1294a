import type { Author, Caret, Edit, History, Replica, Section } from "../text";
import type { Clock } from "./clock";
import { CoalescingTimer } from "./coalescing-timer";
import { Listeners } from "./listeners";
import { decodePresence, type EditorPresence, encodePresence } from "./presence-codec";
import type { Presence } from "./protocol/reply";

/** Nodes pass news on no more often than this. */
const ANNOUNCE_GAP_MILLIS = 200;
const START: Caret = { left: undefined };

/** Another window on the story. */
export interface Person {
  readonly key: string;
  readonly user: string;
  readonly anchor: Caret;
  readonly head: Caret;
  /** When this laptop last heard of a move or an edit, by its own calendar clock. */
  readonly movedAtMillis: number;
}

interface Visitor {
  readonly user: string;
  readonly said: EditorPresence | undefined;
  readonly saidAtMillis: number;
}

/**
 * Who else has a story open and where they are, and what they are told of this window.
 *
 * A typist's caret is after their last edit, which everyone gets anyway. So typing announces
 * nothing, and 150 typists cost their watchers no more than their edits do. The node bounds how
 * many visitors there are.
 */
export class PresenceTracker {
  readonly listeners = new Listeners();
  readonly #replica: Replica;
  readonly #author: () => Author;
  readonly #clock: Clock;
  readonly #announcing: CoalescingTimer;
  readonly #visitors = new Map<string, Visitor>();
  readonly #editedAtMillis = new Map<Author, number>();
  /** For programs, which do not say which author they are. */
  readonly #latestAuthorOf = new Map<string, Author>();
  #announce: ((whereabouts: Uint8Array) => void) | undefined;
  #mine: EditorPresence | undefined;
  #announced: EditorPresence | undefined;
  #announcedAtMillis = -Infinity;

  constructor(replica: Replica, author: () => Author, clock: Clock) {
    this.#replica = replica;
    this.#author = author;
    this.#clock = clock;
    this.#announcing = new CoalescingTimer(clock, () => this.#announceIfMoved());
  }

  /** O(people). */
  people(): Person[] {
    return Array.from(this.#visitors, ([key, { user, said, saidAtMillis }]) => {
      const author = said?.author ?? this.#latestAuthorOf.get(user);
      const editedAtMillis = (author && this.#editedAtMillis.get(author)) ?? 0;
      const { anchor, head } = selectionOf(
        said ?? (author && { author, count: 0, anchor: START, head: START }),
        this.#replica.history,
      );
      return { key, user, anchor, head, movedAtMillis: Math.max(saidAtMillis, editedAtMillis) };
    });
  }

  here(anchor: number, head: number, section: Section): void {
    const replica = this.#replica;
    this.#mine = {
      author: this.#author(),
      count: replica.history.count(this.#author()),
      anchor: replica.caretAt(anchor, section),
      head: replica.caretAt(head, section),
    };
    this.#announcing.ringBy(this.#announcedAtMillis + ANNOUNCE_GAP_MILLIS);
  }

  /** The story has another link, or none. A new link brings everyone anew. */
  onLink(announce: ((whereabouts: Uint8Array) => void) | undefined): void {
    this.#announce = announce;
    this.#announced = undefined;
    this.#announcing.cancel();
    this.#announceIfMoved();
    if (this.#visitors.size > 0) {
      this.#visitors.clear();
      this.listeners.tell();
    }
  }

  hear(presences: readonly Presence[]): void {
    const saidAtMillis = this.#clock.epochMillis();
    for (const { key, user, whereabouts } of presences) {
      const said = decodePresence(user, whereabouts);
      // After a move to another node, this window's earlier self lingers for a while.
      if (whereabouts.length === 0 || said?.author === this.#author()) this.#visitors.delete(key);
      else this.#visitors.set(key, { user, said, saidAtMillis });
    }
    this.listeners.tell();
  }

  onTyping(edits: readonly Edit[]): void {
    const now = this.#clock.epochMillis();
    for (const { author } of edits) {
      this.#editedAtMillis.set(author, now);
      this.#latestAuthorOf.set(author.user, author);
    }
    if (edits.length > 0) this.listeners.tell();
  }

  #announceIfMoved(): void {
    const mine = this.#mine;
    if (!mine || !this.#announce) return;
    if (this.#announced && this.#positionsOf(this.#announced) === this.#positionsOf(mine)) return;
    this.#announced = mine;
    this.#announcedAtMillis = this.#clock.nowMillis();
    this.#announce(encodePresence(mine));
  }

  #positionsOf(said: EditorPresence): string {
    const { anchor, head } = selectionOf(said, this.#replica.history);
    return JSON.stringify([anchor, head].map(({ left }) => left && this.#replica.placeAfter(left)));
  }
}

/** What was said, unless its author has edited the text since. */
function selectionOf(
  said: EditorPresence | undefined,
  history: History,
): { anchor: Caret; head: Caret } {
  if (!said) return { anchor: START, head: START };
  const last = history.lastTouched(said.author);
  if (!last || last.step < said.count) return said;
  const caret = { left: last.character };
  return { anchor: caret, head: caret };
}
