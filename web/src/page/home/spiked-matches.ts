import { button, say } from "../element";
import { askForList, type ListQuery } from "./list-poller";

/** A search leaves spiked stories out. This offers those that match. */
export class SpikedMatches {
  readonly #button: HTMLElement;
  #unasked: ListQuery | undefined;
  #round = new AbortController();

  constructor(onChosen: () => void) {
    this.#button = button({ class: "button" }, onChosen);
  }

  follow(query: ListQuery | undefined): void {
    this.#round.abort();
    this.#round = new AbortController();
    this.#button.hidden = true;
    this.#unasked = query?.words && !query.state ? query : undefined;
  }

  /** The button, which stays hidden unless there are some. It asks until it has a clear answer. */
  offer(): HTMLElement {
    const [query, { signal }] = [this.#unasked, this.#round];
    this.#unasked = undefined;
    if (!query) return this.#button;
    const askAgain = () => {
      if (!signal.aborted) this.#unasked = query;
    };
    askForList({ ...query, state: "spiked", limit: 1 }, signal).then((listing) => {
      // A list by what has gone out has no count.
      say(this.#button, listing.count ? `Show ${listing.count} spiked` : "Show spiked");
      this.#button.hidden = listing.stories.length === 0;
      if (listing.partial) askAgain();
    }, askAgain);
    return this.#button;
  }
}
