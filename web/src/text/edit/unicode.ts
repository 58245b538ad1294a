/** The places where UTF-16 strings differ from sequences of code points. */

const SURROGATE = /[\ud800-\udfff]/;
const UTF8 = new TextEncoder();
const DECODER = new TextDecoder();

/** Up to this many bytes of ASCII are quicker to copy than to hand to the decoder. */
const SHORT_BYTES = 32;
const UNITS_BY_LENGTH = Array.from({ length: SHORT_BYTES + 1 }, (_, n) => Array<number>(n).fill(0));

/** The `length` bytes from `from` on, which must be ASCII. */
export function asciiText(bytes: Uint8Array, from: number, length: number): string {
  const units = UNITS_BY_LENGTH[length];
  if (!units) return DECODER.decode(bytes.subarray(from, from + length));
  for (let i = 0; i < length; i++) units[i] = bytes[from + i] as number;
  return String.fromCharCode.apply(undefined, units);
}

/** @throws RangeError if `text` has a lone surrogate */
export function codePointCount(text: string): number {
  if (!SURROGATE.test(text)) return text.length;
  if (!text.isWellFormed()) throw new RangeError("the text has a lone surrogate");
  let count = 0;
  for (const _ of text) count++;
  return count;
}

/** The offset that lies `count` code points after `offset`. */
export function offsetBy(text: string, offset: number, count: number): number {
  let at = offset;
  for (let i = 0; i < count; i++) at += unitsOf(text.codePointAt(at) as number);
  return at;
}

function unitsOf(codePoint: number): number {
  return codePoint > 0xffff ? 2 : 1;
}

export function utf8(text: string): Uint8Array {
  return UTF8.encode(text);
}

export function fitsUtf8(text: string, maxBytes: number): boolean {
  return text.isWellFormed() && (3 * text.length <= maxBytes || utf8(text).length <= maxBytes);
}

/** Orders well-formed strings by code point. `<` puts U+FFFF after U+10000. */
export function compareCodePoints(a: string, b: string): number {
  const shared = Math.min(a.length, b.length);
  for (let i = 0; i < shared; i++) {
    if (a[i] !== b[i]) return (a.codePointAt(i) as number) - (b.codePointAt(i) as number);
  }
  return a.length - b.length;
}
