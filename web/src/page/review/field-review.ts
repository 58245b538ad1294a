import type { FieldChange, FieldName, Laptop, Section, Story } from "../../laptop";
import { avatar } from "../avatar";
import { button, element, fill } from "../element";
import { FIELD_LABELS, inWords, REPLACED_FIELDS } from "../fields";
import { moment, names } from "../format";
import { ReadingDelay } from "./reading-delay";
import type { ReviewAnnotations } from "./review-annotations";

/** A field whose values were lost to a change by somebody who had not seen them. */
interface FieldMark {
  name: Exclude<FieldName, Section>;
  lost: FieldChange[];
  status: "unchecked" | "checked";
  checkedBy: string[];
}

export interface FieldReviewOptions {
  /** Holds the fields' controls, which get the marks. */
  header: HTMLElement;
  laptop: Laptop;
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
    { class: "stepper", "aria-label": "Marked fields", hidden: "" },
    element("h3", { class: "eyebrow" }, "Marked fields"),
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

  /** The marks that no editor has checked. */
  marks(): FieldMark[] {
    const checkersOf = (change: FieldChange) =>
      this.#options.annotations.checkersOf(stepOf(change));
    const all = this.#story
      .lostFieldValues()
      .filter((change) => !checkersOf(change).some(({ isEditor }) => isEditor));
    return REPLACED_FIELDS.flatMap((name) => {
      const lost = all.filter((change) => change.name === name);
      if (lost.length === 0) return [];
      const checkers = lost.map(checkersOf);
      const isChecked = checkers.every(({ length }) => length > 0);
      const checkedBy = isChecked ? [...new Set(checkers.flat().map(({ user }) => user))] : [];
      return { name, lost, status: isChecked ? "checked" : "unchecked", checkedBy };
    });
  }

  refresh(): void {
    const marks = this.marks();
    const missed = this.#options.missed();
    for (const control of this.#options.header.querySelectorAll("[name]")) {
      const isIt = ({ name }: { name: string }) => name === control.getAttribute("name");
      const isMarked = marks.some((mark) => isIt(mark) && mark.status === "unchecked");
      control.classList.toggle("clash", isMarked);
      control.classList.toggle("missed", !isMarked && missed.some(isIt));
      control.ariaDescription = isMarked ? "Two people changed this at once. See Review." : null;
    }
    this.element.hidden = marks.length === 0;
    // Drawing them again would take the focus from their buttons.
    const shown = JSON.stringify(
      marks.map(({ name, lost, checkedBy }) => [
        name,
        this.#story.field(name),
        lost.map(({ value, set }) => [value, set.step]),
        checkedBy,
      ]),
    );
    if (shown !== this.#shown) fill(this.#cards, ...marks.map((mark) => this.#card(mark)));
    this.#shown = shown;
    this.#readingDelay.onDrawn(shown);
  }

  #card({ name, lost, status, checkedBy }: FieldMark): HTMLElement {
    const { laptop, annotations, onChecked } = this.#options;
    const choose = (value?: string) => () => {
      if (value !== undefined) this.#story.setField(name, value);
      annotations.check(lost.map(stepOf), laptop.isEditor);
      onChecked();
    };
    // Each key is a change, so two people typing at once lose many values. Show each user's last.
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
    const mayChoose = status === "checked" ? laptop.isEditor : laptop.role !== "reader";
    return element(
      "div",
      { class: "card choice", role: "group", "aria-label": `Mark on the ${name}` },
      element("h4", { class: "card-head" }, FIELD_LABELS[name]),
      element(
        "ul",
        { class: "deeds" },
        row("Kept", kept, mayChoose && button({ class: "button primary" }, choose(), "Keep this")),
        ...[...lastLost.values()].map((change) =>
          row(
            "Lost",
            change,
            mayChoose && button({ class: "button" }, choose(change.value), "Use this instead"),
          ),
        ),
      ),
      status === "checked" &&
        element(
          "p",
          { class: "remark why" },
          `Checked by ${names(checkedBy)}, but not by an editor.`,
        ),
    );
  }
}

function stepOf({ set: { author, step } }: FieldChange) {
  return { author, first: step, step };
}
