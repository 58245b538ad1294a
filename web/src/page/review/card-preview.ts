import type { IdRange, ReadonlyReplica, SectionRange } from "../../laptop";
import { CardIndex } from "./card-index";
import { judge } from "./clashes";
import { EditRun } from "./edit-run";
import type { Work } from "./fair-turns";
import type { CardStatus, ReviewAnnotations } from "./review-annotations";
import { StepSet } from "./steps";

/**
 * Judges some steps out of turn, so that the screen has its underlines while a long search is still elsewhere.
 * It goes by the same rule, but knows nothing of steps that lie further off. So its cards are only drawn, and are never listed or checked.
 */
export class CardPreview {
  readonly #replica: ReadonlyReplica;
  readonly #annotations: ReviewAnnotations;
  readonly #index: CardIndex;
  readonly #judged = new StepSet();
  #work: Work | undefined;

  constructor(replica: ReadonlyReplica, annotations: ReviewAnnotations) {
    this.#replica = replica;
    this.#annotations = annotations;
    this.#index = new CardIndex(replica, annotations);
  }

  /** Drops what it had yet to judge, and keeps what it has found. */
  turnTo(steps: readonly IdRange[]): void {
    this.#work = this.#judge(steps);
  }

  /** Does about one sentence's work. False if none was left. */
  step(): boolean {
    if (this.#work?.next().done) this.#work = undefined;
    return this.#work !== undefined;
  }

  between({ section, from, to }: SectionRange, status: CardStatus): SectionRange[] {
    return this.#index.setOf(section, status).between(from, to);
  }

  *#judge(steps: readonly IdRange[]): Work {
    const judged = this.#judged;
    while (this.#replica.prepareConcurrency()) yield;
    for (const { author, from, to } of steps) {
      for (
        let step = judged.firstAbsent(author, from);
        step < to;
        step = judged.firstAbsent(author, step + 1)
      ) {
        for (const { own, clash } of judge(
          new EditRun(this.#replica, this.#annotations, author, step),
        )) {
          this.#index.file(author, (own[0] as IdRange).from, clash);
          for (const each of own) judged.add(each);
        }
        yield;
      }
    }
  }
}
