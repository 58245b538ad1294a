import { Author, ByteReader, ByteWriter, type Caret, MalformedError } from "../text";

const FORMAT = 1;

/** One window's selection, as the Here request carries it. `docs/integrate/protocol.md` gives the bytes. */
export interface EditorPresence {
  /** The window's author. Its edits move the caret, with no new Here. */
  readonly author: Author;
  /** How many steps the author had taken. Later ones overrule the selection. */
  readonly count: number;
  readonly anchor: Caret;
  readonly head: Caret;
}

export function encodePresence({ author, count, anchor, head }: EditorPresence): Uint8Array {
  const out = new ByteWriter().writeByte(FORMAT).writeLong(author.nonce).writeVarint(count);
  for (const { left } of [anchor, head]) {
    out.writeByte(left ? 1 : 0);
    if (left) out.writeAuthor(left.author).writeVarint(left.number);
  }
  return out.toBytes();
}

/** Undefined for bytes in any other format: nodes relay a client's presence without reading it. */
export function decodePresence(user: string, bytes: Uint8Array): EditorPresence | undefined {
  const input = new ByteReader(bytes);
  const readCaret = () => ({
    left: input.readBoolean() ? { author: input.readAuthor(), number: input.readInt() } : undefined,
  });
  try {
    if (input.readByte() !== FORMAT) return undefined;
    const author = Author.of(user, input.readLong());
    return { author, count: input.readInt(), anchor: readCaret(), head: readCaret() };
  } catch (failure) {
    if (failure instanceof MalformedError) return undefined;
    throw failure;
  }
}
