/**
 * A growing list of 32-bit integers. A history and its order are tables in such lists, and not objects,
 * so they make no work for the garbage collector and pass between threads as they are.
 */
export interface Ints {
  array: Int32Array;
  length: number;
}

export function newInts(capacity = 16): Ints {
  return { array: new Int32Array(capacity), length: 0 };
}

export function intAt(list: Ints, index: number): number {
  return list.array[index] as number;
}

/** Adds so many zeros, and returns the index of the first. It may replace `array`. */
export function extend(list: Ints, count: number): number {
  const first = list.length;
  list.length += count;
  if (list.length > list.array.length) reserve(list, list.length);
  return first;
}

export function pushPair(list: Ints, first: number, second: number): void {
  const at = extend(list, 2);
  list.array[at] = first;
  list.array[at + 1] = second;
}

/** Makes room for so many more. Room that is never written takes no memory. */
export function reserve(list: Ints, more: number): void {
  if (list.length + more <= list.array.length) return;
  const larger = new Int32Array(list.length + more);
  larger.set(list.array);
  list.array = larger;
}
