import type { Connection, Network } from "./network";

/** Chromium's delay doubles with each failure: 1 ms after four, and up to 5 s after sixteen. */
const FREE_DIALS = 4;
/** A knock can be stuck behind earlier ones that were lost, so silence is no reason not to dial. */
const KNOCK_MILLIS = 333;

/**
 * Spares a page the browser's penalty for WebSockets that fail. Once a few dials in a row have had
 * no answer, each begins with a `fetch` of the node's `/ready`, which is free to fail.
 */
export function probingFirst(network: Network): Network {
  let unanswered = 0;
  return (url, receiver) => {
    const dial = () =>
      network(url, {
        onPickedUp: () => receiver.onPickedUp?.(),
        onMessage(message) {
          unanswered = 0;
          receiver.onMessage(message);
        },
        onClosed: () => receiver.onClosed(),
      });
    if (unanswered++ < FREE_DIALS) return dial();

    const early: Uint8Array<ArrayBuffer>[] = [];
    let connection: Connection | undefined;
    let closed = false;
    void isWorthDialling(url).then((isWorth) => {
      if (closed) return;
      if (!isWorth) return receiver.onClosed();
      connection = dial();
      for (const message of early.splice(0)) connection.send(message);
    });
    return {
      send: (message) => (connection ? connection.send(message) : early.push(message)),
      close() {
        closed = true;
        connection?.close();
      },
    };
  };
}

async function isWorthDialling(url: string): Promise<boolean> {
  const signal = AbortSignal.timeout(KNOCK_MILLIS);
  try {
    const answer = await fetch(new URL("/ready", url), {
      mode: "no-cors",
      cache: "no-store",
      signal,
    });
    // Another origin's status reads as 0. The page's own may be a load balancer with no node behind it.
    return answer.status < 500;
  } catch {
    return signal.aborted;
  }
}
