import type { Author } from "../edit/author";
import { AuthorLog } from "./author-log";

/** The logs of one story's authors, by author and by index. */
export class AuthorLogs {
  readonly all: AuthorLog[] = [];
  readonly #byAuthor = new Map<Author, AuthorLog>();

  find(author: Author): AuthorLog | undefined {
    return this.#byAuthor.get(author);
  }

  /** The log of an author who must have one. */
  of(author: Author): AuthorLog {
    const log = this.find(author);
    if (!log) throw new RangeError(`${author.key} has no edits here`);
    return log;
  }

  findOrAdd(author: Author): AuthorLog {
    let log = this.find(author);
    if (!log) {
      log = new AuthorLog(author, this.all.length);
      this.all.push(log);
      this.#byAuthor.set(author, log);
    }
    return log;
  }
}
