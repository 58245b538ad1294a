/** Returns a function that has `work` run soon, once, however often it is called meanwhile. */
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
