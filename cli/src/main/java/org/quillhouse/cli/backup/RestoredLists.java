package org.quillhouse.cli.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Gives each restored story the copy of its access records that sign-offs and search go by. A node
/// makes that copy when it saves a record, and so never for one that a restore has written. The
/// backup's own copy may be older than the story, or missing.
final class RestoredLists {
  private static final String COPIES = AccessRecord.copiesOf("");

  private final Map<String, Set<AccessRecord>> recordsByCopy = new ConcurrentHashMap<>();
  private final List<BackupEntry> damagedCopies = new ArrayList<>();

  /// Whether this is such a copy. If so, [#copies] will have it.
  boolean takes(BackupEntry entry) {
    boolean isCopy = entry.story().startsWith(COPIES);
    if (isCopy && !StoryOnDisk.isSound(entry)) {
      damagedCopies.add(entry);
    } else if (isCopy) {
      entry.edits().forEach(edit -> see(entry.story().substring(COPIES.length()), edit));
    }
    return isCopy;
  }

  /// Any thread may call it.
  void see(String story, Edit edit) {
    if (AccessRecord.isOne(edit) && !story.startsWith(Names.INTERNAL)) {
      recordsByCopy
          .computeIfAbsent(AccessRecord.copiesOf(story), _ -> ConcurrentHashMap.newKeySet())
          .add(AccessRecord.in(edit));
    }
  }

  /// Ask once every story's edits have been seen. A damaged copy stays so unless its story shows
  /// what it had, since an unreadable list must never count as none.
  Stream<BackupEntry> copies(Set<String> damagedStories) {
    damagedStories.forEach(story ->
        damagedCopies.stream()
            .map(BackupEntry::story)
            .filter(it -> it.equals(COPIES + story))
            .forEach(recordsByCopy::remove));
    return Stream.concat(
        damagedCopies.stream().filter(it -> !recordsByCopy.containsKey(it.story())), soundCopies());
  }

  private Stream<BackupEntry> soundCopies() {
    return recordsByCopy.entrySet().stream()
        .map(copy ->
            new BackupEntry(
                copy.getKey(),
                copy.getValue().stream()
                    .map(it -> Batch.encode(List.of(it.asCopy(StatementLog.USER))))
                    .toList()));
  }
}
