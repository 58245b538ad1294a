import { button, element, fill } from "../element";
import type { ItemHistory } from "./sign-off-history";
import { Refusal, type SignOff, type Words } from "./sign-offs";
import { confirmation, warning } from "./warning";

/** Also while the release that lifts the hold waits for an embargo. */
export function isHeldForClients(item: ItemHistory): boolean {
  return item.state === "held" || outOf(item).at(-1)?.kind === "hold";
}

function outOf({ signOffs, head, until }: ItemHistory): SignOff[] {
  return signOffs.filter((it) => !it.withdrawn && (until === null || it.id !== head.id));
}

/**
 * A release after a hold tells clients that the item may be used again, and not that it was wrong.
 * So if its words or headline are not those that clients had, the editor must say which is meant.
 */
export class LiftedHold {
  readonly element = element("div", { class: "warnings" });
  readonly #item: ItemHistory;
  readonly #onCorrect: () => void;

  constructor(item: ItemHistory, onCorrect: () => void) {
    this.#item = item;
    this.#onCorrect = onCorrect;
  }

  /** Throws a `Refusal` and asks, the first time that the words differ. */
  check(words: Words, headline: string): void {
    const had = outOf(this.#item).findLast((it) => it.words);
    const isSame = had?.words?.sha256 === words.sha256 && (had.fields.headline ?? "") === headline;
    if (!had || isSame || this.element.hasChildNodes()) return;
    fill(
      this.element,
      warning(
        "These are not the words that were held.",
        "If clients had wrong ones, only a correction tells them so.",
        button({ class: "button" }, this.#onCorrect, "Send a correction instead…"),
        confirmation("The earlier words were not wrong"),
      ),
    );
    throw new Refusal("Say whether the earlier words were wrong.");
  }
}
