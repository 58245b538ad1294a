import { button, element, fill, say } from "../element";
import { count, figure } from "../format";
import type { Card } from "../review/card-set";
import type { PassageReview } from "../review/passage-review";
import type { OpenCard, Review } from "../review/review";
import type { Range } from "./excerpt";
import { confirmation } from "./warning";

const MAX_LISTED = 3;
/** The story now has other words there than would be sent, so such a card is not quoted. */
const CAME_LATER = "A card that has opened since: the words below may lack a colleague’s change";
/** Stands among the cards' keys for those that the review has not had time to find. */
const UNFINISHED = "unfinished";
const LOOKING_HERE =
  "The review is still looking at these words. They can go once it has finished.";
const LOOKING_ELSEWHERE = "The review has finished these words, and is still looking elsewhere.";

/**
 * The sign-off's warning of every card that no editor has checked (promise 27). Cards that open while
 * the dialog is up join it. None of the first ones leaves it, since the words to be sent stay as they
 * were, whatever is mended meanwhile.
 *
 * It cannot be confirmed until those words have been reviewed. If the rest of the story has not, it says so.
 */
export class CardWarning {
  readonly #title = element("strong");
  readonly #lists = element("dl", { class: "open-cards" });
  readonly #confirmation = confirmation("Send as it reads");
  readonly #box = this.#confirmation.querySelector("input") as HTMLInputElement;
  readonly element: HTMLElement;
  readonly #review: Review;
  readonly #wordsReview: PassageReview;
  readonly #rangeNow: () => Range;
  readonly #atFirst: readonly OpenCard[];
  #shown: OpenCard[] = [];
  #confirmed = new Set<string>();
  #isFinished: boolean;

  /** @param rangeNow where the words to be sent are in the body */
  constructor(review: Review, rangeNow: () => Range, onReview: (card: Card | undefined) => void) {
    this.#review = review;
    this.#rangeNow = rangeNow;
    this.#wordsReview = review.reviewOf(rangeNow);
    this.#isFinished = review.isFinished;
    this.#atFirst = review.openCards(rangeNow()).map((card) => {
      const quote = card.describe();
      return { ...card, describe: () => quote };
    });
    const first = () => this.#shown.find(({ isInWords }) => isInWords) ?? this.#shown[0];
    this.element = element(
      "div",
      { class: "warning" },
      element("p", { role: "alert" }, this.#title),
      this.#lists,
      button({ class: "button" }, () => onReview(first()?.place), "Review first"),
      this.#confirmation,
    );
    this.#box.addEventListener("change", () => {
      this.#confirmed = new Set(this.#box.checked ? this.#keys : []);
    });
  }

  /** Whether there is anything to warn of, as of the last `refresh`. */
  get isNeeded(): boolean {
    return this.#keys.length > 0;
  }

  get areWordsReviewed(): boolean {
    return this.#wordsReview.isDone;
  }

  refresh(): void {
    this.#review.hurry(this.#wordsReview);
    this.#isFinished ||= this.#review.isFinished;
    this.#box.disabled = !this.areWordsReviewed;
    const known = new Set(this.#atFirst.map(({ key }) => key));
    const later = this.#review.openCards(this.#rangeNow()).filter(({ key }) => !known.has(key));
    this.#shown = this.#atFirst.concat(
      later.map((card) => (card.place ? { ...card, describe: () => CAME_LATER } : card)),
    );
    const found = `${count(this.#shown.length, "card")} not checked by an editor.`;
    const state = this.areWordsReviewed ? LOOKING_ELSEWHERE : LOOKING_HERE;
    say(this.#title, this.#isFinished ? found : `${state} So far, ${found}`);
    const inWords = this.#shown.filter(({ isInWords }) => isInWords);
    const elsewhere = this.#shown.filter(({ isInWords }) => !isInWords);
    fill(this.#lists, ...listOf("In these words", inWords), ...listOf("Elsewhere", elsewhere));
  }

  /** Looks once more. If a card has opened that the editor has not confirmed, it asks again. */
  isConfirmed(): boolean {
    this.#isFinished = this.#review.finish();
    this.refresh();
    if (this.areWordsReviewed && this.#keys.every((key) => this.#confirmed.has(key))) return true;
    this.#box.checked = false;
    return false;
  }

  get #keys(): string[] {
    return this.#shown.map(({ key }) => key).concat(this.#isFinished ? [] : UNFINISHED);
  }
}

function listOf(title: string, cards: readonly OpenCard[]): HTMLElement[] {
  if (cards.length === 0) return [];
  const more = cards.length - MAX_LISTED;
  const lines = cards.slice(0, MAX_LISTED).map((card) => card.describe());
  return [
    element("dt", { class: "eyebrow" }, `${title}: ${figure(cards.length)}`),
    ...lines
      .concat(more > 0 ? `and ${figure(more)} more` : [])
      .map((line) => element("dd", { dir: "auto" }, line)),
  ];
}
