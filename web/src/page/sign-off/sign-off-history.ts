import type { Story } from "../../laptop";
import { count } from "../format";
import { type Item, type Listing, Refusal, type SignOff, SignOffs } from "./sign-offs";

const RETRY_MILLIS = 2_000;

/** A node announces each new sign-off, but may die before it does, so the page also polls. */
const RECHECK_MILLIS = 30_000;

/** However fast sign-offs come, as in a kill of every item, a page asks no more often than this. */
const MIN_FETCH_GAP_MILLIS = 500;

/** An item with its sign-offs. */
export interface ItemHistory extends Item {
  /** Earliest first. */
  signOffs: SignOff[];
  /** The one that `latest` names. */
  head: SignOff;
  /** The latest sign-off that has words. A hold or a kill has none. */
  lastWords: SignOff;
}

/** What has become of one story on the wire, kept up to date while the story is live. */
export class SignOffHistory {
  readonly signOffs: SignOffs;
  /** The one that was signed last comes first. Undefined until a node has answered. */
  items: ItemHistory[] | undefined;
  /** Why `items` may be old. */
  trouble: string | undefined;
  readonly story: Story;
  readonly #listeners: (() => void)[] = [];
  #listing: Listing | undefined;
  #hasNews = false;
  #isFollowingNews = false;
  #aheadMillis = 0;
  #asked = 0;
  /** The latest of those requests that has been answered. */
  #answered = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(story: Story) {
    this.story = story;
    this.signOffs = new SignOffs(story.id);
    let wasLive = story.live;
    story.onStatus(() => {
      if (story.live && !wasLive) this.refresh();
      wasLive = story.live;
    });
    story.onSignOff(() => this.#followNews());
    document.addEventListener("visibilitychange", () => this.#refreshIfWatched());
    this.#refreshIfWatched();
  }

  /** By the nodes' clock, which decides embargoes. */
  get nowMillis(): number {
    return Date.now() + this.#aheadMillis;
  }

  onChange(listener: () => void): void {
    this.#listeners.push(listener);
  }

  refresh(): void {
    this.fetch().catch(() => {});
  }

  /** Asks a node now. */
  async fetch(): Promise<{ now: string; items: ItemHistory[] }> {
    const asked = ++this.#asked;
    try {
      const listing = await this.signOffs.list(this.#listing);
      const items = itemsOf(listing);
      if (asked > this.#answered) {
        this.#answered = asked;
        this.#aheadMillis = Date.parse(listing.now) - Date.now();
        this.#listing = listing;
        this.items = items;
        const lifts = items.flatMap(({ until }) => (until ? [Date.parse(until)] : []));
        this.#settle(undefined, Math.min(RECHECK_MILLIS, Math.min(...lifts) - this.nowMillis + 50));
      }
      return { now: listing.now, items };
    } catch (failure) {
      if (asked === this.#asked) {
        if (failure instanceof Refusal) this.#settle(failure.message, RECHECK_MILLIS);
        else this.#settle("The desk is out of reach.", RETRY_MILLIS);
      }
      throw failure;
    }
  }

  async #followNews(): Promise<void> {
    this.#hasNews = true;
    if (this.#isFollowingNews) return;
    this.#isFollowingNews = true;
    while (this.#hasNews) {
      this.#hasNews = false;
      await this.fetch().catch(() => {});
      await new Promise((wake) => setTimeout(wake, MIN_FETCH_GAP_MILLIS));
    }
    this.#isFollowingNews = false;
  }

  #settle(trouble: string | undefined, againMillis: number): void {
    this.trouble = trouble;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#refreshIfWatched(), againMillis);
    for (const listener of this.#listeners) listener();
  }

  #refreshIfWatched(): void {
    if (this.story.live && !document.hidden) this.refresh();
  }
}

function itemsOf({ items, signOffs }: Listing): ItemHistory[] {
  const byId = new Map(signOffs.map((signOff) => [signOff.id, signOff]));
  const byUri = Map.groupBy(signOffs, ({ uri }) => uri);
  return items
    .flatMap((item) => {
      const head = byId.get(item.latest);
      let lastWords = head;
      while (lastWords && !lastWords.words) lastWords = byId.get(lastWords.follows ?? "");
      if (!head) return [];
      return [{ ...item, signOffs: byUri.get(item.uri) ?? [], head, lastWords: lastWords ?? head }];
    })
    .sort((a, b) => Date.parse(b.head.signedAt) - Date.parse(a.head.signedAt));
}

/** The latest correction of the words that clients have, if it waits for its embargo or was withdrawn meanwhile. */
export function unsentCorrection({ head, signOffs, until }: ItemHistory): SignOff | undefined {
  const byId = new Map(signOffs.map((signOff) => [signOff.id, signOff]));
  let correction: SignOff | undefined;
  for (let each = byId.get(head.id); each; each = byId.get(each.follows ?? "")) {
    const isWaiting = each.id === head.id && until !== null;
    if (each.words && !each.withdrawn && !isWaiting) return correction;
    if (each.kind === "correction") correction ??= each;
  }
  return undefined;
}

/** What people call an item. */
export function titleOf({ lastWords }: ItemHistory): string {
  const { headline, slug, take } = lastWords.fields;
  return (take ? `Take ${take}: ` : "") + (headline ?? slug ?? "Untitled");
}

export const HEADLINE_ALONE = "The headline alone";

/** How much of the story it is. */
export function extentOf({ lastWords: { words, excerpt } }: ItemHistory): string {
  const length = words ? words.to - words.from : 0;
  if (length === 0) return HEADLINE_ALONE;
  return `${excerpt ? "An excerpt" : "The whole story"}, ${count(length, "character")}`;
}
