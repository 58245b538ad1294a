import type { SearchQuery } from "@codemirror/search";
import type { EditorState } from "@codemirror/state";
import { figure } from "../format";

/** Searching this many characters takes a few milliseconds. Keys are handled between slices. */
const SLICE_LENGTH = 30_000;
const RECOUNT_DELAY_MILLIS = 200;

/** Counts a query's matches a slice at a time, and counts again when the text has changed. */
export class MatchCount {
  readonly #show: (words: string) => void;
  #wanted: { state: EditorState; query: SearchQuery } | undefined;
  #counted: { state: EditorState; query: SearchQuery; starts: number[] } | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(show: (words: string) => void) {
    this.#show = show;
  }

  /**
   * Asks for a count. A running count of the same query finishes first, or none would ever finish
   * while others type.
   */
  follow(state: EditorState, query: SearchQuery): void {
    if (query !== this.#wanted?.query) this.stop();
    this.#wanted = { state, query };
    if (this.#timer === undefined) this.#begin();
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #begin(): void {
    this.#timer = undefined;
    if (!this.#wanted) return;
    const { state, query } = this.#wanted;
    const counted = this.#counted;
    if (!query.valid) this.#show("");
    else if (counted?.query === query && counted.state.doc === state.doc)
      this.#tell(state, counted.starts);
    else this.#countFrom(0, state, query, []);
  }

  #countFrom(from: number, state: EditorState, query: SearchQuery, starts: number[]): void {
    const { length } = state.doc;
    let end = from + SLICE_LENGTH;
    // A match may begin in this slice and end in the next. Accents can make it longer than the query.
    const cursor = query.getCursor(state, from, Math.min(length, end + 4 * query.search.length));
    for (
      let match = cursor.next();
      !match.done && match.value.from < from + SLICE_LENGTH;
      match = cursor.next()
    ) {
      starts.push(match.value.from);
      end = Math.max(end, match.value.to);
    }
    if (end < length) {
      this.#timer = setTimeout(() => this.#countFrom(end, state, query, starts));
      return;
    }
    this.#counted = { state, query, starts };
    this.#tell(state, starts);
    this.#timer = setTimeout(() => this.#begin(), RECOUNT_DELAY_MILLIS);
  }

  #tell({ selection }: EditorState, starts: number[]): void {
    const place = selection.main.empty ? -1 : starts.indexOf(selection.main.from);
    const all = starts.length === 1 ? "1 match" : `${figure(starts.length)} matches`;
    if (starts.length === 0) this.#show("No matches");
    else this.#show(place < 0 ? all : `${figure(place + 1)} of ${all}`);
  }
}
