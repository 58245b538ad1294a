import type { FieldChange, Story } from "../../laptop";
import { avatar } from "../avatar";
import { button, element, fill } from "../element";
import { FIELD_LABELS, inWords } from "../fields";
import { moment } from "../format";
import type { Member } from "../story/member";
import { whoChecked } from "./card-view";
import { type FieldCard, fieldCards } from "./field-clashes";
import { ReadingDelay } from "./reading-delay";
import { mayCheck, type ReviewAnnotations } from "./review-annotations";
import { rangeOf } from "./steps";

export interface FieldReviewOptions {
  /** Holds the fields' controls, which get the cards. */
  header: HTMLElement;
  member: Member;
  annotations: ReviewAnnotations;
  /** The values that the user did not see being set. */
  missed(): readonly FieldChange[];
  onChecked(): void;
}

/**
 * The review of a story's fields. A field is replaced whole, so of two concurrent changes only one
 * survives. The lost value is shown here until an editor has chosen between them.
 */
export class FieldReview {
  readonly #cards = element("div");
  readonly #readingDelay = new ReadingDelay(this.#cards);
  readonly element = element(
    "section",
    { class: "stepper", "aria-label": "Fields to check", hidden: "" },
    element("h3", { class: "eyebrow" }, "Fields to check"),
    element(
      "p",
      { class: "remark" },
      "Neither had seen the other’s change, and only one was kept.",
    ),
    this.#cards,
  );
  readonly #story: Story;
  readonly #options: FieldReviewOptions;
  #shown = "";

  constructor(story: Story, options: FieldReviewOptions) {
    this.#story = story;
    this.#options = options;
  }

  open(): FieldCard[] {
    return fieldCards(this.#story, this.#options.annotations);
  }

  refresh(): void {
    const cards = this.open();
    const missed = this.#options.missed();
    for (const control of this.#options.header.querySelectorAll("[name]")) {
      const isIt = ({ name }: { name: string }) => name === control.getAttribute("name");
      const hasCard = cards.some((card) => isIt(card) && card.status === "unchecked");
      control.classList.toggle("clash", hasCard);
      control.classList.toggle("missed", !hasCard && missed.some(isIt));
      control.ariaDescription = hasCard ? "Two people changed this at once. See Review." : null;
    }
    this.element.hidden = cards.length === 0;
    // Drawing them again would take the focus from their buttons.
    const shown = JSON.stringify(
      cards.map(({ name, lost, sides, status }) => [
        name,
        this.#story.field(name),
        lost.length,
        sides.map(({ value, set }) => [value, set.step]),
        status,
      ]),
    );
    if (shown !== this.#shown) fill(this.#cards, ...cards.map((card) => this.#card(card)));
    this.#shown = shown;
    this.#readingDelay.onDrawn(shown);
  }

  #card({ name, lost, sides, status }: FieldCard): HTMLElement {
    const { member, annotations, onChecked } = this.#options;
    const steps = lost.map(({ set }) => rangeOf(set));
    const choose = (value?: string) => () => {
      if (value !== undefined) this.#story.setField(name, value);
      annotations.check(steps, member.isEditor);
      onChecked();
    };
    const row = (verb: string, { value, set }: FieldChange, action: Node | false) =>
      element(
        "li",
        {},
        avatar(set.author.user),
        element("strong", {}, set.author.user),
        element("span", { class: "when" }, `${verb} · ${moment(set.timeMillis)}`),
        element("blockquote", { class: "deed", dir: "auto" }, inWords(name, value) || "(empty)"),
        action,
      );
    const kept = this.#story.fieldChange(name) as FieldChange;
    const mayChoose = mayCheck(member, status);
    const others = sides.filter(({ value }) => value !== kept.value);
    return element(
      "div",
      { class: "card choice", role: "group", "aria-label": `Card on the ${name}` },
      element("h4", { class: "card-head" }, FIELD_LABELS[name]),
      element(
        "ul",
        { class: "deeds" },
        row("Kept", kept, mayChoose && button({ class: "button primary" }, choose(), "Keep this")),
        ...others.map((change) =>
          row(
            "Lost",
            change,
            mayChoose && button({ class: "button" }, choose(change.value), "Use this instead"),
          ),
        ),
        ...whoChecked(annotations.checkersOf(steps)),
      ),
    );
  }
}
