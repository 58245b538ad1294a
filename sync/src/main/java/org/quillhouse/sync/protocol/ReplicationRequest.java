package org.quillhouse.sync.protocol;

import java.util.List;
import org.quillhouse.text.edit.Author;

/// What a node asks of a home about one story that it has opened there: [Family#REPLICATION]. A
/// field named `placement` is a [Placement#fingerprint].
public sealed interface ReplicationRequest extends Request.FromNodeOnSubscription {
  /// One author's consecutive edits, which a node has taken in and passes on to a home to be saved.
  ///
  /// @param batch standalone. A page is in its laptop's own bytes.
  /// @param checksum the sender's, of the author's steps up to the batch's end
  record Forward(int subscriptionId, byte[] batch, long checksum) implements ReplicationRequest {}

  /// A [Forward] of keys that the sender has not taken yet, since it waits for news (R9). The
  /// receiver takes them only if it has none: no order since `heardMillis`, and no sign that the
  /// sender was suspended. Otherwise it answers [ReplicationReply.Stale].
  ///
  /// @param heardMillis the receiver's own machine clock, as the sender last heard it
  /// @param withinMillis the most that this clock can have advanced since, if the sender has missed
  ///   no time
  record ForwardAhead(Forward forward, long heardMillis, int withinMillis)
      implements ReplicationRequest {
    @Override
    public int subscriptionId() {
      return forward.subscriptionId();
    }
  }

  /// Says that two homes have voted for these steps, and asks the receiver to pledge them (R5).
  ///
  /// @param batch standalone: the steps themselves, if the receiver may have others, and then there
  ///   is one vote; otherwise empty
  record AskForPledges(int subscriptionId, long placement, List<Vote> votes, byte[] batch)
      implements ReplicationRequest {}

  /// Says that two homes have voted for these steps, one of them at least tentatively, and asks the
  /// receiver for a plain vote (R22).
  record AskForFirmVotes(int subscriptionId, List<Vote> votes) implements ReplicationRequest {}

  /// Tells a home that does not follow the sender how far some authors are saved there.
  record TellSaved(int subscriptionId, List<Vote> saved) implements ReplicationRequest {}

  /// Like [ReplicationReply.Dated], ahead of the unsaved edits that a new subscription forwards.
  record TellDated(int subscriptionId, DatedReplica replica) implements ReplicationRequest {}

  /// Asks a home to vote for no more steps of an author that has given one id two contents (R5).
  record Quarantine(int subscriptionId, Author author) implements ReplicationRequest {}

  /// Asks for a [ReplicationReply.Report].
  ///
  /// @param urgent whether a person is waiting, so that a home that is not yet in sync for the
  ///   story should catch up on it before the rest of its shard
  record Probe(int subscriptionId, long id, boolean urgent) implements ReplicationRequest {}

  /// Says whether a user is waiting at the asker. Until one is, the receiver may defer votes and
  /// edits to its next heartbeat.
  record Pace(int subscriptionId, boolean awaited) implements ReplicationRequest {}

  /// An edit, a read or a repair at the asker is waiting for the story. For the next second, it
  /// goes ahead of stories of lower need if the receiver is short of memory.
  ///
  /// @param sinceEpochMillis since when the asker has been unable to serve the story
  record Needed(int subscriptionId, Need need, long sinceEpochMillis)
      implements ReplicationRequest {
    /// The asker can serve the story without the receiver, or the need is too slight for a turn.
    public static final long NOT_HELD_UP = Long.MAX_VALUE;
  }

  /// A guest says that `user`, whose edits it is about to offer, has an editor's token.
  record Editor(int subscriptionId, String user) implements ReplicationRequest {}

  /// Passes on the [Request.Here] of the asker's laptops.
  record Announce(int subscriptionId, List<Presence> presences) implements ReplicationRequest {}

  /// The access records that stand at the sender, saved or not, as a standalone batch (R20).
  record AccessRecords(int subscriptionId, byte[] batch) implements ReplicationRequest {}
}
