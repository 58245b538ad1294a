/** The laptop's source of time and timers, which tests replace. */
export interface Clock {
  /** Never goes back. Only differences mean anything. */
  nowMillis(): number;
  epochMillis(): number;
  /** Runs `task` in a later turn of the event loop, and returns what cancels it. */
  schedule(delayMillis: number, task: () => void): () => void;
}

export const systemClock: Clock = {
  nowMillis: () => performance.now(),
  epochMillis: () => Date.now(),
  schedule(delayMillis, task) {
    if (delayMillis > 0) {
      const timer = setTimeout(task, Math.ceil(delayMillis));
      return () => clearTimeout(timer);
    }
    // A background tab's timers run once a minute, but its messages are not held back.
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      task();
    };
    port2.postMessage(undefined);
    return () => port1.close();
  },
};
