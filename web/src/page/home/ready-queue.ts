import { element, say } from "../element";
import { count, quoted } from "../format";
import { type Listing, ListPoller, type ListQuery } from "./list-poller";

/** A story that has just been handed in is among the latest. */
const WATCHED = 50;

/**
 * Watches a desk's stories that are ready, whatever else the list is showing. It counts them on a badge
 * and in the tab's title, and names those that have become ready since the page opened.
 *
 * Every page polls the same list, which has a digest for each desk, so the nodes work it out once for
 * all. A desk's own list is fetched when its digest changes.
 */
export class ReadyQueue {
  readonly badge = element("span", { class: "badge", hidden: "" });
  readonly news = element("p", { class: "ready-news", role: "status" });
  readonly #title = document.title;
  /** These go on while hidden: an editor who is working in another tab sees this one's title. */
  readonly #allDesks = new ListPoller("slow", (listing) => this.#compare(listing));
  readonly #ownDesk = new ListPoller("slow", (listing) => this.#show(listing));
  readonly #onChange: () => void;
  #desk: string | undefined;
  #digest: number | undefined;
  #known: Set<string> | undefined;
  #announced: string[] = [];
  /** Older stories come into view when newer ones leave, and are no news. */
  #oldestMillis = 0;

  /** @param onChange is called when a story has joined or left the desk's queue */
  constructor(onChange: () => void) {
    this.#onChange = onChange;
  }

  /** @param name of a desk, or empty for all */
  follow(name: string): void {
    const desk = name.toLowerCase().normalize();
    if (desk === this.#desk) return;
    this.#desk = desk;
    this.#known = this.#digest = undefined;
    this.#allDesks.follow(desk ? { ...readyOn("", 1), inStepWith: desk } : undefined);
    this.#ownDesk.follow(readyOn(desk, WATCHED));
  }

  close(): void {
    this.#allDesks.follow(undefined);
    this.#ownDesk.follow(undefined);
  }

  #digestIn({ desks }: Listing): number | undefined {
    return desks[this.#desk ?? ""]?.digest;
  }

  #compare(listing: Listing | "unreachable"): void {
    if (listing !== "unreachable" && this.#digestIn(listing) !== this.#digest)
      this.#ownDesk.askNow();
  }

  #show(listing: Listing | "unreachable"): void {
    const total =
      listing === "unreachable" ? 0 : Math.max(listing.stories.length, listing.count ?? 0);
    say(this.badge, String(total));
    this.badge.hidden = total === 0;
    document.title = total > 0 ? `(${total}) ${this.#title}` : this.#title;
    if (listing === "unreachable") return;
    if (this.#desk && this.#known && this.#digestIn(listing) !== this.#digest) this.#onChange();
    this.#digest = this.#digestIn(listing);

    const { stories } = listing;
    const ids = stories.map(({ id }) => id);
    const fresh = stories
      .filter((it) => this.#known?.has(it.id) === false && it.changedAtMillis >= this.#oldestMillis)
      .map(({ id }) => id);
    this.#oldestMillis = listing.cursor ? (stories.at(-1)?.changedAtMillis ?? 0) : 0;
    // A story that a partial answer lacks may well be ready still, and must not be news again.
    this.#known = new Set(listing.partial ? [...(this.#known ?? []), ...ids] : ids);
    this.#announced = [...fresh, ...this.#announced.filter((id) => ids.includes(id))];
    const latest = stories.find(({ id }) => id === this.#announced[0]);
    const others = this.#announced.length - 1;
    const name = latest && (latest.headline || latest.slug || latest.id);
    const more = others > 0 ? `, and ${count(others, "other")}` : "";
    say(this.news, name ? `Just handed in: ${quoted(name)}${more}` : "");
  }
}

function readyOn(desk: string, limit: number): ListQuery {
  const more = { count: "true", ...(desk && { desk }) };
  return { words: "", mine: false, state: "ready", urgency: "", limit, more };
}
