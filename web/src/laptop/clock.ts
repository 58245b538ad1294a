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
    if (delayMillis <= 0) return inNextTurn(task);
    // In a hidden tab, Chromium runs a chain of timers once a minute, and any other timer once a second.
    // A message ends the chain.
    let cancel = () => clearTimeout(timer);
    const timer = setTimeout(() => {
      if (globalThis.document?.hidden) cancel = inNextTurn(task);
      else task();
    }, Math.ceil(delayMillis));
    return () => cancel();
  },
};

/** The tasks for which a message is on its way, in order. One that was cancelled is undefined. */
const posted: { task: (() => void) | undefined }[] = [];
let channel: MessageChannel | undefined;

/**
 * A background tab's timers run once a minute, but its messages are not held back. A channel is
 * slow to make, so tasks that follow each other share one. An open one keeps Node from exiting.
 */
function inNextTurn(task: () => void): () => void {
  if (!channel) {
    channel = new MessageChannel();
    channel.port1.onmessage = runPosted;
  }
  const entry: (typeof posted)[number] = { task };
  posted.push(entry);
  channel.port2.postMessage(undefined);
  return () => {
    entry.task = undefined;
  };
}

function runPosted(): void {
  try {
    posted.shift()?.task?.();
  } finally {
    if (posted.length === 0) {
      channel?.port1.close();
      channel = undefined;
    }
  }
}
