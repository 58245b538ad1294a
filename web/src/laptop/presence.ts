import type { Author, Caret, Edit, History, Replica, Section } from "../text";
import type { Clock } from "./clock";
import { CoalescingTimer } from "./coalescing-timer";
import { Listeners } from "./listeners";
import { decodePresence, type EditorPresence, encodePresence } from "./presence-codec";
import type { Presence } from "./protocol/reply";

/** Nodes relay presence no more often than this. */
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

interface RemoteWindow {
  readonly user: string;
  readonly reported: EditorPresence | undefined;
  readonly reportedAtMillis: number;
}

/**
 * Tracks who else has a story open and where their carets are, and announces this window's caret.
 *
 * A typist's caret is after their last edit, which everyone gets anyway. So typing announces
 * nothing, and 150 typists cost their readers no more than their edits do. The node bounds the
 * number of windows that it reports.
 */
export class PresenceTracker {
  readonly listeners = new Listeners();
  readonly #replica: Replica;
  readonly #author: () => Author;
  readonly #clock: Clock;
  readonly #announcing: CoalescingTimer;
  readonly #windows = new Map<string, RemoteWindow>();
  readonly #editedAtMillis = new Map<Author, number>();
  /** By user. For clients other than this editor, whose presence names no author. */
  readonly #latestAuthorOf = new Map<string, Author>();
  #announce: ((presenceBytes: Uint8Array) => void) | undefined;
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
    // A window that has moved to another node is reported by both for a while. The later one counts.
    const latest = new Map<Author | string, [string, RemoteWindow]>();
    for (const [key, window] of this.#windows) {
      const identity = window.reported?.author ?? key;
      if (window.reportedAtMillis >= (latest.get(identity)?.[1].reportedAtMillis ?? 0))
        latest.set(identity, [key, window]);
    }
    return Array.from(latest.values(), ([key, { user, reported, reportedAtMillis }]) => {
      const author = reported?.author ?? this.#latestAuthorOf.get(user);
      const editedAtMillis = (author && this.#editedAtMillis.get(author)) ?? 0;
      const { anchor, head } = selectionOf(
        reported ?? (author && { author, count: 0, anchor: START, head: START }),
        this.#replica.history,
      );
      return { key, user, anchor, head, movedAtMillis: Math.max(reportedAtMillis, editedAtMillis) };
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
    this.#announcing.runBy(this.#announcedAtMillis + ANNOUNCE_GAP_MILLIS);
  }

  /** The story has a new subscription, or none. A new one reports everyone's presence again. */
  onSubscription(announce: ((presenceBytes: Uint8Array) => void) | undefined): void {
    this.#announce = announce;
    this.#announced = undefined;
    this.#announcing.cancel();
    this.#announceIfMoved();
    if (this.#windows.size > 0) {
      this.#windows.clear();
      this.listeners.tell();
    }
  }

  hear(presences: readonly Presence[]): void {
    const reportedAtMillis = this.#clock.epochMillis();
    for (const { key, user, presenceBytes } of presences) {
      const reported = decodePresence(user, presenceBytes);
      // After a move to another node, this window's old presence is still reported for a while.
      if (presenceBytes.length === 0 || reported?.author === this.#author())
        this.#windows.delete(key);
      else this.#windows.set(key, { user, reported, reportedAtMillis });
    }
    this.listeners.tell();
  }

  onTyping(edits: readonly Pick<Edit, "author">[]): void {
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

  #positionsOf(reported: EditorPresence): string {
    const { anchor, head } = selectionOf(reported, this.#replica.history);
    return JSON.stringify([anchor, head].map(({ left }) => left && this.#replica.placeAfter(left)));
  }
}

/** The announced selection, or the place of its author's last edit if that is later. */
function selectionOf(
  reported: EditorPresence | undefined,
  history: History,
): { anchor: Caret; head: Caret } {
  if (!reported) return { anchor: START, head: START };
  const last = history.lastTouched(reported.author);
  if (!last || last.step < reported.count) return reported;
  const caret = { left: last.character };
  return { anchor: caret, head: caret };
}
