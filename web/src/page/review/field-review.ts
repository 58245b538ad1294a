import type { FieldChange, FieldName, Section, Story } from "../../laptop";
import { avatar } from "../avatar";
import { button, element, fill } from "../element";
import { FIELD_LABELS, inWords, REPLACED_FIELDS } from "../fields";
import { moment } from "../phrases";
import type { Absences } from "./absences";
import type { Reviewed } from "./reviewed";

/** A field whose values were lost to a change by somebody who had not seen them. */
interface FieldClash {
  name: Exclude<FieldName, Section>;
  lost: FieldChange[];
}

export interface FieldReviewOptions {
  /** Holds the fields' controls, which get the marks. */
  header: HTMLElement;
  readOnly: boolean;
  reviewed: Reviewed;
  absences: Absences;
  onChecked(): void;
}

/**
 * The review of a story's fields. A field is replaced whole, so where the text keeps both sides of
 * a clash, a field keeps one. The other is shown here until the user has chosen between them.
 */
export class FieldReview {
  readonly #cards = element("div");
  readonly element = element(
    "section",
    { class: "stepper", "aria-label": "Same field changed", hidden: "" },
    element("h3", { class: "eyebrow" }, "Same field changed"),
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

  /** Those that this user has not checked. */
  clashes(): FieldClash[] {
    const unchecked = this.#story
      .lostFieldValues()
      .filter(({ set }) => !this.#options.reviewed.hasOne({ deeds: [set] }));
    return REPLACED_FIELDS.map((name) => ({
      name,
      lost: unchecked.filter((change) => change.name === name),
    })).filter(({ lost }) => lost.length > 0);
  }

  /** The fields that got their values from somebody else while the user was away. */
  missed(): (FieldChange & { name: FieldName })[] {
    return REPLACED_FIELDS.flatMap((name) => {
      const change = this.#story.fieldChange(name);
      return change && this.#options.absences.missed(change.set) ? { ...change, name } : [];
    });
  }

  refresh(): void {
    const clashes = this.clashes();
    const missed = this.missed();
    for (const control of this.#options.header.querySelectorAll("[name]")) {
      const isIt = ({ name }: { name: string }) => name === control.getAttribute("name");
      const isClash = clashes.some(isIt);
      control.classList.toggle("clash", isClash);
      control.classList.toggle("missed", !isClash && missed.some(isIt));
      control.ariaDescription = isClash ? "Two people changed this at once. See Review." : null;
    }
    this.element.hidden = clashes.length === 0;
    // Drawing them again would take the focus from their buttons.
    const shown = JSON.stringify(
      clashes.map(({ name, lost }) => [
        name,
        this.#story.field(name),
        lost.map(({ value }) => value),
      ]),
    );
    if (shown !== this.#shown) fill(this.#cards, ...clashes.map((clash) => this.#card(clash)));
    this.#shown = shown;
  }

  #card({ name, lost }: FieldClash): HTMLElement {
    const choose = (value?: string) => () => {
      if (value !== undefined) this.#story.setField(name, value);
      this.#options.reviewed.add(lost.map(({ set }) => ({ deeds: [set] })));
      this.#options.onChecked();
    };
    // Each key is a change, so two people typing at once lose many. Their last says it all.
    const lastLost = new Map(lost.map((change) => [change.set.author.user, change]));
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
    const mayChoose = !this.#options.readOnly;
    return element(
      "div",
      { class: "card choice", role: "group", "aria-label": `Clash in the ${name}` },
      element("h4", { class: "card-head" }, FIELD_LABELS[name]),
      element(
        "ul",
        { class: "deeds" },
        row("Kept", kept, button({ class: "button primary" }, choose(), "Keep this")),
        ...[...lastLost.values()].map((change) =>
          row(
            "Lost",
            change,
            mayChoose && button({ class: "button" }, choose(change.value), "Use this instead"),
          ),
        ),
      ),
    );
  }
}
