import { element, say } from "../element";
import { count, quoted } from "../format";
import { type Listing, ListPoller } from "./list-poller";

const MAX_COUNTED = 99;

/**
 * Watches the stories that are ready, whatever the list is showing. It counts them on a badge and
 * in the tab's title, and names those that have become ready since the page opened.
 */
export class ReadyQueue {
  readonly badge = element("span", { class: "badge", hidden: "" });
  readonly news = element("p", { class: "ready-news", role: "status" });
  readonly #title = document.title;
  /** It goes on while hidden: an editor who is working in another tab sees this one's title. */
  readonly #query = new ListPoller("slow", (listing) => this.#show(listing));
  #known: Set<string> | undefined;
  #announced: string[] = [];

  constructor() {
    this.#query.follow({
      words: "",
      mine: false,
      state: "ready",
      urgency: "",
      limit: MAX_COUNTED + 1,
    });
  }

  close(): void {
    this.#query.follow(undefined);
  }

  #show(listing: Listing | "unreachable"): void {
    const stories = listing === "unreachable" ? [] : listing.stories;
    const figure = stories.length > MAX_COUNTED ? `${MAX_COUNTED}+` : String(stories.length);
    say(this.badge, figure);
    this.badge.hidden = stories.length === 0;
    document.title = stories.length > 0 ? `(${figure}) ${this.#title}` : this.#title;
    if (listing === "unreachable") return;

    const ids = stories.map(({ id }) => id);
    const fresh = ids.filter((id) => this.#known?.has(id) === false);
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
