import {
  type Author,
  type ByteReader,
  type ByteWriter,
  compareAuthors,
  MalformedError,
} from "../../text";

/**
 * A cluster's word that it saved the first `count` steps of `author`, with the content that it
 * delivered (R8). Only nodes can make or check the `tag`.
 */
export interface Receipt {
  readonly issuer: string;
  readonly author: Author;
  readonly count: number;
  readonly tag: string;
}

/**
 * The receipts that came with a batch. Its `tags` are in the order of its authors.
 *
 * @param ends how far the batch takes each author
 */
export function receiptsOf(
  issuer: string,
  ends: readonly { author: Author; end: number }[],
  tags: readonly string[],
): Receipt[] {
  if (tags.length === 0) return [];
  if (tags.length !== ends.length) throw new MalformedError("not one tag for each author");
  return ends
    .toSorted((a, b) => compareAuthors(a.author, b.author))
    .map(({ author, end }, index) => ({ issuer, author, count: end, tag: tags[index] as string }));
}

export function writeReceipts(out: ByteWriter, receipts: readonly Receipt[]): ByteWriter {
  out.writeVarint(receipts.length);
  for (const { issuer, author, count, tag } of receipts)
    out.writeLong(issuer).writeAuthor(author).writeVarint(count).writeLong(tag);
  return out;
}

export function readReceipts(input: ByteReader): Receipt[] {
  return input.readList(() => ({
    issuer: input.readLong(),
    author: input.readAuthor(),
    count: input.readInt(),
    tag: input.readLong(),
  }));
}
