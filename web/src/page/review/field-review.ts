import type { FieldChange, Story } from "../../laptop";
import { anchor, locate } from "../anchored-range";
import { avatar } from "../avatar";
import { button, element, fill } from "../element";
import { FIELD_LABELS, inWords } from "../fields";
import { moment, quoted } from "../format";
import type { Member } from "../story/member";
import { whoChecked } from "./card-view";
import { type FieldCard, fieldCards } from "./field-clashes";
import { type LinkCard, LinkClashes } from "./link-clashes";
import { ReadingDelay } from "./reading-delay";
import { mayCheck, type ReviewAnnotations } from "./review-annotations";
import { rangeOf } from "./steps";
import { shortened } from "./tracked-passage";

const QUOTED_LENGTH = 60;

/** A card on a field, or on a link's address. */
export interface ValueCard extends Omit<FieldCard, "name"> {
  readonly name: FieldCard["name"] | "link";
  readonly label: string;
  /** Absent if the link now has none of these addresses. */
  readonly kept: FieldChange | undefined;
  use(value: string): void;
}

export interface FieldReviewOptions {
  /** Holds the fields' controls, which get the cards. */
  header: HTMLElement;
  member: Member;
  annotations: ReviewAnnotations;
  /** The values that the user did not see being set. */
  missed(): readonly FieldChange[];
  /** If it refuses, it tells the user why. */
  refusesChange(): boolean;
  onChecked(): void;
}

/**
 * The review of a story's fields and links' addresses. Each is replaced whole, so of two concurrent changes only one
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
  readonly #links: LinkClashes;
  #shown = "";

  constructor(story: Story, options: FieldReviewOptions) {
    this.#story = story;
    this.#options = options;
    this.#links = new LinkClashes(story);
  }

  open(): ValueCard[] {
    const [story, { annotations }] = [this.#story, this.#options];
    return [
      ...fieldCards(story, annotations).map((card) => ({
        ...card,
        label: FIELD_LABELS[card.name],
        kept: story.fieldChange(card.name),
        use: (value: string) => story.setField(card.name, value),
      })),
      ...this.#links.cards(annotations).map((card) => this.#onLink(card)),
    ];
  }

  #onLink({ from, to, sides, status }: LinkCard): ValueCard {
    const story = this.#story;
    const words = anchor(story, { from, to });
    const link = story.formatting.inlineSpans(from, to).find(({ style }) => style === "link");
    return {
      name: "link",
      label: `Link on ${quoted(shortened(story.slice(from, to), QUOTED_LENGTH))}`,
      status,
      sides,
      lost: sides,
      kept: sides.findLast(({ value }) => value === link?.value),
      use(value) {
        const range = words && locate(story, words);
        if (range && range.from < range.to) story.mark({ ...range, style: "link", value });
      },
    };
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
      cards.map(({ label, kept, lost, sides, status }) => [
        label,
        kept?.value,
        this.#options.annotations.withRivals(lost.map(({ set }) => rangeOf(set))).length,
        sides.map(({ value, set }) => [value, set.step]),
        status,
      ]),
    );
    if (shown !== this.#shown) fill(this.#cards, ...cards.map((card) => this.#card(card)));
    this.#shown = shown;
    this.#readingDelay.onDrawn(shown);
  }

  #card({ name, label, kept, use, lost, sides, status }: ValueCard): HTMLElement {
    const { member, annotations, refusesChange, onChecked } = this.#options;
    const steps = lost.map(({ set }) => rangeOf(set));
    const shown = annotations.withRivals(steps);
    const choose = (value?: string) => () => {
      if (value !== undefined && refusesChange()) return;
      if (value !== undefined) use(value);
      annotations.check(value === undefined ? shown : annotations.keep(steps), member.isEditor);
      onChecked();
    };
    const row = (verb: string, { value, set }: FieldChange, action: Node | false) =>
      element(
        "li",
        {},
        avatar(set.author.user),
        element("strong", {}, set.author.user),
        element("span", { class: "when" }, `${verb} · ${moment(set.timeMillis)}`),
        element(
          "blockquote",
          { class: "deed", dir: "auto" },
          name === "link" ? value : inWords(name, value) || "(empty)",
        ),
        action,
      );
    const mayChoose = mayCheck(member, status);
    const others = sides.filter(({ value }) => value !== kept?.value);
    return element(
      "div",
      { class: "card choice", role: "group", "aria-label": `Card on the ${name}` },
      element("h4", { class: "card-head" }, label),
      element(
        "ul",
        { class: "deeds" },
        kept &&
          row(
            "Kept",
            kept,
            mayChoose && button({ class: "button primary" }, choose(), "Keep this"),
          ),
        ...others.map((change) =>
          row(
            "Lost",
            change,
            mayChoose && button({ class: "button" }, choose(change.value), "Use this instead"),
          ),
        ),
        ...whoChecked(annotations.checkersOf(steps)),
      ),
      !kept && mayChoose && button({ class: "button primary" }, choose(), "Leave it as it is"),
    );
  }
}
