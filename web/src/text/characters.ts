const UTF16 = new TextDecoder("utf-16le", { ignoreBOM: true });
/** Up to this many characters are quicker to join than to hand to the decoder. */
const SHORT_LENGTH = 32;

/**
 * The characters that one author inserted, indexed by step. Steps that inserted nothing leave a
 * hole, which buys look-up with no search.
 *
 * Opening a story asks about characters all over it, and is bound by waits for memory. So whether a
 * step is a hole is one bit, and how wide a character is costs nothing until one is wide.
 */
export class Characters {
  /** The first UTF-16 unit of each character. */
  #firsts = new Uint16Array(32);
  /** The second, or 0 if it has none. Absent while none has. */
  #seconds: Uint16Array | undefined;
  #holeBits = new Int32Array(1);

  /** Stores `text` at the steps from `from` up to `to`. */
  put(from: number, to: number, text: string): void {
    this.#makeRoom(to);
    const firsts = this.#firsts;
    for (let step = from, at = 0; step < to; step++) {
      const unit = text.charCodeAt(at++);
      firsts[step] = unit;
      if ((unit & 0xfc00) === 0xd800) {
        this.#seconds ??= new Uint16Array(firsts.length);
        this.#seconds[step] = text.charCodeAt(at++);
      }
    }
  }

  putHoles(from: number, to: number): void {
    this.#makeRoom(to);
    const bits = this.#holeBits;
    for (let step = from; step < to; step++) {
      bits[step >> 5] = (bits[step >> 5] as number) | (1 << (step & 31));
    }
  }

  hasHole(from: number, to: number): boolean {
    for (let step = from; step < to; step++) {
      if ((this.#holeBits[step >> 5] as number) & (1 << (step & 31))) return true;
    }
    return false;
  }

  /** How many UTF-16 units the character at `step` takes. */
  unitsAt(step: number): number {
    return this.#seconds?.[step] ? 2 : 1;
  }

  text(from: number, to: number): string {
    if (to - from > SHORT_LENGTH) {
      const units = new Uint16Array(2 * (to - from));
      return textOf(units.subarray(0, this.copy(from, to, units, 0)));
    }
    let text = "";
    for (let step = from; step < to; step++) {
      text += String.fromCharCode(this.#firsts[step] as number);
      const second = this.#seconds?.[step];
      if (second) text += String.fromCharCode(second);
    }
    return text;
  }

  /** Writes UTF-16 into `units` from `offset` on, and returns the offset after it. */
  copy(from: number, to: number, units: Uint16Array, offset: number): number {
    const firsts = this.#firsts;
    const seconds = this.#seconds;
    let at = offset;
    for (let step = from; step < to; step++) {
      units[at++] = firsts[step] as number;
      if (seconds?.[step]) units[at++] = seconds[step] as number;
    }
    return at;
  }

  #makeRoom(steps: number): void {
    if (steps <= this.#firsts.length) return;
    const words = (steps >> 4) + 1;
    this.#firsts = holding(this.#firsts, new Uint16Array(32 * words));
    this.#seconds &&= holding(this.#seconds, new Uint16Array(32 * words));
    this.#holeBits = holding(this.#holeBits, new Int32Array(words));
  }
}

export function textOf(units: Uint16Array): string {
  return UTF16.decode(units);
}

function holding<T extends Uint16Array | Int32Array>(old: T, larger: T): T {
  larger.set(old);
  return larger;
}
