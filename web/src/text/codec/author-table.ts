import type { Author } from "../edit/author";
import { MalformedError } from "../edit/preconditions";

/**
 * Small numbers for the authors on one stream of batches, in the order of their first mention.
 * The writer and each reader keep a table, and they stay equal while every batch is read in order.
 */
export class AuthorTable {
  readonly #authors: Author[] = [];
  readonly #numbers = new Map<Author, number>();

  /** `authors` are for a reader who joins a stream late. */
  constructor(authors: readonly Author[] = []) {
    for (const author of authors) this.add(author);
  }

  /** By number. It grows with the table. */
  get authors(): readonly Author[] {
    return this.#authors;
  }

  get size(): number {
    return this.#authors.length;
  }

  /** The author's number, or `size` for a newcomer. */
  numberOf(author: Author): number {
    return this.#numbers.get(author) ?? this.size;
  }

  get(number: number): Author {
    return this.#authors[number] as Author;
  }

  add(author: Author): void {
    if (this.#numbers.has(author)) throw new MalformedError("an author is listed twice");
    this.#numbers.set(author, this.size);
    this.#authors.push(author);
  }

  truncate(size: number): void {
    for (const author of this.#authors.splice(size)) this.#numbers.delete(author);
  }
}
