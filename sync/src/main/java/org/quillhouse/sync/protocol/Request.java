package org.quillhouse.sync.protocol;

import java.util.List;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.Member;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

/// What the side that dialled says: a laptop to a node, or a node to a node.
public sealed interface Request {
  /// A request about one open story. The asker numbers its subscriptions, and never reuses a number
  /// on a connection.
  sealed interface OnSubscription extends Request {
    int subscriptionId();
  }

  /// A request that a laptop may not make.
  sealed interface FromNode extends Request {}

  /// A laptop's first message, and how it hands over a renewed token. Every version of the protocol
  /// writes it in the same way.
  record Hello(FormatRange protocols, String token) implements Request {}

  record Ping(long id) implements Request {}

  /// Asks for the saved edits that `version` lacks, and then for each one as it is saved.
  record Open(int subscriptionId, String story, Version version) implements OnSubscription {}

  /// Opens a subscription that is sent no edits and no acknowledgements, only [Reply.Progress]. It
  /// takes offers like any other.
  record Watch(int subscriptionId, String story) implements OnSubscription {}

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

  /// Says where the user is in the story, and asks to hear where the others are.
  record Here(int subscriptionId, byte[] presenceBytes) implements OnSubscription {}

  /// Edits that a node has taken in, and passes on to a home to be saved.
  ///
  /// @param batch standalone
  /// @param checksums for each edit, the sender's checksum of its author's steps up to its end
  record Forward(int subscriptionId, byte[] batch, List<Long> checksums)
      implements OnSubscription, FromNode {}

  /// Says that two homes have voted for these steps, and asks the receiver to pledge them (R5).
  ///
  /// @param batch standalone: the steps themselves, if the receiver may have others, and then there
  ///   is one vote; otherwise no edits
  record AskForPledges(int subscriptionId, long placement, List<Reply.Vote> votes, byte[] batch)
      implements OnSubscription, FromNode {}

  /// Tells a home that does not follow the sender how far some authors are saved there.
  record TellSaved(int subscriptionId, List<Reply.Vote> saved)
      implements OnSubscription, FromNode {}

  /// Like [Reply.Dated], ahead of the unsaved edits that a new subscription forwards.
  record TellDated(int subscriptionId, DatedReplica replica) implements OnSubscription, FromNode {}

  /// Asks a home to vote for no more steps of an author that has given one id two contents (R5).
  record Quarantine(int subscriptionId, Author author) implements OnSubscription, FromNode {}

  /// A node's first message. Every version of the protocol writes it in the same way.
  ///
  /// @param shards how many the sender was configured with
  /// @param to the name of the node that it means to reach, whose address another may have by now
  /// @param incarnation of the sender, as in its [DiskProgress]
  /// @param remembered how far the greeted node's disk had got, as the sender remembers
  record Greet(
      FormatRange protocols,
      int shards,
      Member from,
      String to,
      long incarnation,
      DiskProgress remembered)
      implements FromNode {}

  /// The sender's clocks. It is the first request after [Reply.Greeted].
  record TellClocks(ClockReading reading) implements FromNode {}

  /// Asks for a [Reply.Report].
  ///
  /// @param urgent whether a person is waiting, so that a home that is not yet in sync for the
  ///   story should catch up on it before the rest of its shard
  record Probe(int subscriptionId, long id, boolean urgent) implements OnSubscription, FromNode {}

  /// Says whether a user is waiting at the asker. Until one is, the receiver may defer votes and
  /// edits to its next heartbeat.
  record Pace(int subscriptionId, boolean awaited) implements OnSubscription, FromNode {}

  /// An edit, a read or a repair at the asker is waiting for the story. For the next second, it
  /// goes ahead of stories of lower need if the receiver is short of memory.
  record Needed(int subscriptionId, Need need) implements OnSubscription, FromNode {}

  /// A guest says that `user`, whose edits it is about to offer, has an editor's token.
  record Editor(int subscriptionId, String user) implements OnSubscription, FromNode {}

  /// Passes on the [Here] of the asker's laptops.
  record Announce(int subscriptionId, List<Presence> presences)
      implements OnSubscription, FromNode {}

  /// Asks for a [Reply.Summary] of each shard, giving the asker's own digest of it.
  record Compare(List<ShardDigest> shards) implements FromNode {}

  record ShardDigest(int shard, long digest) {}

  /// Has the node send [Reply.SignedOff] to its laptops that have the story open.
  record TellSignedOff(String story) implements FromNode {}

  /// Asks for a [Reply.AudienceSize], once the node could answer an open of the story.
  record CountAudience(String story) implements FromNode {}

  /// Asks for a [Reply.StoryLoads]. The sender's own copy of the story does not load (R4).
  record CheckStory(String story) implements FromNode {}

  /// Asks for a [Reply.Listing].
  record ListBucket(int shard, int bucket) implements FromNode {}

  /// Asks an old home to record that the newest may reach `stage`, and to say [Reply.Registered].
  /// With `JOINED` it only asks what has been recorded.
  record Register(int shard, long placement, NewcomerStage stage) implements FromNode {}

  /// A former home asks a home to take all that it has of a shard, and then to say [Reply.Holds].
  record Handover(int shard, long placement) implements FromNode {}
}
