package org.quillhouse.cli.backup;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.replica.HeldEdits;

/// A story that did not come with the others, since it is large, damaged or on no node in reach.
///
/// @param shard any that has the same homes
record LoneStory(int shard, BackupRoutes.Wanted wanted) {
  private static final String NOTHING_HELD =
      Base64.getEncoder().encodeToString(HeldEdits.NONE.encode());

  /// Asks each home once, and then reads their disks. If no copy is sound, the result is marked as
  /// damaged, and has whatever bytes came.
  BackupEntry fetchFrom(BackupSource source) throws IOException, InterruptedException {
    String story = wanted.story();
    var last = new BackupEntry(story, List.of());
    BackupRoutes.Wanted asked = wanted;
    for (String url : source.bestFirst(shard)) {
      Optional<BackupEntry> copy = source.fetchAlone(url, asked);
      if (copy.filter(source::isSound).isPresent()) {
        return copy.get();
      }
      if (copy.isPresent()) {
        last = copy.get();
        asked = new BackupRoutes.Wanted(story, null, NOTHING_HELD);
      }
    }
    Optional<BackupEntry> onDisks =
        Names.isValid(story) ? source.fetchFromDisks(story) : Optional.empty();
    return onDisks.filter(source::isSound).orElse(onDisks.orElse(last).markedDamaged());
  }
}
