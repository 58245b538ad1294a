package org.quillhouse.sync.protocol;

import java.util.List;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.UserRole;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;

/// What the node that was dialled says.
///
/// The records here are [Family#LAPTOP]. Only nodes get a [ReplicationReply] or a [ClusterReply].
public sealed interface Reply {
  /// A reply about one open story. One for a subscription that has been closed is ignored.
  sealed interface OnSubscription extends Reply {
    int subscriptionId();
  }

  /// A reply that a laptop never gets.
  sealed interface ToNode extends Reply permits ClusterReply, ToNodeOnSubscription {}

  sealed interface ToNodeOnSubscription extends ToNode, OnSubscription permits ReplicationReply {}

  /// Answers a [Request.Hello] whose token is good.
  ///
  /// @param protocol the version that both ends are to speak
  record Welcome(
      int protocol,
      String node,
      String user,
      UserRole role,
      List<Member> members,
      ClusterIdentity cluster)
      implements Reply {}

  /// Answers a [Request.Hello] or a [ClusterRequest.Greet] that offers none of this node's
  /// `protocols`, and ends the connection. Every version of the protocol writes it in the same way.
  record Incompatible(FormatRange protocols) implements Reply {}

  /// The members are no longer those that the laptop was last told.
  record Members(List<Member> members) implements Reply {}

  /// The last message of a connection that the node will not keep.
  record Rejected(boolean retryable, String reason) implements Reply {}

  /// Answers a [Request.Ping]. With id 0 it answers nothing, and only shows that the node is alive.
  record Pong(long id) implements Reply {}

  /// The node is overloaded. Until it says otherwise, a laptop leaves `gapMillis` between one small
  /// offer and the next on each subscription. A gap of 0 ends that.
  record Busy(int gapMillis) implements Reply {}

  /// The story's homes, in the order in which a laptop should prefer them as its standby. There are
  /// none if the story has so many readers that they should spread over all the nodes.
  record Homes(int subscriptionId, List<String> names) implements OnSubscription {}

  /// Saved edits that the asker lacked, as a standalone batch. Each is answered with
  /// [Request.More].
  ///
  /// @param remainingWeight roughly how much is still to come, for a progress bar
  /// @param page whether `batch` is one of the sender's pages, which a node may keep as its own
  /// @param tags as in [Edits]
  record Chunk(
      int subscriptionId, long remainingWeight, boolean page, byte[] batch, List<Long> tags)
      implements OnSubscription {}

  /// The asker has caught up. From here on it gets [Edits], whose table starts as `authors`.
  record Live(int subscriptionId, List<Author> authors) implements OnSubscription {}

  /// Edits that have just been saved.
  ///
  /// @param tags of a [Receipt] for each author in `batch`, in their order. A node gets none.
  record Edits(int subscriptionId, byte[] batch, List<Long> tags) implements OnSubscription {}

  /// On a [Request.Watch]: the laptop should doubt its own node until that speaks. Either it seems
  /// to have failed and this one is standing in, or it has a new edit to send.
  record Suspected(int subscriptionId) implements OnSubscription {}

  /// The acknowledgement: how far authors of the laptop's own user are saved.
  record Saved(int subscriptionId, List<Ack> acks) implements OnSubscription {}

  /// The first `count` steps of the user's author with this `nonce` are saved.
  record Ack(long nonce, int count) {}

  /// The node has an author's steps up to `count`, as parts of a transaction that is too large for
  /// one offer. They are only in its memory, so this says where to go on, and nothing about saving.
  ///
  /// @param graceMillis how much longer than usual a transaction this large may take to be saved
  record Uploaded(int subscriptionId, long nonce, int count, int graceMillis)
      implements OnSubscription {}

  /// Some offered edits were not taken. The sender still has them.
  record Refused(int subscriptionId, boolean retryable, String reason) implements OnSubscription {}

  /// The node has closed the subscription, and the asker should open another.
  record Reopen(int subscriptionId) implements OnSubscription {}

  /// The node cannot reach two homes of the story, or is a home that is still copying it. The
  /// subscription stays, but another node may do better.
  record Elsewhere(int subscriptionId) implements OnSubscription {}

  /// The story's sign-offs have changed. It is only a hint: HTTP says what they are.
  record SignedOff(int subscriptionId) implements OnSubscription {}

  /// The story would be saved and seen sooner, and at less cost, on this node. It is only advice.
  record Nearer(int subscriptionId, String node) implements OnSubscription {}

  /// An operator has archived the story, and it takes no more edits. Unless it is `readable`, as it
  /// is to admins, the subscription is gone.
  record Archived(int subscriptionId, String successor, boolean readable)
      implements OnSubscription {}

  /// The story is restricted to others, and the subscription is gone.
  ///
  /// @param erase whether the laptop should remove its copy, unless that has unsent edits
  record Denied(int subscriptionId, boolean erase) implements OnSubscription {}

  /// What the laptop has for this step of its user's author will never be saved, and nor will the
  /// steps after it. Those before it are saved.
  record Forked(int subscriptionId, long nonce, int number) implements OnSubscription {}

  /// Comes just before [Live], if the Open named steps that are not saved though a read quorum has
  /// answered. The cluster has lost them, as it does when it is restored from a backup.
  ///
  /// @param firstLacked the first such step of each author
  record Lacks(int subscriptionId, List<Id> firstLacked) implements OnSubscription {}

  /// Asks for one [Request.Return], with the next of the steps that the laptop has of some authors.
  ///
  /// @param from the first step of each, or nothing to go on from the last answer
  record Fetch(int subscriptionId, List<Id> from) implements OnSubscription {}

  /// The node has saved all that it can on the strength of the laptop's receipts. It fetches again
  /// if others bring what the rest builds on.
  ///
  /// @param firstUnsaved of each author that it fetched
  /// @param differing the authors whose receipts do not fit the steps here and on the laptop
  record Returned(int subscriptionId, List<Id> firstUnsaved, List<Author> differing)
      implements OnSubscription {}

  /// Who has come, moved or gone.
  record Presences(int subscriptionId, List<Presence> presences) implements OnSubscription {}
}
