import type { SectionRange, Story } from "../../laptop";
import type { Cards } from "./cards";
import type { Priority, StorySweep } from "./story-sweep";
import type { Passage } from "./sweep";

/** The review of some passages, ahead of a sweep of the whole story. It speaks for the edits that the story had when it was made. */
export class PassageReview {
  readonly #cards: Cards;
  readonly #steps: number;
  readonly #passages: () => Passage[] | undefined;
  #sweep: StorySweep | undefined;
  #priority: Priority | undefined;
  #isDone: boolean;

  /** @param passages gives none if they are most of the story, which would then be judged twice for little gain */
  constructor(cards: Cards, passages: () => Passage[] | undefined) {
    this.#cards = cards;
    this.#steps = cards.steps;
    this.#passages = passages;
    this.#isDone = cards.isFinished;
  }

  /** Whether every edit in the passages has been judged. */
  get isDone(): boolean {
    const { sweep } = this.#cards;
    const isSwept = !sweep || (sweep === this.#sweep && this.#priority?.isDone === true);
    this.#isDone ||= isSwept && this.#cards.hasSearched(this.#steps);
    return this.#isDone;
  }

  /** Does a little of the present sweep's work for the passages. False if none is left. */
  step(): boolean {
    const { sweep } = this.#cards;
    if (sweep !== this.#sweep) {
      const passages = sweep && this.#passages();
      this.#sweep = sweep;
      this.#priority = passages && sweep?.prioritize(passages);
    }
    if (this.#priority?.isDone !== false) return false;
    this.#priority.step();
    return true;
  }
}

/** A range with `margin` more on each side, since an edit's place may reach into it from there. */
export function passageAround(
  story: Pick<Story, "length" | "caretAt">,
  { section, from, to }: SectionRange,
  margin: number,
): Passage {
  return {
    first: (from > margin && story.caretAt(from - margin).left) || section,
    last: to + margin < story.length ? story.caretAt(to + margin + 1).left : undefined,
  };
}
