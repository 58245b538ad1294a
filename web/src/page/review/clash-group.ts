import type { Author, Id, IdRange } from "../../laptop";
import type { Clash } from "./clashes";
import type { CardStatus } from "./review-annotations";
import type { StepSet } from "./steps";

/** Ranges of steps, in 12 bytes each. */
export class PackedSteps {
  readonly #authors: readonly Author[];
  readonly #numbers: Int32Array;

  /** @param numbers for each range, the index of its author, its start and its end */
  constructor(authors: readonly Author[], numbers: Int32Array) {
    this.#authors = authors;
    this.#numbers = numbers;
  }

  get ranges(): IdRange[] {
    const ranges: IdRange[] = [];
    for (let at = 0; at < this.#numbers.length; at += 3) ranges.push(this.rangeAt(at / 3));
    return ranges;
  }

  rangeAt(index: number): IdRange {
    const numbers = this.#numbers;
    return {
      author: this.#authors[numbers[3 * index] as number] as Author,
      from: numbers[3 * index + 1] as number,
      to: numbers[3 * index + 2] as number,
    };
  }

  forEach(visit: (author: Author, from: number, to: number) => void): void {
    this.some((author, from, to) => {
      visit(author, from, to);
      return false;
    });
  }

  some(test: (author: Author, from: number, to: number) => boolean): boolean {
    const numbers = this.#numbers;
    for (let at = 0; at < numbers.length; at += 3) {
      const author = this.#authors[numbers[at] as number] as Author;
      if (test(author, numbers[at + 1] as number, numbers[at + 2] as number)) return true;
    }
    return false;
  }

  overlap(steps: StepSet): boolean {
    return this.some((author, from, to) => steps.overlaps({ author, from, to }));
  }
}

/**
 * Neighbouring clashes whose characters overlap and which the same people have checked, filed as one. They would be in one
 * card anyway. Apart, a thousand edits in one sentence would list a million steps, and together they list a thousand.
 * If one of them may have changed, all are judged again.
 */
export class ClashGroup implements Clash {
  readonly reason = "concurrent";
  readonly claimed: readonly IdRange[] = [];

  constructor(
    public status: CardStatus,
    readonly first: Id,
    readonly last: Id,
    /** The steps of the edits that were judged. */
    readonly members: PackedSteps,
    /** The rest of the steps that those met. */
    readonly met: PackedSteps,
  ) {}

  get own(): IdRange[] {
    return this.members.ranges;
  }

  get others(): IdRange[] {
    return this.met.ranges;
  }

  get step(): number {
    return this.members.rangeAt(0).from;
  }

  get edit(): Clash["edit"] {
    const { author, to } = this.members.rangeAt(0);
    return { author, step: to - 1 };
  }
}
