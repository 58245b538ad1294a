import type { Caret, Deed, Story } from "../../laptop";
import { type Child, element, fill, say } from "../element";
import { iconButton } from "../icons";
import { figure } from "../phrases";
import { passage } from "./passage";
import type { Place, Survey } from "./survey";

export interface StepperOptions {
  title: string;
  /** Follows "Next" and "Previous" on the buttons. */
  noun: string;
  explanation: string;
  whenEmpty: string;
  actions: Child[];
  concerns(place: Place, deed: Deed): boolean;
  onStep(place: Place): void;
}

/** A section of the review pane that goes through a survey's places one at a time. */
export class Stepper {
  readonly element: HTMLElement;
  readonly #story: Story;
  readonly #survey: Survey;
  readonly #options: StepperOptions;
  readonly #remark = element("p", { class: "remark" });
  readonly #counter = element("span");
  readonly #passage = element("div", { "aria-live": "polite" });
  readonly #card: HTMLElement;
  /** Places come and go, so the one in hand is remembered by where it is. */
  #inHand: Caret;

  constructor(story: Story, survey: Survey, options: StepperOptions) {
    this.#story = story;
    this.#survey = survey;
    this.#options = options;
    this.#inHand = story.caretAt(0);
    this.#card = element(
      "div",
      { class: "card" },
      element(
        "div",
        { class: "card-head" },
        this.#counter,
        iconButton("previous", `Previous ${options.noun}`, () => this.step(-1)),
        iconButton("next", `Next ${options.noun}`, () => this.step(1)),
      ),
      this.#passage,
      element("div", { class: "card-actions" }, ...options.actions),
    );
    this.element = element(
      "section",
      { class: "stepper", "aria-label": options.title },
      element("h3", { class: "eyebrow" }, options.title),
      this.#remark,
      this.#card,
    );
  }

  get place(): Place | undefined {
    return this.#survey.place(this.#index());
  }

  /** Goes forward or back, round the end of the story; by 0, to the place in hand. */
  step(by: number): void {
    const { size } = this.#survey;
    const place = this.#survey.place((this.#index() + by + size) % size);
    if (!place) return;
    this.take(place);
    this.#options.onStep(place);
  }

  take(place: Place): void {
    this.#inHand = this.#story.caretAt(place.to);
  }

  refresh(): void {
    const { place } = this;
    const { explanation, whenEmpty, concerns } = this.#options;
    this.#card.hidden = !place;
    say(this.#remark, place ? explanation : this.#survey.finished ? whenEmpty : "Looking…");
    if (!place) return;
    say(this.#counter, `${figure(this.#index() + 1)} of ${figure(this.#survey.size)}`);
    const drawn = element("div");
    fill(drawn, ...passage(this.#story, place, (deed) => concerns(place, deed)));
    // A screen reader reads the passage out each time that it is replaced.
    if (!drawn.isEqualNode(this.#passage.firstChild)) fill(this.#passage, drawn);
  }

  #index(): number {
    const index = this.#survey.indexFrom(this.#story.positionOf(this.#inHand) ?? 0);
    return index < this.#survey.size ? index : 0;
  }
}
