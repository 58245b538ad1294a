package org.quillhouse.sync.protocol;

import java.util.List;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.text.history.Version;

/// What the side that dialled says: a laptop to a node, or a node to a node.
///
/// The records here are [Family#LAPTOP]. Only nodes send a [ReplicationRequest] or a
/// [ClusterRequest].
public sealed interface Request {
  /// A request about one open story. The asker numbers its subscriptions, and never reuses a number
  /// on a connection.
  sealed interface OnSubscription extends Request {
    int subscriptionId();
  }

  /// A request that a laptop may not make.
  sealed interface FromNode extends Request permits ClusterRequest, FromNodeOnSubscription {}

  sealed interface FromNodeOnSubscription extends FromNode, OnSubscription
      permits ReplicationRequest {}

  /// A laptop's first message, and how it hands over a renewed token. Every version of the protocol
  /// writes it in the same way.
  record Hello(FormatRange protocols, String token) implements Request {}

  record Ping(long id) implements Request {}

  /// Asks for the saved edits that `version` lacks, and then for each one as it is saved.
  record Open(int subscriptionId, String story, Version version) implements OnSubscription {}

  /// Opens a subscription that is silent until this node stands in for `node`, where the laptop has
  /// the story open. It does so while it suspects that node, and for a while after a [More].
  ///
  /// @param node empty for a subscription that only offers edits, which are taken at once and never
  ///   acknowledged
  record Watch(int subscriptionId, String story, String node) implements OnSubscription {}

  record Close(int subscriptionId) implements OnSubscription {}

  /// Makes room for one more [Reply.Chunk].
  record More(int subscriptionId) implements OnSubscription {}

  /// A laptop's edits, to be saved.
  ///
  /// @param standalone whether `batch` names its own authors, or adds to the subscription's table
  record Offer(int subscriptionId, boolean standalone, byte[] batch) implements OnSubscription {}

  /// Comes before the first of the offers that a large transaction takes.
  ///
  /// @param fingerprint of all of it, made in any way that the laptop keeps to. An unfinished
  ///   upload is resumed only with the same one, since its parts are then not sent again to be
  ///   compared.
  record Upload(int subscriptionId, long fingerprint) implements OnSubscription {}

  /// Offers to return the steps that these receipts cover, and asks whether they fit those that are
  /// saved. The node answers with each [Reply.Fetch] that it needs, and then [Reply.Returned].
  ///
  /// @param more whether another such request follows, with more receipts
  record ShowReceipts(int subscriptionId, boolean more, List<Receipt> receipts)
      implements OnSubscription {}

  /// Answers a [Reply.Fetch] with a standalone batch, which is empty if there are no more steps.
  record Return(int subscriptionId, byte[] batch) implements OnSubscription {}

  /// Says where the user is in the story, and asks to hear where the others are.
  record Here(int subscriptionId, byte[] presenceBytes) implements OnSubscription {}
}
