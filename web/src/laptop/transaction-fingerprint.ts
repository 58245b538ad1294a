import { type Edit, encodeBatch, type History, slice, transactionEnd } from "../text";

/** Sixteen hex digits that differ between two transactions. It need not stand up to malice. */
export function fingerprintOf(first: Edit, history: History): string {
  const end = transactionEnd(first);
  const parts = history
    .lacking((author) => (author === first.author ? first.number : Infinity), Infinity)
    .filter((edit) => edit.number < end)
    .map((edit) => slice(edit, edit.number, Math.min(edit.end, end)));
  let [high, low] = [1, 1];
  for (const byte of encodeBatch(parts)) {
    high = Math.imul(high ^ byte, 0x01000193);
    low = Math.imul(low ^ byte, 0x85ebca6b) ^ (high >>> 15);
  }
  return [high, low].map((half) => (half >>> 0).toString(16).padStart(8, "0")).join("");
}
