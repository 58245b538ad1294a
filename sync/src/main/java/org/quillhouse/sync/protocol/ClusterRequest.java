package org.quillhouse.sync.protocol;

import java.util.List;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.Member;
import org.quillhouse.text.history.Version;

/// What a node asks of another outside any subscription: [Family#CLUSTER]. A field named
/// `placement` is a [Placement#fingerprint].
public sealed interface ClusterRequest extends Request.FromNode {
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
      implements ClusterRequest {}

  /// The sender's clocks. It is the first request after [ClusterReply.Greeted].
  record TellClocks(ClockReading reading) implements ClusterRequest {}

  /// Asks for [ClusterReply.News], on behalf of the offers that came in one turn (R9).
  record AskForNews(long ticket) implements ClusterRequest {}

  /// Asks for a [ClusterReply.Summary] of each shard, giving the asker's own digest of it.
  record Compare(List<ShardDigest> shards) implements ClusterRequest {}

  record ShardDigest(int shard, long digest) {}

  /// The sender now has so many holds and kills under way, which an overloaded node lets pass its
  /// laptops' messages. It has no answer.
  record MakeWay(int underWay) implements ClusterRequest {}

  /// Has the node send [Reply.SignedOff] to its laptops that have the story open.
  record TellSignedOff(String story) implements ClusterRequest {}

  /// Asks for a [ClusterReply.AudienceSize], once the node could answer an open of the story.
  ///
  /// @param laptops how many have it open on the sender
  record CountAudience(String story, int laptops) implements ClusterRequest {}

  /// The homes of these shards should serve the story's crowd. It has no answer.
  record ServeCrowd(String story, List<Integer> shards) implements ClusterRequest {}

  /// Asks for a [ClusterReply.StoryLoads]. The sender's own copy of the story does not load, or the
  /// one that it got in a range did not match its digest (R4).
  record CheckStory(String story) implements ClusterRequest {}

  /// Asks for a [ClusterReply.Listing].
  record ListBucket(int shard, int bucket) implements ClusterRequest {}

  /// Asks for a [ClusterReply.Range]. It goes on a connection of its own, which has no [Greet].
  ///
  /// @param incarnation of the node that it is meant for. Any other hangs up.
  record FetchRange(int id, long incarnation, int shard, Wanted wanted, int maxBytes)
      implements ClusterRequest {}

  /// Which of a shard's stories a [FetchRange] is for.
  sealed interface Wanted {
    /// Those that follow `story` on the disk, or all if that is empty.
    record After(String story) implements Wanted {}

    /// Each whole, unless it is [StoredStory.Extent#LARGE].
    record Named(List<String> stories) implements Wanted {}

    /// What one story has beyond the saved steps in `has`.
    ///
    /// @param fromPlace the [StoredStory.Part#place] at which to begin
    record Lacking(String story, Version has, long fromPlace) implements Wanted {}
  }

  /// Asks an old home to record that the newest may reach `stage`, and to say
  /// [ClusterReply.Registered]. With `JOINED` it only asks what has been recorded.
  record Register(int shard, long placement, NewcomerStage stage) implements ClusterRequest {}

  /// A former home asks a home to take all that it has of a shard, and then to say
  /// [ClusterReply.Holds].
  record Handover(int shard, long placement) implements ClusterRequest {}

  /// Asks the node to fsync how far the sender's disk has got, and to say [ClusterReply.Noted]
  /// (R18).
  ///
  /// @param isVerified states that the sender's disk is current, so that a record may begin here
  record Note(DiskProgress progress, boolean isVerified) implements ClusterRequest {}

  /// A home that is copying the shard asks another to catch up with the third, and then to say
  /// [ClusterReply.Covered] (R19).
  record Cover(int shard, long placement, int attempt) implements ClusterRequest {}
}
