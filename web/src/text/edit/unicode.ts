/** The places where UTF-16 strings differ from sequences of code points. */

const SURROGATE = /[\ud800-\udfff]/;
const UTF8 = new TextEncoder();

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
