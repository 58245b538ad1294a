package org.quillhouse.sync.protocol;

import java.util.List;
import java.util.Optional;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

/// What a home tells another node about one story that is open there: [Family#REPLICATION]. A field
/// named `placement` is a [Placement#fingerprint].
public sealed interface ReplicationReply extends Reply.ToNodeOnSubscription {
  /// All that this node has saved or has on its disk of a story, and whether that counts towards a
  /// read quorum (R10).
  ///
  /// @param probe the latest [ReplicationRequest.Probe] on the subscription. A report is also sent
  ///   unasked when the node comes into sync or falls out of it.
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
      implements ReplicationReply {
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
  /// @param provisional whether the home is a newcomer that is still copying the shard. Its vote
  ///   may then be one of the two that lead to pledges, but not one of three that save.
  record Votes(
      int subscriptionId, long placement, VoteKind kind, boolean provisional, List<Vote> votes)
      implements ReplicationReply {}

  /// This home has not taken a [ReplicationRequest.ForwardAhead] of this author's keys.
  record Stale(int subscriptionId, Author author) implements ReplicationReply {}

  /// This home has just sent a batch to a large audience, and the other node should send its own
  /// now. While the typing goes on, another follows in about `periodMillis`. It is only advice.
  record Flush(int subscriptionId, int periodMillis) implements ReplicationReply {}

  /// In place of [Reply.Edits], for a sealed page that has just been saved.
  ///
  /// @param end how far it takes its author, by which a node that has it need not decode it
  record SavedPage(int subscriptionId, Vote end, byte[] batch) implements ReplicationReply {}

  /// When this home's replica last changed. It comes ahead of the edits that the asker lacks.
  record Dated(int subscriptionId, DatedReplica replica) implements ReplicationReply {}

  /// Answers a [ReplicationRequest.Quarantine]: this home is in sync, has `count` steps of the
  /// author, all saved, and will vote for no more.
  record Quarantined(int subscriptionId, Author author, int count) implements ReplicationReply {}

  /// This node has other content than was offered for the step `number` of `author`, or has
  /// quarantined the author. Either way, three votes will never save what was offered.
  record Differs(int subscriptionId, Author author, int number) implements ReplicationReply {}

  /// The steps of `author` from `number` on do not fit in their user's share of the story.
  record OverLimit(int subscriptionId, Author author, int number, String reason)
      implements ReplicationReply {}

  /// The access records that stand at the sender, saved or not, as a standalone batch (R20).
  record AccessRecords(int subscriptionId, byte[] batch) implements ReplicationReply {}
}
