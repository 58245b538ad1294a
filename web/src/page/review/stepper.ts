import { firstWhere, type SectionRange } from "../../laptop";
import { type Child, element, fill, say } from "../element";
import { figure } from "../format";
import { iconButton } from "../icons";
import { repeatable } from "../single-press";
import { SECTIONS_IN_ORDER } from "./card-index";
import { ReadingDelay } from "./reading-delay";

const WHERE = { headline: " · in the headline", note: " · in the note", body: "" };

export interface Drawing {
  passage: Child[];
  actions: Child[];
  /** If the actions vouch for what the card shows: something that differs whenever that does. */
  toRead?: string;
}

export interface StepperOptions<Place extends SectionRange> {
  title: string;
  /** Follows "Next" and "Previous" on the buttons. */
  noun: string;
  /** In the order of the page. */
  places(): readonly Place[];
  remark(): string;
  /** The card for a place. Its buttons must look the place up when pressed, since they are kept. */
  draw(place: Place): Drawing;
  onStep(place: Place): void;
}

/** A section of the review pane that goes through some places one at a time. */
export class Stepper<Place extends SectionRange> {
  readonly element: HTMLElement;
  readonly #options: StepperOptions<Place>;
  readonly #remark = element("p", { class: "remark" });
  readonly #counter = element("span");
  readonly #passage = element("div", { "aria-live": "polite" });
  readonly #actions = element("div");
  readonly #readingDelay = new ReadingDelay(this.#actions);
  readonly #card: HTMLElement;
  /** If it has been replaced, the one that now has its position is taken. */
  #selected: Place | undefined;

  constructor(options: StepperOptions<Place>) {
    this.#options = options;
    this.#card = element(
      "div",
      { class: "card" },
      element(
        "div",
        { class: "card-head" },
        this.#counter,
        repeatable(iconButton("previous", `Previous ${options.noun}`, () => this.step(-1))),
        repeatable(iconButton("next", `Next ${options.noun}`, () => this.step(1))),
      ),
      this.#passage,
      this.#actions,
    );
    this.element = element(
      "section",
      { class: "stepper", "aria-label": options.title },
      element("h3", { class: "eyebrow" }, options.title),
      this.#remark,
      this.#card,
    );
  }

  get size(): number {
    return this.#options.places().length;
  }

  get place(): Place | undefined {
    const places = this.#options.places();
    return places[this.#indexIn(places)];
  }

  /**
   * Goes forward or back, wrapping at the ends of the story. With 0, goes to the selected place.
   */
  step(by: number): void {
    const places = this.#options.places();
    const place = places[(this.#indexIn(places) + by + places.length) % places.length];
    if (!place) return;
    this.take(place);
    this.#options.onStep(place);
  }

  take(place: Place): void {
    this.#selected = place;
  }

  refresh(): void {
    const places = this.#options.places();
    const index = this.#indexIn(places);
    const place = places[index];
    const remark = this.#options.remark();
    this.element.hidden = !place && remark === "";
    this.#card.hidden = !place;
    say(this.#remark, remark);
    if (!place) return;
    // A card that arrives further up must not take the place of the one that is being read.
    this.take(place);
    say(this.#counter, `${figure(index + 1)} of ${figure(places.length)}${WHERE[place.section]}`);
    const { passage, actions, toRead } = this.#options.draw(place);
    redraw(this.#passage, passage);
    redraw(this.#actions, actions);
    if (toRead !== undefined) this.#readingDelay.onDrawn(toRead);
  }

  #indexIn(places: readonly Place[]): number {
    if (!this.#selected) return 0;
    if (places.includes(this.#selected)) return places.indexOf(this.#selected);
    const rank = ({ section }: Place) => SECTIONS_IN_ORDER.indexOf(section);
    const { from, to } = this.#selected;
    const own = rank(this.#selected);
    const reach = Math.min(from + 1, to);
    const index = firstWhere(places, (place) => (rank(place) - own || place.to - reach) >= 0);
    return index < places.length ? index : 0;
  }
}

/**
 * Redraws only if something changed: a screen reader reads out whatever is replaced, and a replaced
 * button loses the focus.
 */
function redraw(host: HTMLElement, children: Child[]): void {
  const drawn = element("div", {}, ...children);
  if (!drawn.isEqualNode(host.firstChild)) fill(host, drawn);
}

/** A `Stepper` through any kind of place. */
export type AnyStepper = Pick<
  Stepper<SectionRange>,
  "element" | "size" | "place" | "step" | "refresh"
>;
