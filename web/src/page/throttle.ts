/**
 * Returns a function that runs `work` after the delay. Calls during the delay are merged into one.
 */
export function throttle(delayMillis: number, work: () => void): () => void {
  let due = false;
  return () => {
    if (due) return;
    due = true;
    setTimeout(() => {
      due = false;
      work();
    }, delayMillis);
  };
}
