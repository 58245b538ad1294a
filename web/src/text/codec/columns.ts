/**
 * Where each part of an edit is written or read. The packed form keeps like with like, which
 * deflates well; in the row form all of these are one and the same stream.
 */
export type Columns<T> = ReturnType<typeof columnsFrom<T>>;

/** Calls `next` once for each column. `Object.values` gives them in their order on the wire. */
export function columnsFrom<T>(next: () => T) {
  return {
    headers: next(),
    newAuthors: next(),
    authors: next(),
    numbers: next(),
    times: next(),
    sawAuthors: next(),
    sawSteps: next(),
    targetAuthors: next(),
    targetSteps: next(),
    sizes: next(),
    text: next(),
  };
}
