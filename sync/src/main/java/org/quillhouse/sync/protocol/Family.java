package org.quillhouse.sync.protocol;

import org.quillhouse.text.codec.MalformedException;

/// The families of messages, and the tags that are reserved for each. Requests and replies are
/// numbered separately. Tag 0 belongs to the transport, and 192 to 255 are free for a new family.
enum Family {
  /// What a laptop and a node say to each other: tags 1 to 31, and then 128 to 191. A node also
  /// opens and follows a story with these.
  LAPTOP,

  /// Greetings, heartbeats, anti-entropy and moves (R12 to R16): tags 32 to 79.
  CLUSTER,

  /// Saving and reading one story between nodes (R5, R10): tags 80 to 127.
  REPLICATION;

  /// @throws MalformedException if no family has this tag
  static Family of(int tag) {
    if (tag == 0 || tag >= 192) {
      throw new MalformedException("unknown kind of message: " + tag);
    }
    if (tag < 32 || tag >= 128) {
      return LAPTOP;
    }
    return tag < 80 ? CLUSTER : REPLICATION;
  }
}
