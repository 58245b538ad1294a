package org.quillhouse.sync.node.cluster;

import java.util.HashSet;
import java.util.Set;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;

/// The stories of one shard that this home knew to be archived at a time when it had all its own
/// votes (R23). It has voted for no new step of theirs since, so even a snapshot that has the note
/// lacks none. The order alone shows less, since a snapshot can hear of that afterwards. For the
/// node's thread.
public final class NotedArchivings {
  private final int shard;
  private final GroupCommit commit;
  private final Set<String> stories;

  NotedArchivings(int shard, NodeMetadata metadata, GroupCommit commit) {
    this.shard = shard;
    this.commit = commit;
    this.stories = new HashSet<>(metadata.notedArchivings(shard));
  }

  public boolean contains(String story) {
    return stories.contains(story);
  }

  /// The note reaches the disk with the steps that have been taken so far, or after them.
  public void add(String story) {
    if (stories.add(story)) {
      commit.addCounted(DiskLayout.notedArchiving(shard, story));
    }
  }

  void forget() {
    stories.forEach(it -> commit.add(new Disk.Delete(DiskLayout.fact(Fact.NOTED_ARCHIVING, it))));
    stories.clear();
  }
}
