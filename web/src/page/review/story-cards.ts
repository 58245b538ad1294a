import { button, element, fill } from "../element";
import type { Member } from "../story/member";
import { whoChecked } from "./card-view";
import { ReadingDelay } from "./reading-delay";
import { mayCheck, type ReviewAnnotations, type StoryAlert } from "./review-annotations";
import { shortened } from "./tracked-passage";

export const ALERT_TITLES: Record<StoryAlert["kind"], string> = {
  returned: "Edits came back after a restore",
  successor: "This story replaces an archived one",
};

/** The section of the review pane with a card for each `StoryAlert` that no editor has checked. */
export class StoryCards {
  readonly #cards = element("div");
  readonly #readingDelay = new ReadingDelay(this.#cards);
  readonly element = element(
    "section",
    { class: "stepper", "aria-label": "The whole story", hidden: "" },
    element("h3", { class: "eyebrow" }, "The whole story"),
    this.#cards,
  );
  readonly #member: Member;
  readonly #annotations: ReviewAnnotations;
  readonly #onChecked: () => void;
  #shown = "";

  constructor(member: Member, annotations: ReviewAnnotations, onChecked: () => void) {
    this.#member = member;
    this.#annotations = annotations;
    this.#onChecked = onChecked;
  }

  open() {
    return this.#annotations.alerts
      .map((alert) => ({ ...alert, status: this.#annotations.statusOf([alert.steps]) }))
      .filter(({ status }) => status !== "cleared");
  }

  refresh(): void {
    const open = this.open();
    this.element.hidden = open.length === 0;
    // Drawing them again would take the focus from their buttons.
    const shown = open.map(({ steps, status }) => [steps.author.key, steps.from, status]).join();
    if (shown !== this.#shown) fill(this.#cards, ...open.map((alert) => this.#card(alert)));
    this.#shown = shown;
    this.#readingDelay.onDrawn(shown);
  }

  #card(alert: StoryAlert): HTMLElement {
    const steps = [alert.steps];
    const check = () => {
      this.#annotations.check(steps, this.#member.isEditor);
      this.#onChecked();
    };
    return element(
      "div",
      { class: "card choice", role: "group", "aria-label": ALERT_TITLES[alert.kind] },
      element("h4", { class: "card-head" }, ALERT_TITLES[alert.kind]),
      element("p", { class: "remark why" }, why(alert)),
      element("ul", { class: "deeds" }, ...whoChecked(this.#annotations.checkersOf(steps))),
      mayCheck(this.#member, this.#annotations.statusOf(steps)) &&
        element(
          "div",
          { class: "card-actions" },
          button({ class: "button primary" }, check, "Checked"),
        ),
    );
  }
}

function why({ kind, steps: { author }, of }: StoryAlert): string {
  switch (kind) {
    case "returned":
      return `${author.user}’s laptop returned edits that the backup lacked, after the story had changed again. What was written twice may now be there twice. Read the story through.`;
    case "successor":
      return `Its text was copied from “${shortened(of)}”, and any cards that were open there did not come with it. Read the story through.`;
  }
}
