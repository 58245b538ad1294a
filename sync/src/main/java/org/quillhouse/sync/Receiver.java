package org.quillhouse.sync;

/// The receiving end of a [Connection]. Called only on its state machine's thread.
public interface Receiver {
  /// `message` comes from outside and may hold anything.
  void onMessage(byte[] message);

  /// The TCP connection is made. The TLS and WebSocket handshakes may still take a while.
  default void onPickedUp() {}

  /// Bytes came that did not complete a message. On a slow network a big one can take seconds, and
  /// must not be taken for silence.
  default void onPartOfMessage() {}

  /// The other side or the network ended the connection, or it could not be made.
  void onClosed();
}
