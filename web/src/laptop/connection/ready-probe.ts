import type { Connection, Network } from "./network";

/**
 * Chromium delays a new WebSocket after failed ones: by 1 ms after four, doubling up to 5 s after
 * sixteen.
 */
const FREE_DIALS = 4;
/** A probe can be queued behind earlier ones that were lost, so after this long we dial anyway. */
const PROBE_TIMEOUT_MILLIS = 333;

/**
 * Avoids the delay that a browser imposes after failed WebSockets. Once four dials in a row have
 * had no answer, each further dial first fetches the node's `/ready`, since a failed `fetch` has no
 * such penalty.
 */
export function probingFirst(network: Network): Network {
  let unanswered = 0;
  return (url, receiver) => {
    const dial = () =>
      network(url, {
        onPickedUp: () => receiver.onPickedUp?.(),
        onPartOfMessage: () => receiver.onPartOfMessage?.(),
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
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MILLIS);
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
