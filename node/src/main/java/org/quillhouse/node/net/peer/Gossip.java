package org.quillhouse.node.net.peer;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;

/// Carries the [GossipMap] over peer connections, unseen by the core. A node has one current
/// message. It sends that whenever it changes, and on each new connection before any reply. Called
/// on the core's thread.
final class Gossip {
  /// No request or reply is of this kind.
  private static final byte KIND = 0;

  private byte @Nullable [] own;
  private Consumer<byte[]> reader = _ -> {};

  static boolean isGossip(byte[] message) {
    return message.length > 0 && message[0] == KIND;
  }

  void set(byte[] payload) {
    own = new byte[1 + payload.length];
    own[0] = KIND;
    System.arraycopy(payload, 0, own, 1, payload.length);
  }

  void setReader(Consumer<byte[]> reader) {
    this.reader = reader;
  }

  void tell(Connection peer) {
    if (own != null) {
      peer.send(own);
    }
  }

  void hear(byte[] message) {
    reader.accept(Arrays.copyOfRange(message, 1, message.length));
  }
}
