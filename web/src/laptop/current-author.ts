import type { Author } from "../text";

/** An author, and how many of its steps this tab has made. */
export interface AuthorInUse {
  readonly author: Author;
  readonly stepsMade: number;
}

/** The same, when the tab closed the story. Storage need not remember how many were saved. */
export interface EarlierAuthor extends AuthorInUse {
  readonly stepsSaved: number;
}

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
  #stepsMade: number;

  /**
   * @param stepsOf how many steps of an author have come to the tab
   * @param earlier what the tab had in use when it closed the story. It too is replaced unless the
   *   story has exactly its steps, since storage may have lost some.
   */
  constructor(draw: () => Author, stepsOf: (author: Author) => number, earlier?: AuthorInUse) {
    this.#draw = draw;
    this.#stepsOf = stepsOf;
    this.last = earlier?.author ?? draw();
    this.#stepsMade = earlier?.stepsMade ?? 0;
  }

  get inUse(): AuthorInUse | undefined {
    return this.#stepsMade > 0 ? { author: this.last, stepsMade: this.#stepsMade } : undefined;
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
