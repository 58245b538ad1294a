import { Protocol } from "../protocol/protocol";

/** Dials the node at an `http(s)` URL. The receiver is never called from inside a call to this. */
export type Network = (url: string, receiver: Receiver) => Connection;

export interface Connection {
  /** May be called before the connection is made. */
  send(message: Uint8Array<ArrayBuffer>): void;
  /** After this the receiver is not called again. */
  close(): void;
}

export interface Receiver {
  /** The node has accepted the connection. A page learns that only once its WebSocket is open. */
  onPickedUp?(): void;
  /** Bytes came that did not complete a message. On a slow line a large one can take seconds. */
  onPartOfMessage?(): void;
  onMessage(message: Uint8Array): void;
  /** The connection has ended, or could not be made. There is a `reason` if the user can do something about it. */
  onClosed(reason?: string): void;
}

/** A part begins with this, which is no reply's kind, and a flag that says whether more follow. */
const PART = 0;

/**
 * `Socket` is the browser's `WebSocket`, or one like it for Node. That tells nothing of a message
 * until all of it has come, so the node is asked to cut large replies into parts.
 */
export function webSockets(
  Socket: typeof WebSocket,
  path = () => Protocol.SOCKET_PATH as string,
): Network {
  return (url, receiver) => {
    const early: Uint8Array<ArrayBuffer>[] = [];
    let socket: WebSocket | undefined;
    let closed = false;
    const end = () => {
      if (!closed) receiver.onClosed();
      closed = true;
    };
    const parts: Uint8Array[] = [];
    const hear = (message: Uint8Array) => {
      if (message[0] !== PART) return receiver.onMessage(message);
      parts.push(message.subarray(2));
      if (message[1]) receiver.onPartOfMessage?.();
      else receiver.onMessage(join(parts.splice(0)));
    };
    try {
      const address = new URL(path(), url.replace(/^http/, "ws"));
      socket = new Socket(address, Protocol.PARTS_SUBPROTOCOL);
      socket.binaryType = "arraybuffer";
      socket.onopen = () => {
        if (!closed) receiver.onPickedUp?.();
        for (const message of early.splice(0)) socket?.send(message);
      };
      socket.onmessage = ({ data }) => closed || hear(new Uint8Array(data));
      socket.onerror = end;
      socket.onclose = end;
    } catch {
      // A page that came over TLS may not dial a node that has none.
      queueMicrotask(end);
    }
    return {
      send(message) {
        if (socket?.readyState === Socket.OPEN) socket.send(message);
        else if (socket?.readyState === Socket.CONNECTING) early.push(message);
      },
      close() {
        closed = true;
        socket?.close();
      },
    };
  };
}

/**
 * Firefox counts the broken WebSockets of all its tabs by their path, and holds the next back for up to
 * a minute. `Dials` has a backoff of its own, so each gets a path that no other has had.
 */
export function ownPath(): string {
  return `${Protocol.SOCKET_PATH}/${Math.random().toString(36).slice(2)}`;
}

function join(parts: readonly Uint8Array[]): Uint8Array {
  const whole = new Uint8Array(parts.reduce((sum, { length }) => sum + length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}
