import type { EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { Galley } from "../editor/galley";
import { button, element, fill } from "../element";
import { count } from "../phrases";
import type { Review } from "../review/review";
import type { Place } from "../review/survey";
import { fieldList } from "./field-list";
import { codePoints, Proof } from "./proof";
import type { Words } from "./sign-offs";

interface Choice {
  from: number;
  to: number;
  clashes: Place[];
}

/**
 * The part of the sign-off dialog that shows the words. They stand still from the moment it opens,
 * whatever others type, so that what is approved is what was read.
 */
export class CopyToApprove {
  readonly elements: HTMLElement[];
  readonly #proof: Proof;
  readonly #galley = new Galley("Words to sign off");
  readonly #warning = element("div", { class: "warning", role: "alert" });
  readonly #anyway = element("input", { type: "checkbox", required: "" });
  readonly #fieldClashes: number;
  readonly #onReview: (clash: Place | undefined) => void;
  readonly #stopListening: (() => void)[];
  #choice: Choice;

  constructor(
    story: Story,
    editor: EditorView,
    review: Review,
    onReview: (clash: Place | undefined) => void,
  ) {
    this.#proof = new Proof(story);
    this.#fieldClashes = review.fieldClashes;
    this.#onReview = onReview;
    const choice = (from: number, to: number) => ({
      from,
      to,
      clashes: review.clashesIn(from, to),
    });
    const { from, to, empty } = editor.state.selection.main;
    const whole = choice(0, story.length);
    const excerpt = empty || to - from === story.length ? undefined : choice(from, to);
    this.#choice = excerpt ?? whole;

    const stale = element(
      "p",
      { class: "remark", role: "status", hidden: "" },
      "The story has changed since you opened this. Only what is shown here will go out.",
    );
    const onChange = () => stale.removeAttribute("hidden");
    this.#stopListening = [story.onChange(onChange), story.onFields(onChange)];
    this.elements = [
      element(
        "div",
        { class: "choices", role: "radiogroup", "aria-label": "Which words" },
        this.#option("The whole story", whole),
        excerpt
          ? this.#option("The selection", excerpt)
          : element("span", { class: "remark" }, "To send an excerpt, select it first."),
      ),
      this.#warning,
      fieldList(this.#proof.fields),
      this.#galley.element,
      stale,
    ];
    this.#choose(this.#choice);
  }

  words(): Promise<Words> {
    return this.#proof.words(this.#choice.from, this.#choice.to);
  }

  close(): void {
    for (const stop of this.#stopListening) stop();
    this.#galley.view.destroy();
  }

  #option(label: string, choice: Choice): HTMLElement {
    const radio = element("input", { type: "radio", name: "words" });
    radio.checked = choice === this.#choice;
    radio.addEventListener("change", () => this.#choose(choice));
    const size = count(codePoints(this.#proof.text.slice(choice.from, choice.to)), "character");
    return element("label", {}, radio, label, element("span", { class: "when" }, size));
  }

  #choose(choice: Choice): void {
    const { from, to, clashes } = choice;
    const [first] = clashes;
    const unchecked = clashes.length + this.#fieldClashes;
    this.#choice = choice;
    this.#galley.show(this.#proof.text.slice(from, to));
    this.#anyway.checked = false;
    this.#warning.hidden = unchecked === 0;
    if (unchecked === 0) {
      fill(this.#warning);
      return;
    }
    fill(
      this.#warning,
      element(
        "p",
        {},
        element("strong", {}, `${count(unchecked, "merge mark")} not checked.`),
        first && " Two people changed the same words here, and both changes were kept.",
        this.#fieldClashes > 0 && " Two people changed the same field, and one change was lost.",
      ),
      button({ class: "button" }, () => this.#onReview(first), "Review first"),
      element("label", {}, this.#anyway, "Send as it reads"),
    );
  }
}
