package org.quillhouse.sync.protocol;

import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.Placement;

/// What a node tells one that dialled it, outside any subscription: [Family#CLUSTER]. A field named
/// `placement` is a [Placement#fingerprint].
public sealed interface ClusterReply extends Reply.ToNode {
  /// Answers a [ClusterRequest.Greet].
  ///
  /// @param protocol the version that both ends are to speak
  /// @param remembered how far the asker's disk had got when this node last heard
  record Greeted(
      int protocol, long incarnation, DiskProgress remembered, List<Placement> placements)
      implements ClusterReply {}

  /// Answers a node's [Request.Ping], unless this node's disk is stuck.
  ///
  /// @param sentAtMillis by the sender's own clock, whose origin is arbitrary
  /// @param turnMillis how long it may yet wait at the sender, for the end of a turn
  /// @param behindMillis the longest that any peer's reply has lately waited for the sender to read
  record Heartbeat(
      DiskProgress progress,
      long sentAtMillis,
      int turnMillis,
      int behindMillis,
      boolean isOverloaded)
      implements ClusterReply {}

  /// The sender's clocks. It follows [Greeted], and comes with a [Heartbeat] once a second.
  ///
  /// @param pingId that of the [Request.Ping] after which they were read, or 0
  record Clocks(long pingId, ClockReading reading) implements ClusterReply {}

  /// Answers [ClusterRequest.AskForNews]. Every revocation on the sender's disk has gone ahead of
  /// it.
  record News(long ticket, ClockReading reading) implements ClusterReply {}

  /// How many eighths of a quarter of this node's heap its stories fill, from 0 to 8. It comes
  /// before a [Heartbeat] when it has changed, and is 0 on a new connection.
  record Fullness(int eighths) implements ClusterReply {}

  /// Whether laptops should be on this node. It comes before a [Heartbeat] when it has changed, and
  /// is [#WELL] on a new connection.
  ///
  /// @param lagMillis the longest that a key waits for the node in a usual second
  /// @param sixteenths how much of its usual laptops it wants
  /// @param hasRoom whether it could take more
  record Load(int lagMillis, int sixteenths, boolean hasRoom) implements ClusterReply {
    public static final int WHOLE = 16;

    /// Shorter lags all count as this, since no laptop would gain by a move.
    public static final int LEAST_LAG_MILLIS = 8;

    public static final Load WELL = new Load(LEAST_LAG_MILLIS, WHOLE, true);

    public boolean isWhole() {
      return sixteenths >= WHOLE;
    }
  }

  /// Whether this node is catching up after its start, and should be left alone with that. If so,
  /// this comes ahead of [Greeted], and again when that time is over.
  record HeadStart(boolean isOn) implements ClusterReply {}

  /// Answers a [ClusterRequest.CountAudience]: so many laptops have the story open on this node.
  ///
  /// @param onAllNodes the same for the whole cluster, or 0 if that is not known
  record AudienceSize(String story, int laptops, int onAllNodes) implements ClusterReply {}

  /// Answers a [ClusterRequest.CheckStory]: this node's replica is complete, and the story loads
  /// from it.
  record StoryLoads(String story) implements ClusterReply {}

  /// Passes on placements (R13).
  record Moved(List<Placement> placements) implements ClusterReply {}

  /// The sender's disk says that `node` has started this incarnation (R15). It goes to every node,
  /// `node` included, ahead of any reply that may depend on what the new incarnation has done.
  record Started(String node, long incarnation) implements ClusterReply {}

  /// Answers a [ClusterRequest.Compare] (R12).
  record Summaries(List<Summary> shards) implements ClusterReply {}

  /// How one shard stands.
  ///
  /// @param buckets the digest of each bucket, or none if the whole shard matches the asker's
  /// @param stories how many the disk has
  record Summary(
      int shard, long placement, Completeness completeness, List<Long> buckets, int stories) {}

  /// Answers the [ClusterRequest.FetchRange] with this `id`. If stories were named, it has the
  /// first few of those.
  ///
  /// @param completeness what the sender claimed under `placement` while it read them
  /// @param last the story after which the next range of the shard begins, if there is one
  record Range(
      int id,
      long placement,
      Completeness completeness,
      Optional<String> last,
      List<StoredStory> stories)
      implements ClusterReply {}

  /// Answers a [ClusterRequest.ListBucket] with the digest of each story in the bucket (R12).
  record Listing(int shard, int bucket, List<StoryDigest> stories) implements ClusterReply {}

  record StoryDigest(String story, long digest) {}

  /// The stage of the shard's newest home that is on this node's disk.
  ///
  /// @param completeness of this node's own replica, which says how far the record can be trusted
  /// @param undoesUnusedMove whether the newest home has taken its slot back from a newcomer that
  ///   was still `JOINED` here
  /// @param isCleared whether this node has rebooted, and its witnesses have cleared it (R18)
  record Registered(
      int shard,
      long placement,
      NewcomerStage stage,
      Completeness completeness,
      boolean undoesUnusedMove,
      boolean isCleared)
      implements ClusterReply {}

  /// This complete home has on its disk all that the asker has of the shard.
  record Holds(int shard, long placement) implements ClusterReply {}

  /// The progress in a [ClusterRequest.Note] is on this node's disk.
  ///
  /// @param hasWholeRecord whether this disk has had a verified note, and has not gone back since
  record Noted(DiskProgress progress, boolean hasWholeRecord) implements ClusterReply {}

  /// Answers a [ClusterRequest.Cover]: this disk has all that the third home had when that came.
  record Covered(int shard, int attempt) implements ClusterReply {}
}
