import { Author } from "../edit/author";
import { type Ints, newInts } from "../ints";
import { AuthorLog, type AuthorLogImage } from "./author-log";
import { Spans } from "./spans";

export interface AuthorLogsImage {
  readonly spans: Ints;
  readonly logs: readonly AuthorLogImage[];
}

/** The logs of one story's authors, by author and by index, and the spans that they share. */
export class AuthorLogs {
  readonly all: AuthorLog[] = [];
  readonly spans: Spans;
  readonly #byAuthor = new Map<Author, AuthorLog>();

  constructor(image?: AuthorLogsImage) {
    this.spans = new Spans(image?.spans ?? newInts());
    for (const log of image?.logs ?? []) this.#add(Author.of(log.user, log.nonce), log);
  }

  image(): AuthorLogsImage {
    return { spans: this.spans.rows, logs: this.all.map((log) => log.image()) };
  }

  at(index: number): AuthorLog {
    return this.all[index] as AuthorLog;
  }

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
    return this.find(author) ?? this.#add(author);
  }

  #add(author: Author, image?: AuthorLogImage): AuthorLog {
    const log = new AuthorLog(author, this.all.length, this.spans, image);
    this.all.push(log);
    this.#byAuthor.set(author, log);
    return log;
  }
}
