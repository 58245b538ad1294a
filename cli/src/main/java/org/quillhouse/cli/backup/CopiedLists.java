package org.quillhouse.cli.backup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.text.codec.Batch;

/// Gives a story the access records that only its copy of them has. A followed folder can have the
/// small copy while the large story is still on its way, and nodes would then show a list that they
/// do not enforce. For one thread.
final class CopiedLists {
  private static final String COPIES = AccessRecord.copiesOf("");

  private final Map<String, List<AccessRecord>> recordsByStory = new TreeMap<>();
  private final Set<String> completed = new HashSet<>();

  /// Show it the whole backup first.
  void see(BackupEntry entry) {
    if (entry.story().startsWith(COPIES) && StoryOnDisk.isSound(entry)) {
      recordsByStory.put(entry.story().substring(COPIES.length()), recordsIn(entry));
    }
  }

  BackupEntry complete(BackupEntry story) {
    List<AccessRecord> copied = recordsByStory.get(story.story());
    if (copied == null) {
      return story;
    }
    completed.add(story.story());
    if (!story.batches().isEmpty() && !StoryOnDisk.isSound(story)) {
      return story;
    }
    var ids = new HashSet<Long>();
    recordsIn(story).forEach(it -> ids.add(it.id()));
    var batches = new ArrayList<>(story.batches());
    for (AccessRecord record : copied) {
      if (ids.add(record.id())) {
        batches.add(Batch.encode(List.of(record.asEdit())));
      }
    }
    return new BackupEntry(story.story(), batches, story.time());
  }

  /// Those that the backup lacks. Call it once [#complete] has had all the others.
  List<BackupEntry> newStories() {
    return recordsByStory.keySet().stream()
        .filter(it -> !completed.contains(it))
        .map(it -> complete(new BackupEntry(it, List.of())))
        .filter(it -> !it.batches().isEmpty())
        .toList();
  }

  private static List<AccessRecord> recordsIn(BackupEntry entry) {
    return entry.edits().filter(AccessRecord::isOne).map(AccessRecord::in).toList();
  }
}
