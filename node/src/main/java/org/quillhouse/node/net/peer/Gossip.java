package org.quillhouse.node.net.peer;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// Carries the [GossipMap] over peer connections, unseen by the core. A node has one current
/// message. It sends that whenever it changes, and on each new connection before any reply. That is
/// before the two have agreed on a protocol, so the message begins with the sender's range. Called
/// on the core's thread.
final class Gossip {
  /// No request or reply is of this kind.
  private static final byte KIND = 0;

  private byte @Nullable [] own;
  private Predicate<byte[]> reader = _ -> true;

  static boolean isGossip(byte[] message) {
    return message.length > 0 && message[0] == KIND;
  }

  void set(byte[] payload) {
    var out = new ByteWriter();
    out.writeByte(KIND);
    ValueCodecs.writeRange(out, Formats.NODE_PROTOCOL);
    out.writeBytes(payload);
    own = out.toBytes();
  }

  void setReader(Predicate<byte[]> reader) {
    this.reader = reader;
  }

  void tell(Connection peer) {
    if (own != null) {
      peer.send(own);
    }
  }

  /// Returns whether later messages of that connection may be heard.
  boolean hear(byte[] message) {
    var in = new ByteReader(message);
    in.readByte();
    return Formats.NODE_PROTOCOL.newestSharedWith(ValueCodecs.readRange(in)).isEmpty()
        || reader.test(in.readBytes());
  }
}
