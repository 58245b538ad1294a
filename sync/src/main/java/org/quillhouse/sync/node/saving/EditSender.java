package org.quillhouse.sync.node.saving;

import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.HoldBack;

/// A subscription on which edits are offered to this node.
public sealed interface EditSender extends PartialUploads.Sender permits LaptopSender, NodeSender {
  int id();

  /// The laptop's user, or the node's name.
  String caller();

  /// Its edits that wait for others (R7).
  HoldBack held();

  /// Whether the other end may have edits on its disk that this node must have too.
  boolean isFromStorer();

  void send(Reply reply);
}
