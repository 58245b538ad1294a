const CHUNK_BITS = 10;
const CHUNK_INTS = 1 << CHUNK_BITS;

/**
 * A list of 32-bit integers that grows in chunks. An array that grows to the same length is copied
 * many times on the way, and most of a long story's opening goes on touching new memory.
 */
export class IntList {
  length = 0;
  readonly #chunks: Int32Array[] = [];

  push(value: number): void {
    if (this.length % CHUNK_INTS === 0) this.#chunks.push(new Int32Array(CHUNK_INTS));
    this.set(this.length++, value);
  }

  get(index: number): number {
    return (this.#chunks[index >> CHUNK_BITS] as Int32Array)[index % CHUNK_INTS] as number;
  }

  set(index: number, value: number): void {
    (this.#chunks[index >> CHUNK_BITS] as Int32Array)[index % CHUNK_INTS] = value;
  }
}
