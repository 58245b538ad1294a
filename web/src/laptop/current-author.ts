import type { Author } from "../text";

/**
 * The author under which one tab edits one story. It is drawn at random, and never read from
 * storage (R8).
 *
 * A machine that was cloned with its memory has the same author as the original. So an author is
 * replaced as soon as the story has steps of it that were not made here.
 */
export class CurrentAuthor {
  /** The one that was last drawn. */
  last: Author;
  readonly #draw: () => Author;
  readonly #stepsOf: (author: Author) => number;
  #stepsMade = 0;

  /** @param stepsOf how many steps of an author have come to the tab */
  constructor(draw: () => Author, stepsOf: (author: Author) => number) {
    this.#draw = draw;
    this.#stepsOf = stepsOf;
    this.last = draw();
  }

  /** The author of the next edit. */
  get next(): Author {
    while (this.#stepsOf(this.last) !== this.#stepsMade) this.giveUp();
    return this.last;
  }

  onMade(): void {
    this.#stepsMade = this.#stepsOf(this.last);
  }

  giveUp(): void {
    this.last = this.#draw();
    this.#stepsMade = 0;
  }
}
