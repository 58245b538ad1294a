package org.quillhouse.sync.protocol;

import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.UserRole;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.Version;

/// What the node that was dialled says. A field named `placement` is a [Placement#fingerprint].
public sealed interface Reply {
  /// A reply about one open story. One for a subscription that has been closed is ignored.
  sealed interface OnSubscription extends Reply {
    int subscriptionId();
  }

  /// A reply that a laptop never gets.
  sealed interface ToNode extends Reply {}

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

  /// Answers a [Request.Hello] or a [Request.Greet] that offers none of this node's `protocols`,
  /// and ends the connection. Every version of the protocol writes it in the same way.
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
  record Chunk(int subscriptionId, long remainingWeight, boolean page, byte[] batch)
      implements OnSubscription {}

  /// The asker has caught up. From here on it gets [Edits], whose table starts as `authors`.
  record Live(int subscriptionId, List<Author> authors) implements OnSubscription {}

  /// Edits that have just been saved.
  record Edits(int subscriptionId, byte[] batch) implements OnSubscription {}

  /// Answers a [Request.Watch], now and after each change: how many steps of the story this node
  /// knows to be saved. It is only for comparing nodes, and acknowledges nothing.
  ///
  /// @param withholding whether the story is so busy that the next count may be a heartbeat away,
  ///   unless the laptop asks for it with [Request.More]
  record Progress(int subscriptionId, long savedSteps, boolean withholding)
      implements OnSubscription {}

  /// The acknowledgement: how far authors of the laptop's own user are saved.
  record Saved(int subscriptionId, List<Ack> acks) implements OnSubscription {}

  /// The first `count` steps of the user's author with this `nonce` are saved.
  record Ack(long nonce, int count) {}

  /// The node has an author's steps up to `count`, as parts of a transaction that is too large for
  /// one offer. They are only in its memory, so this says where to go on, and nothing about saving.
  ///
  /// @param graceMillis how much longer than usual a transaction this large may take to be saved
  record Receipt(int subscriptionId, long nonce, int count, int graceMillis)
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

  /// What the laptop has for this step of its user's author will never be saved, and nor will the
  /// steps after it. Those before it are saved.
  record Forked(int subscriptionId, long nonce, int number) implements OnSubscription {}

  /// Comes just before [Live], if the Open named steps that are not saved though a read quorum has
  /// answered. The cluster has lost them, as it does when it is restored from a backup.
  ///
  /// @param firstLacked the first such step of each author
  record Lacks(int subscriptionId, List<Id> firstLacked) implements OnSubscription {}

  /// Who has come, moved or gone.
  record Presences(int subscriptionId, List<Presence> presences) implements OnSubscription {}

  /// Answers a [Request.Greet].
  ///
  /// @param protocol the version that both ends are to speak
  /// @param remembered how far the asker's disk had got when this node last heard
  record Greeted(
      int protocol, long incarnation, DiskProgress remembered, List<Placement> placements)
      implements ToNode {}

  /// Answers a node's [Request.Ping], unless this node's disk is stuck.
  record Heartbeat(DiskProgress progress) implements ToNode {}

  /// The sender's clocks. It follows [Greeted], and comes with a [Heartbeat] once a second.
  ///
  /// @param pingId that of the [Request.Ping] after which they were read, or 0
  record Clocks(long pingId, ClockReading reading) implements ToNode {}

  /// How many eighths of a quarter of this node's heap its stories fill, from 0 to 8. It comes
  /// before a [Heartbeat] when it has changed, and is 0 on a new connection.
  record Fullness(int eighths) implements ToNode {}

  /// Answers a [Request.CountAudience]: so many laptops have the story open on this node.
  record AudienceSize(String story, int laptops) implements ToNode {}

  /// Answers a [Request.CheckStory]: this node's replica is complete, and the story loads from it.
  record StoryLoads(String story) implements ToNode {}

  /// Passes on placements (R13).
  record Moved(List<Placement> placements) implements ToNode {}

  /// The sender's disk says that `node` has started this incarnation (R15). It goes to every node,
  /// `node` included, ahead of any reply that may depend on what the new incarnation has done.
  record Started(String node, long incarnation) implements ToNode {}

  /// All that this node has saved or has on its disk of a story, and whether that counts towards a
  /// read quorum (R10).
  ///
  /// @param probe the latest [Request.Probe] on the subscription. A report is also sent unasked
  ///   when the node comes into sync or falls out of it.
  /// @param laptops how many have the story open on this node
  /// @param unsaved the authors that it has further on its disk than it knows to be saved
  /// @param pledged how far it has pledged any of those
  /// @param quarantined the authors of which it will vote for no more steps than these
  record Report(
      int subscriptionId,
      long probe,
      long placement,
      Completeness completeness,
      boolean inSync,
      int laptops,
      Version saved,
      List<Vote> unsaved,
      List<Vote> pledged,
      List<Author> quarantined)
      implements OnSubscription, ToNode {
    public Optional<Vote> unsavedOf(Author author) {
      return unsaved.stream().filter(vote -> vote.author().equals(author)).findFirst();
    }

    /// How many steps of `author` the node has, saved or not.
    public int count(Author author) {
      return unsavedOf(author).map(Vote::count).orElse(saved.count(author));
    }

    /// The same report from a node that promises nothing about its replica.
    public Report withoutClaims() {
      return new Report(
          subscriptionId,
          probe,
          placement,
          Completeness.PARTIAL,
          false,
          laptops,
          saved,
          unsaved,
          pledged,
          quarantined);
    }
  }

  /// The votes or pledges of a home that is in sync: its disk has these authors' edits (R5).
  ///
  /// @param pledged true for pledges, which it gives up only for saved steps; false for votes
  /// @param provisional whether the home is a newcomer that is still copying the shard. Its vote
  ///   may then be one of the two that lead to pledges, but not one of three that save.
  record Votes(
      int subscriptionId, long placement, boolean pledged, boolean provisional, List<Vote> votes)
      implements OnSubscription, ToNode {}

  /// This home has just sent a batch to a large audience, and the other node should send its own
  /// now. While the typing goes on, another follows in about `periodMillis`. It is only advice.
  record Flush(int subscriptionId, int periodMillis) implements OnSubscription, ToNode {}

  /// When this home's replica last changed. It comes ahead of the edits that the asker lacks.
  record Dated(int subscriptionId, DatedReplica replica) implements OnSubscription, ToNode {}

  /// Answers a [Request.Quarantine]: this home is in sync, has `count` steps of the author, all
  /// saved, and will vote for no more.
  record Quarantined(int subscriptionId, Author author, int count)
      implements OnSubscription, ToNode {}

  /// The first `count` steps of `author`, and their checksum.
  record Vote(Author author, int count, long checksum) {}

  /// This node has other content than was offered for the step `number` of `author`, or has
  /// quarantined the author. Either way, three votes will never save what was offered.
  record Differs(int subscriptionId, Author author, int number) implements OnSubscription, ToNode {}

  /// The steps of `author` from `number` on do not fit in their user's share of the story.
  record OverLimit(int subscriptionId, Author author, int number, String reason)
      implements OnSubscription, ToNode {}

  /// Answers a [Request.Compare] (R12).
  record Summaries(List<Summary> shards) implements ToNode {}

  /// How one shard stands.
  ///
  /// @param buckets the digest of each bucket, or none if the whole shard matches the asker's
  record Summary(int shard, long placement, Completeness completeness, List<Long> buckets) {}

  /// Answers a [Request.ListBucket] with the digest of each story in the bucket (R12).
  record Listing(int shard, int bucket, List<StoryDigest> stories) implements ToNode {}

  record StoryDigest(String story, long digest) {}

  /// The stage of the shard's newest home that is on this node's disk.
  ///
  /// @param completeness of this node's own replica, which says how far the record can be trusted
  /// @param undoesUnusedMove whether the newest home has taken its slot back from a newcomer that
  ///   was still `JOINED` here
  record Registered(
      int shard,
      long placement,
      NewcomerStage stage,
      Completeness completeness,
      boolean undoesUnusedMove)
      implements ToNode {}

  /// This complete home has on its disk all that the asker has of the shard.
  record Holds(int shard, long placement) implements ToNode {}
}
