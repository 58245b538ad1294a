import type { Connection, Network } from "./network";

/**
 * Firefox keeps the half-open socket of a WebSocket that was closed while it was connecting. With six of
 * those to one address, from any tabs, it dials no more until one of them next repeats its SYN, which can take
 * half a minute. It keeps nothing of a `fetch`. So once a handshake has hung, the next waits until `probe` has ended.
 *
 * @param probe rejects if it fails or is aborted
 * @param slowTries how many handshakes may hang after an answered probe, since the line may only be slow
 */
export function sparingSockets(
  sockets: Network,
  probe: (url: string, signal: AbortSignal) => Promise<unknown>,
  slowTries: number,
): Network {
  const triesLeft = new Map<string, number>();
  const triesAt = (url: string) => triesLeft.get(url) ?? 1;

  return (url, receiver) => {
    const closing = new AbortController();
    let connection: Connection | undefined;
    let isConnecting = false;
    const dial = () => {
      if (closing.signal.aborted) return;
      isConnecting = true;
      connection = sockets(url, {
        ...receiver,
        onPickedUp() {
          isConnecting = false;
          triesLeft.clear();
          receiver.onPickedUp?.();
        },
        onClosed(reason) {
          isConnecting = false;
          receiver.onClosed(reason);
        },
      });
    };
    const onAnswer = () => {
      triesLeft.set(url, slowTries);
      dial();
    };
    if (triesAt(url) > 0) dial();
    else probe(url, closing.signal).then(onAnswer, dial);
    return {
      // Nothing is sent before the node has picked up.
      send: (message) => connection?.send(message),
      close() {
        if (isConnecting) triesLeft.set(url, triesAt(url) - 1);
        isConnecting = false;
        closing.abort();
        connection?.close();
      },
    };
  };
}
