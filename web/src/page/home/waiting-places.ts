/**
 * A browser has six connections to a host, for all of its windows together. So only two requests may
 * wait for news at once, and the rest are left for what cannot wait, such as a kill.
 */
const PLACES = ["quillhouse.waiting.1", "quillhouse.waiting.2"];

/** Runs `wait` if a place is free, and otherwise resolves with nothing. Plain HTTP has no locks, and so no places. */
export async function inWaitingPlace<T>(wait: () => Promise<T>): Promise<T | undefined> {
  for (const place of isSecureContext ? PLACES : []) {
    const result = await navigator.locks.request(place, { ifAvailable: true }, (lock) =>
      lock ? wait() : undefined,
    );
    if (result !== undefined) return result;
  }
  return undefined;
}
