import { unitsOf } from "./unicode";

const HOLE = -1;
const UTF16 = new TextDecoder("utf-16le", { ignoreBOM: true });
/** Up to this many characters are quicker to join than to hand to the decoder. */
const SHORT_LENGTH = 32;

/**
 * The characters that one author inserted, indexed by step. Steps that inserted nothing leave a
 * hole, which buys look-up with no search.
 */
export class Characters {
  #codePoints = new Int32Array(4);

  /** Stores `text` at the steps from `from` up to `to`. */
  put(from: number, to: number, text: string): void {
    const codePoints = this.#withRoom(to);
    for (let step = from, at = 0; step < to; step++) {
      const codePoint = text.codePointAt(at) as number;
      codePoints[step] = codePoint;
      at += unitsOf(codePoint);
    }
  }

  putHoles(from: number, to: number): void {
    this.#withRoom(to).fill(HOLE, from, to);
  }

  hasHole(from: number, to: number): boolean {
    for (let step = from; step < to; step++) {
      if (this.#codePoints[step] === HOLE) return true;
    }
    return false;
  }

  /** How many UTF-16 units the character at `step` takes. */
  unitsAt(step: number): number {
    return unitsOf(this.#codePoints[step] as number);
  }

  text(from: number, to: number): string {
    if (to - from > SHORT_LENGTH) {
      const units = new Uint16Array(2 * (to - from));
      return textOf(units.subarray(0, this.copy(from, to, units, 0)));
    }
    let text = "";
    for (let step = from; step < to; step++) {
      text += String.fromCodePoint(this.#codePoints[step] as number);
    }
    return text;
  }

  /** Writes UTF-16 into `units` from `offset` on, and returns the offset after it. */
  copy(from: number, to: number, units: Uint16Array, offset: number): number {
    let at = offset;
    for (let step = from; step < to; step++) {
      const codePoint = this.#codePoints[step] as number;
      if (codePoint > 0xffff) {
        units[at++] = 0xd7c0 + (codePoint >> 10);
        units[at++] = 0xdc00 + (codePoint & 0x3ff);
      } else {
        units[at++] = codePoint;
      }
    }
    return at;
  }

  #withRoom(steps: number): Int32Array {
    if (steps > this.#codePoints.length) {
      const larger = new Int32Array(steps + (steps >> 1));
      larger.set(this.#codePoints);
      this.#codePoints = larger;
    }
    return this.#codePoints;
  }
}

export function textOf(units: Uint16Array): string {
  return UTF16.decode(units);
}
