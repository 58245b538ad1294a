import { Author } from "../edit/author";
import { MalformedError } from "../edit/preconditions";
import { asciiText } from "../edit/unicode";

const MAX_INT = 2 ** 31 - 1;
const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

/** Without `ignoreBOM` a leading U+FEFF would be dropped, and the replicas would differ. */
const UTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/**
 * Reads what a `ByteWriter` wrote, trusting none of it. Bad bytes get a `MalformedError`, and no
 * length is believed beyond the bytes that remain.
 */
export class ByteReader {
  readonly #bytes: Uint8Array;
  #at = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  /** All of them, read or not. */
  get bytes(): Uint8Array {
    return this.#bytes;
  }

  get hasMore(): boolean {
    return this.#at < this.#bytes.length;
  }

  readByte(): number {
    return this.#bytes[this.#skip(1)] as number;
  }

  /** Exact below 2^53, and nothing larger is ever valid. */
  readVarint(): number {
    let value = 0;
    for (let shift = 0; shift < 63; shift += 7) {
      const next = this.readByte();
      value += shift < 21 ? (next & 0x7f) << shift : (next & 0x7f) * 2 ** shift;
      if (next < 0x80) return value;
    }
    throw new MalformedError("a varint is longer than nine bytes");
  }

  readSigned(): number {
    const folded = this.readVarint();
    return folded % 2 === 0 ? folded / 2 : -(folded + 1) / 2;
  }

  readInt(): number {
    const value = this.readVarint();
    if (value > MAX_INT) throw new MalformedError("a number is too large");
    return value | 0;
  }

  /** As sixteen hex digits. */
  readLong(): string {
    let hex = "";
    for (let i = 0; i < 8; i++) hex += HEX[this.readByte()];
    return hex;
  }

  readBoolean(): boolean {
    const value = this.readByte();
    if (value > 1) throw new MalformedError("a boolean is neither 0 nor 1");
    return value === 1;
  }

  /** A view of the next `length` bytes, and not a copy. */
  readRaw(length: number): Uint8Array {
    return this.#bytes.subarray(this.#skip(length), this.#at);
  }

  readBytes(): Uint8Array {
    return this.readRaw(this.readInt());
  }

  readString(): string {
    return this.readUtf8(this.readInt());
  }

  readUtf8(length: number): string {
    const ascii = this.skipAscii(length);
    if (ascii >= 0) return asciiText(this.#bytes, ascii, length);
    const from = this.#skip(length);
    try {
      return UTF8.decode(this.#bytes.subarray(from, this.#at));
    } catch {
      throw new MalformedError("a string is not UTF-8");
    }
  }

  /** Steps over `length` bytes and returns their offset, if they are ASCII. If not, returns -1. */
  skipAscii(length: number): number {
    const bytes = this.#bytes;
    const from = this.#skip(length);
    let bitsSeen = 0;
    for (let at = from; at < from + length; at++) bitsSeen |= bytes[at] as number;
    if (bitsSeen < 0x80) return from;
    this.#at = from;
    return -1;
  }

  readAuthor(): Author {
    const user = this.readString();
    const nonce = this.readLong();
    try {
      return Author.of(user, nonce);
    } catch (cause) {
      throw new MalformedError("a user's name is 1 to 128 bytes of UTF-8", { cause });
    }
  }

  /** A count, and then that many things, each of which takes at least a byte. */
  readList<T>(readOne: () => T): T[] {
    const count = this.readInt();
    if (count > this.#bytes.length - this.#at) {
      throw new MalformedError("a count is larger than the bytes that remain");
    }
    return Array.from({ length: count }, readOne);
  }

  expectEnd(): void {
    if (this.#at < this.#bytes.length) throw new MalformedError("there are bytes left over");
  }

  #skip(length: number): number {
    const from = this.#at;
    if (length > this.#bytes.length - from) throw new MalformedError("the bytes end too soon");
    this.#at = from + length;
    return from;
  }
}
