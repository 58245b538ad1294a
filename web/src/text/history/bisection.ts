/** The first number from `from` up to `to` that passes, or else `to`. All that pass must come last. */
export function firstPassing(from: number, to: number, test: (number: number) => boolean): number {
  let [low, high] = [from, to];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (test(middle)) high = middle;
    else low = middle + 1;
  }
  return low;
}

/** The same, for the indexes of a list. */
export function firstWhere<T>(list: readonly T[], test: (item: T) => boolean): number {
  return firstPassing(0, list.length, (index) => test(list[index] as T));
}
