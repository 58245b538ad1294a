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
  onMessage(message: Uint8Array): void;
  /** The connection has ended, or could not be made. */
  onClosed(): void;
}

/** `Socket` is the browser's `WebSocket`, or one like it for Node. */
export function webSockets(Socket: typeof WebSocket): Network {
  return (url, receiver) => {
    const early: Uint8Array<ArrayBuffer>[] = [];
    let socket: WebSocket | undefined;
    let closed = false;
    const end = () => {
      if (!closed) receiver.onClosed();
      closed = true;
    };
    try {
      socket = new Socket(new URL(Protocol.SOCKET_PATH, url.replace(/^http/, "ws")));
      socket.binaryType = "arraybuffer";
      socket.onopen = () => {
        if (!closed) receiver.onPickedUp?.();
        for (const message of early.splice(0)) socket?.send(message);
      };
      socket.onmessage = ({ data }) => closed || receiver.onMessage(new Uint8Array(data));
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
