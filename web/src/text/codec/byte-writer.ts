import type { Author } from "../edit/author";
import { utf8 } from "../edit/unicode";

/** Each page of a download has a receipt for each of its authors, and a `TextEncoder` is slow to call. */
const encodedAuthors = new WeakMap<Author, Uint8Array>();

/** Writes the primitives of `docs/integrate/encoding.md` into a buffer that grows. */
export class ByteWriter {
  #bytes = new Uint8Array(64);
  #size = 0;

  get size(): number {
    return this.#size;
  }

  writeByte(value: number): this {
    this.#makeRoom(1);
    this.#bytes[this.#size++] = value;
    return this;
  }

  /** Divides rather than shifts, since a value may need more than 32 bits. */
  writeVarint(value: number): this {
    let rest = value;
    for (; rest >= 0x80; rest = Math.floor(rest / 0x80)) this.writeByte((rest % 0x80) | 0x80);
    return this.writeByte(rest);
  }

  writeSigned(value: number): this {
    return this.writeVarint(value < 0 ? -2 * value - 1 : 2 * value);
  }

  /** Takes sixteen hex digits. */
  writeLong(hex: string): this {
    for (let at = 0; at < 16; at += 2) this.writeByte(16 * digitAt(hex, at) + digitAt(hex, at + 1));
    return this;
  }

  writeRaw(bytes: Uint8Array): this {
    this.#makeRoom(bytes.length);
    this.#bytes.set(bytes, this.#size);
    this.#size += bytes.length;
    return this;
  }

  writeBytes(bytes: Uint8Array): this {
    return this.writeVarint(bytes.length).writeRaw(bytes);
  }

  writeString(text: string): this {
    return this.writeBytes(utf8(text));
  }

  writeAuthor(author: Author): this {
    let bytes = encodedAuthors.get(author);
    if (!bytes) {
      bytes = new ByteWriter().writeString(author.user).writeLong(author.nonce).toBytes();
      encodedAuthors.set(author, bytes);
    }
    return this.writeRaw(bytes);
  }

  toBytes(): Uint8Array<ArrayBuffer> {
    return this.#bytes.slice(0, this.#size);
  }

  #makeRoom(more: number): void {
    if (this.#size + more > this.#bytes.length) {
      const larger = new Uint8Array(2 * (this.#size + more));
      larger.set(this.#bytes);
      this.#bytes = larger;
    }
  }
}

/** In ASCII the figures begin at 0x30, and the letters at 0x41 and 0x61. */
function digitAt(hex: string, at: number): number {
  const code = hex.charCodeAt(at);
  return (code & 0xf) + (code > 0x40 ? 9 : 0);
}
