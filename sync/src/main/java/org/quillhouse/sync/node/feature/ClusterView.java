package org.quillhouse.sync.node.feature;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.ClusterTime;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Freshness;

/// What one node knows of its cluster just now. For the core's thread, unless a method says
/// otherwise.
public interface ClusterView {
  /// Whether it takes laptops. It may still be copying shards.
  boolean isReady();

  /// Empty unless this node is in sync for the story's shard. If two answers are the same number,
  /// its disk lost nothing of the shard between them.
  OptionalInt generationInSync(String story);

  /// Any thread may call this.
  ClusterTime clusterTime();

  /// How the stories are divided. Any thread may call this.
  Shards sharding();

  Placement placementOf(String story);

  /// In the order of the shards; empty until the disk has been read.
  List<ShardStatus> shards();

  /// A time by which this node's disk had all that was saved in `shard` before `millis`, if that is
  /// known. Both are by the node's own clock.
  OptionalLong caughtUpAt(int shard, long millis);

  /// Whether it has heard, from another rack, of the admins' orders up to `millis` (R9). An order
  /// is on disks in two racks, so a node that has lost its own must have heard from two.
  boolean hasNewsAsOf(long millis);

  /// Whether, since it started, it has heard of the orders that two racks have.
  boolean hasHadNewsFromTwoRacks();

  /// Any thread may call this.
  Freshness freshness();

  /// Compares clocks with another node soon: see [Freshness#isCheckedUntil].
  void checkClocks();

  List<Member> members();

  boolean isReachable(String node);

  /// Who has each of these stories open, for those that this node has in memory.
  Map<String, List<String>> usersIn(List<String> ids);
}
