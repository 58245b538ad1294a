import { type Author, compareAuthors } from "../edit/author";
import { MAX_SAW } from "../edit/edit";
import { NO_BURST } from "./author-log";
import type { History } from "./history";

/**
 * Finds the authors whom one typist's delete must name, so that its stamps say exactly which other
 * forms of the deleted characters the typist had (R8). A mending takes "not named" for "not had".
 *
 * All the forms of a character are by one user, who has then written a recovery's notes. So it is
 * enough to name the latest step of each of that user's authors, or steps that build on those. It costs
 * O(authors) for each delete of such a user's words, and nothing otherwise.
 */
export class UnnamedForms {
  readonly typist: Author;
  /** For each other author, how many steps the typist has named. */
  readonly #named = new Map<Author, number>();
  /** By user, those that the present delete has yet to name. */
  readonly #waiting = new Map<string, Author[]>();

  constructor(typist: Author) {
    this.typist = typist;
  }

  beginDelete(): void {
    this.#waiting.clear();
  }

  /**
   * Whom the next stamp must name, for a range of `user`'s characters. If there are more than it can
   * hold, it is filled with them, which tells a mending not to go by it.
   */
  take(user: string, history: History): Author[] {
    const writers = history.writersOfNotes(user);
    if (!writers) return [];
    const waiting =
      this.#waiting.get(user) ?? this.#fewest(this.#find(user, writers, history), history);
    this.#waiting.set(user, waiting);
    const taken = waiting.splice(0, MAX_SAW);
    for (const author of taken) this.#named.set(author, history.count(author));
    return taken;
  }

  /** Many authors would leave the stamp no room for colleagues' latest edits, which a review needs. */
  #fewest(authors: Author[], history: History): Author[] {
    if (authors.length <= MAX_SAW / 2) return authors;
    const leaders = history.causalIndex.leadingTo(authors).filter((each) => each !== this.typist);
    if (leaders.length >= Math.min(authors.length, MAX_SAW)) return authors;
    for (const author of authors) this.#named.set(author, history.count(author));
    return leaders;
  }

  /** Writers first, since a mending that is left out would seem to have crossed with the delete. */
  #find(user: string, writers: ReadonlySet<Author>, history: History): Author[] {
    return history
      .authorsOf(user)
      .filter((author) => {
        const { lastBurst, count } = history.logs.of(author);
        const isNew = count > (this.#named.get(author) ?? 0);
        return author !== this.typist && lastBurst !== NO_BURST && isNew;
      })
      .sort((a, b) => Number(writers.has(b)) - Number(writers.has(a)) || compareAuthors(a, b));
  }
}
