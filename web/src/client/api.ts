/**
 * All that the npm package promises. The editor's `Laptop` and `Story` have more, which may change.
 * This file imports nothing, so that it alone gives the package its types.
 */

export interface LaptopOptions {
  /** From `quillhouse token`, or from signing in. */
  token: string;
  /** The `http(s)` URLs of some nodes or load balancers. The first is tried first. */
  servers: readonly string[];
}

/** One user's client. It reconnects and fails over by itself. */
export interface Laptop {
  readonly user: string;
  /** The node that it is connected to. */
  readonly node: string | undefined;
  /** Why the token was turned down. Edits are kept, and sent after `renew`. */
  readonly rejection: string | undefined;
  /**
   * Resolves with this laptop's own copy, which may be old or empty until `upToDate`. Each call gives
   * a `Story` with its own listeners and its own `close`. All of them share one text.
   */
  open(id: string): Promise<Story>;
  /**
   * Resolves once the story has all that was saved before it was opened or last reconnected. It rejects
   * if the story is closed before then.
   */
  upToDate(story: Story): Promise<void>;
  /**
   * Resolves once every edit that was made here is on two servers. Like `upToDate`, it waits through
   * any outage, and rejects only if waiting cannot help: the token was turned down, the edits were
   * refused for good, the story is archived or replaced, or the laptop has stopped.
   */
  saved(story: Story): Promise<void>;
  /** Takes a new token for the same user. */
  renew(token: string): void;
  /** Hears that `node` or `rejection` may have changed. Returns what unsubscribes. */
  onStatus(listener: () => void): () => void;
  /** A browser keeps unsaved edits for its next start. Node.js does not, so wait for `saved`. */
  stop(): Promise<void>;
}

/**
 * A copy of a story. An edit changes it at once, online or not. Positions count UTF-16 units, as
 * JavaScript's strings do. A bad argument gets a `RangeError`, and then nothing has changed.
 *
 * After a restore, or on a cloned laptop, another tab may replace the browser's copy of the story.
 * And a copy with no unsaved edits is erased when its user loses access.
 * This one then stops being `live`, and its edits throw. Close it, and open it again.
 */
export interface Story {
  readonly id: string;
  readonly length: number;
  /** Whether it is getting each edit as that is saved. */
  readonly live: boolean;
  /** How many characters were typed or deleted here, and are not yet saved. */
  readonly unsaved: number;
  text(): string;
  insert(at: number, text: string): void;
  delete(from: number, to: number): void;
  /**
   * Makes one edit of all that `make` does, so that no copy ever shows a part of it. One edit inserts
   * at most 4,000,000 characters and changes at most 300,000 separately typed pieces. The call that
   * would go past that throws a `RangeError` and changes nothing.
   *
   * If `make` throws, or a `transact` within it does, nothing that it did is kept, and this throws too.
   *
   * `make` cannot wait. An async function gets a `RangeError`, and is not called. Any other that returns
   * a promise gets one too: nothing that it did is kept, and this `Story` is closed.
   */
  transact(make: () => void): void;
  /**
   * The same story, with the text and positions of its headline or its note to editors. There `insert` throws
   * a `RangeError` if it would make over 4,000 characters, or put a line break in the headline.
   */
  section(name: "headline" | "note"): Story;
  /**
   * Gives words of the body a style, or the paragraphs that they are in. A link's `value` is its http,
   * https, mailto or tel address. A `value` of null takes any style off.
   */
  format(from: number, to: number, style: Style, value?: string | null): void;
  /** The body with its formatting, as a fragment. */
  html(): string;
  field(name: Field): string;
  /**
   * The state is "draft", "ready" or "spiked". Only an editor may shorten an embargo, or change to or
   * from "spiked", and the latter not within `transact`.
   */
  setField(name: Field, value: string): void;
  /**
   * Hears of changes from elsewhere, each to the text as the last left it, until the story is closed.
   * While another listener of this text has yet to hear of them, an edit to it throws, since that would
   * shift their positions. Returns what unsubscribes.
   */
  onChange(listener: (changes: readonly Change[]) => void): () => void;
  /** Hears that `live` or `unsaved` may have changed. Returns what unsubscribes. */
  onStatus(listener: () => void): () => void;
  /** Ends this `Story` and its sections, and no other from `open`. Unsaved edits are still sent. */
  close(): void;
}

export type Field =
  | "slug"
  | "byline"
  | "dateline"
  | "urgency"
  | "embargo"
  | "state"
  | "desk"
  | "assignee"
  | "language"
  | `subject:${string}`;

export type Style =
  "bold" | "italic" | "superscript" | "link" | "subhead" | "bullet" | "number" | "row";

export interface Change {
  at: number;
  deleted: number;
  inserted: string;
}

/** Starts a laptop, without waiting for a node. */
export declare function startLaptop(options: LaptopOptions): Promise<Laptop>;
