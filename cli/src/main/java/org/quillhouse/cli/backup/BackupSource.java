package org.quillhouse.cli.backup;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.net.peer.GossipMap;

/// A running cluster, as a [BackupRun] asks it. Any thread may call it.
interface BackupSource {
  /// Some shards' stories, and a home to get them from.
  ///
  /// @param rebuild the number of the last rebuild of shards before they were listed
  /// @param unlisted those of the shards that were asked for, for which it does not stand
  record Contents(String url, List<Wanted> stories, long rebuild, List<Integer> unlisted) {
    Contents(String url, List<Wanted> stories, long rebuild) {
      this(url, stories, rebuild, List.of());
    }
  }

  /// Asks every node where the shards are now.
  void locate();

  /// How many groups to copy side by side.
  int requestsAtOnce();

  /// Every shard, in groups that have the same homes. Empty until a node has answered.
  List<List<Integer>> groups(String prefix);

  /// Empty unless nodes in two racks answer.
  Optional<List<Succession>> archivedStories();

  /// The [OtherOrders]. Empty unless nodes in two racks answer.
  Optional<Map<String, GossipMap.Entry>> orders();

  /// Every story that was in these shards at this call. Empty unless two homes answer under the
  /// same placement number.
  Optional<Contents> contentsOf(List<Integer> group, String prefix) throws InterruptedException;

  /// The first few of `wanted`, in order, or none if the node does not give them.
  List<BackupEntry> fetch(String url, List<Wanted> wanted) throws IOException, InterruptedException;

  /// One story, which is not [BackupEntry#withheld] however large it is.
  default Optional<BackupEntry> fetchAlone(String url, Wanted wanted)
      throws IOException, InterruptedException {
    return fetch(url, List.of(wanted)).stream().findFirst();
  }

  /// Whether a restore could use what was fetched.
  default boolean isSound(BackupEntry entry) {
    return !entry.continues() && (entry.batches().isEmpty() || StoryOnDisk.isSound(entry));
  }

  /// A story as two homes' disks have it, which no node has to load. It may be marked as damaged.
  Optional<BackupEntry> fetchFromDisks(String story);

  /// The URLs of a shard's homes, those that have failed to answer last.
  List<String> bestFirst(int shard);

  /// For the operator, why a request last failed, or nothing.
  default String lastTrouble() {
    return "";
  }

  default boolean mayBeIn(Set<Integer> shards, String story) {
    return !shards.isEmpty();
  }
}
