import type { IdRange, SectionRange } from "../../laptop";
import { button, element, fill } from "../element";
import type { Member } from "../story/member";
import { whoChecked } from "./card-view";
import { ReadingDelay } from "./reading-delay";
import { mayCheck, type ReviewAnnotations } from "./review-annotations";

/** A card that follows from annotations, and not from two edits of the text. */
export interface StoryCard {
  readonly title: string;
  /** Those that a check lists. */
  readonly steps: readonly IdRange[];
  why(): string;
  place?(): SectionRange | undefined;
}

interface Actions {
  onChecked(): void;
  onShow(place: SectionRange): void;
}

/** A section of the review pane, with those of its cards that no editor has checked. */
export class StoryCards {
  readonly element: HTMLElement;
  readonly #cards = element("div");
  readonly #readingDelay = new ReadingDelay(this.#cards);
  readonly #all: () => StoryCard[];
  readonly #member: Member;
  readonly #annotations: ReviewAnnotations;
  readonly #actions: Actions;
  #shown = "";

  constructor(
    title: string,
    all: () => StoryCard[],
    member: Member,
    annotations: ReviewAnnotations,
    actions: Actions,
  ) {
    this.element = element(
      "section",
      { class: "stepper", "aria-label": title, hidden: "" },
      element("h3", { class: "eyebrow" }, title),
      this.#cards,
    );
    this.#all = all;
    this.#member = member;
    this.#annotations = annotations;
    this.#actions = actions;
  }

  open() {
    return this.#all()
      .map((card) => ({
        ...card,
        key: card.steps.map(({ author, from }) => `${author.key} ${from}`).join(),
        status: this.#annotations.statusOf(card.steps),
      }))
      .filter(({ status }) => status !== "cleared");
  }

  refresh(): void {
    const open = this.open();
    this.element.hidden = open.length === 0;
    // Drawing them again would take the focus from their buttons.
    const shown = open.map(({ key, status, why }) => [key, status, why()]).join();
    if (shown !== this.#shown) fill(this.#cards, ...open.map((card) => this.#card(card)));
    this.#shown = shown;
    this.#readingDelay.onDrawn(shown);
  }

  #card({ title, steps, why, place }: StoryCard): HTMLElement {
    const check = () => {
      this.#annotations.check(steps, this.#member.isEditor);
      this.#actions.onChecked();
    };
    const show = () => {
      const now = place?.();
      if (now) this.#actions.onShow(now);
    };
    const buttons = [
      mayCheck(this.#member, this.#annotations.statusOf(steps)) &&
        button({ class: "button primary" }, check, "Checked"),
      place && button({ class: "button" }, show, "Show it in the text"),
    ];
    return element(
      "div",
      { class: "card choice", role: "group", "aria-label": title },
      element("h4", { class: "card-head" }, title),
      element("p", { class: "remark why" }, why()),
      element("ul", { class: "deeds" }, ...whoChecked(this.#annotations.checkersOf(steps))),
      buttons.some(Boolean) && element("div", { class: "card-actions" }, ...buttons),
    );
  }
}
