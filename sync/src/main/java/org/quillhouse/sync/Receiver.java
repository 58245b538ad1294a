package org.quillhouse.sync;

/// The receiving end of a [Connection]. Called only on its state machine's thread.
public interface Receiver {
  /// `message` comes from outside and may hold anything.
  void onMessage(byte[] message);

  /// An edge that queues messages calls this as each comes, and keeps the result as its
  /// [Connection#arrivalTicket].
  default long onArrival(byte[] message) {
    return 0;
  }

  /// Whether the message with this ticket had better stay in the edge's queue, where it holds up
  /// only its own connection. If so, `askAgain` will be run.
  default boolean postpones(long ticket, Runnable askAgain) {
    return false;
  }

  /// The TCP connection is made. The TLS and WebSocket handshakes may still take a while.
  default void onPickedUp() {}

  /// Bytes came that did not complete a message. On a slow network a big one can take seconds, and
  /// must not be taken for silence.
  default void onPartOfMessage() {}

  /// The other side or the network ended the connection, or it could not be made.
  void onClosed();
}
