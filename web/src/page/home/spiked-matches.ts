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

  /** The button, which stays hidden unless there are some. They are counted once for each query. */
  offer(): HTMLElement {
    if (this.#unasked) {
      askForList({ ...this.#unasked, state: "spiked", limit: 1 }, this.#round.signal).then(
        ({ count }) => {
          say(this.#button, `Show ${count} spiked`);
          this.#button.hidden = !count;
        },
        () => {},
      );
    }
    this.#unasked = undefined;
    return this.#button;
  }
}
