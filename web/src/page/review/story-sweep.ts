import type { CardIndex } from "./card-index";
import { ClashGroup } from "./clash-group";
import type { Clash } from "./clashes";
import type { Work } from "./fair-turns";
import type { StepSet } from "./steps";
import { isOf, type Passage, type Sweeper } from "./sweep";

/** A passage that is being judged ahead of the rest. */
export interface Priority {
  readonly isDone: boolean;
  /** Does a little of that, unless it is done. */
  step(): void;
}

/**
 * Judges some steps wherever they are in the story, in the order of the text. That may take seconds, so rounds go on
 * meanwhile, and a passage can be judged first. What was known of those steps stays in the cards until the end.
 */
export class StorySweep {
  readonly #sweeper: Sweeper;
  readonly #index: CardIndex;
  readonly #outdated: Clash[] = [];
  readonly #work: Work;
  #isDone = false;

  constructor(
    sweeper: Sweeper,
    index: CardIndex,
    readonly steps: StepSet,
  ) {
    this.#sweeper = sweeper;
    this.#index = index;
    this.#work = this.#all(index.clashes);
  }

  get isDone(): boolean {
    return this.#isDone;
  }

  step(): void {
    this.#isDone ||= this.#work.next().done === true;
  }

  /** The sweep judges the passages again when it gets there, so that it need not remember where it has been. */
  prioritize(passages: readonly Passage[]): Priority {
    const work = this.#sweeper.judge(this.steps, passages, (clash) => this.#outdated.push(clash));
    const priority = {
      isDone: false,
      step: () => {
        priority.isDone ||= this.#isDone || work.next().done === true;
      },
    };
    return priority;
  }

  *#all(known: readonly Clash[]): Work {
    for (const clash of known) {
      if (isOf(clash, this.steps)) {
        this.#outdated.push(clash);
        if (clash instanceof ClashGroup) for (const range of clash.own) this.steps.add(range);
      }
      yield;
    }
    yield* this.#sweeper.judge(this.steps, this.#sweeper.everywhere(this.steps));
    for (const clash of this.#outdated) yield this.#index.drop(clash);
  }
}
