/**
 * Raw deflate streams (RFC 1951) that no compressor would write: empty blocks, codes of fifteen
 * bits, lone and unused codes, and repeats that overlap themselves.
 */

/** Returns a whole number below `bound`. */
export type Draw = (bound: number) => number;

type Token = { symbol: number; extra?: [number, number, number] };

const END_OF_BLOCK = 256;
const CODE_LENGTH_ORDER = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
const LENGTH_BITS = Array.from({ length: 28 }, (_, code) => Math.max(0, (code >> 2) - 1));
const DISTANCE_BITS = Array.from({ length: 30 }, (_, code) => Math.max(0, (code >> 1) - 1));
const FIXED_LENGTHS = Array<number>(288).fill(8).fill(9, 144, 256).fill(7, 256, 280);

class BitWriter {
  readonly bytes: number[] = [];
  #used = 8;

  write(value: number, bits: number): void {
    for (let bit = 0; bit < bits; bit++) {
      const last = this.#used === 8 ? 0 : (this.bytes.pop() as number);
      this.#used %= 8;
      this.bytes.push(last | (((value >> bit) & 1) << this.#used++));
    }
  }

  padWith(value: number): void {
    this.write(value, 8 - this.#used);
  }

  /** Returns what writes a symbol in the canonical Huffman code with these lengths. */
  coder(lengths: number[]): (symbol: number) => void {
    const codes: number[] = [];
    for (let bits = 1, next = 0; bits <= 15; bits++, next *= 2)
      for (const [symbol, length] of lengths.entries()) if (length === bits) codes[symbol] = next++;
    return (symbol) => {
      for (let bit = (lengths[symbol] as number) - 1; bit >= 0; bit--)
        this.write((codes[symbol] as number) >> bit, 1);
    };
  }
}

export function drawsFrom(seed: number): Draw {
  let state = seed;
  return (bound) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * bound);
  };
}

export function deflateOddly(plain: Uint8Array, draw: Draw): Uint8Array {
  const out = new BitWriter();
  for (let from = 0, isLast = false; !isLast; ) {
    const to = [from, plain.length, from + draw(plain.length - from + 1)][draw(3)] as number;
    isLast = to === plain.length && draw(2) === 0;
    const type = Math.min(draw(5), 2);
    out.write(Number(isLast) + 2 * type, 3);
    if (type === 0) {
      out.padWith(draw(256));
      out.write(to - from, 16);
      out.write(~(to - from), 16);
      for (const byte of plain.subarray(from, to)) out.write(byte, 8);
    } else {
      writeCoded(out, tokensOf(plain, from, to, draw), type === 1, draw);
    }
    from = to;
  }
  out.padWith(draw(256));
  return new Uint8Array(out.bytes);
}

function tokensOf(plain: Uint8Array, from: number, to: number, draw: Draw): Token[] {
  const tokens: Token[] = [];
  for (let at = from; at < to; ) {
    const distance = 1 + draw(Math.min(at, 1 << draw(16)));
    let length = 0;
    while (
      at + length < Math.min(to, at + 258) &&
      plain[at + length] === plain[at + length - distance]
    )
      length++;
    if (length < 3) {
      tokens.push({ symbol: plain[at++] as number });
      continue;
    }
    // The longest repeat has two spellings.
    const [code, rest] = length === 258 && draw(2) ? [28, 0] : split(length - 3, LENGTH_BITS);
    tokens.push({ symbol: 257 + code, extra: [rest, ...split(distance - 1, DISTANCE_BITS)] });
    at += length;
  }
  return [...tokens, { symbol: END_OF_BLOCK }];
}

/** The code whose range has `value`, and the offset in that range. */
function split(value: number, extraBits: number[], code = 0): [number, number] {
  const range = 1 << (extraBits[code] as number);
  return value < range ? [code, value] : split(value - range, extraBits, code + 1);
}

function writeCoded(out: BitWriter, tokens: Token[], isFixed: boolean, draw: Draw): void {
  const symbols = tokens.map(({ symbol }) => symbol);
  const distances = tokens.flatMap(({ extra }) => (extra ? [extra[1]] : []));
  const symbolLengths = isFixed ? FIXED_LENGTHS : oddLengths(symbols, 286, 15, draw);
  const distanceLengths = isFixed ? Array(30).fill(5) : oddLengths(distances, 30, 15, draw);
  if (!isFixed) {
    out.write(symbolLengths.length - 257, 5);
    out.write(distanceLengths.length - 1, 5);
    writeLengths(out, [...symbolLengths, ...distanceLengths], draw);
  }
  const [writeSymbol, writeDistance] = [out.coder(symbolLengths), out.coder(distanceLengths)];
  for (const { symbol, extra } of tokens) {
    writeSymbol(symbol);
    if (!extra) continue;
    out.write(extra[0], LENGTH_BITS[symbol - 257] ?? 0);
    writeDistance(extra[1]);
    out.write(extra[2], DISTANCE_BITS[extra[1]] as number);
  }
}

/** A run may go on from the symbols' lengths into the distances'. */
function writeLengths(out: BitWriter, lengths: number[], draw: Draw): void {
  const runs: [symbol: number, extra: number, bits: number][] = [];
  for (let at = 0, count = 1; at < lengths.length; at += count, count = 1) {
    const repeats = lengths[at] === lengths[at - 1] && draw(2) === 0;
    const most = repeats ? 6 : lengths[at] === 0 ? 138 : 1;
    while (count < most && lengths[at + count] === lengths[at]) count++;
    if (count < 3) count = 1;
    if (count === 1) runs.push([lengths[at] as number, 0, 0]);
    else if (repeats) runs.push([16, count - 3, 2]);
    else runs.push(count < 11 ? [17, count - 3, 3] : [18, count - 11, 7]);
  }
  // This code alone may not have a lone symbol.
  const runLengths = oddLengths([17, 18, ...runs.map(([symbol]) => symbol)], 19, 7, draw);
  out.write(CODE_LENGTH_ORDER.length - 4, 4);
  for (const symbol of CODE_LENGTH_ORDER) out.write(runLengths[symbol] as number, 3);
  const writeRun = out.coder(runLengths);
  for (const [symbol, extra, bits] of runs) {
    writeRun(symbol);
    out.write(extra, bits);
  }
}

/** The lengths of a complete code, or of one with a lone symbol or none. */
function oddLengths(used: number[], alphabet: number, mostBits: number, draw: Draw): number[] {
  const unused = Array.from({ length: draw(2) * draw(2 * alphabet) }, () => draw(alphabet));
  const symbols = new Set([...used, ...unused]);
  const isLopsided = draw(2) === 0;
  const [open, deepest] = [[1, 1], [] as number[]];
  while (open.length + deepest.length < symbols.size) {
    const bits = (open.splice(isLopsided ? -1 : draw(open.length), 1)[0] as number) + 1;
    (bits < mostBits ? open : deepest).push(bits, bits);
  }
  const leaves = [...open, ...deepest];
  const lengths = Array<number>(Math.max(0, ...symbols) + 1).fill(0);
  for (const symbol of symbols)
    lengths[symbol] = leaves.splice(draw(leaves.length), 1)[0] as number;
  return lengths;
}
