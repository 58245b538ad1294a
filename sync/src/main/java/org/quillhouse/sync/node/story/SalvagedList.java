package org.quillhouse.sync.node.story;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.protocol.PackedStory;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;

/// What is left in the place of a story that `cluster recover` gives up, so that it is not open
/// afterwards. A story and the copy of its access records are on the same disks, so each gets the
/// other's records. If that is unreadable too, only admins may use the story. For a disk's thread.
final class SalvagedList {
  private static final String COPIES = AccessRecord.copiesOf("");

  private SalvagedList() {}

  /// Empty if the story had no list.
  static Optional<PackedStory> of(String story, Disk.View disk, Checksum checksum) {
    boolean isCopy = story.startsWith(COPIES);
    if (!isCopy && story.startsWith(Names.INTERNAL)) {
      return Optional.empty();
    }
    String other = isCopy ? story.substring(COPIES.length()) : AccessRecord.copiesOf(story);
    List<byte[]> batches =
        recordsIn(other, disk).stream()
            .map(
                it -> Batch.encode(List.of(isCopy ? it.asCopy(Names.STATEMENT_USER) : it.asEdit())))
            .toList();
    long digest = PackedStories.digestOf(batches, checksum, _ -> {});
    return batches.isEmpty()
        ? Optional.empty()
        : Optional.of(new PackedStory(story, digest, Optional.empty(), batches));
  }

  private static Set<AccessRecord> recordsIn(String story, Disk.View disk) {
    return disk.read(
        DiskLayout.storyPrefix(story),
        DiskLayout.keyAfter(story),
        entries -> {
          var records = new LinkedHashSet<AccessRecord>();
          while (entries.hasNext()) {
            Disk.Entry entry = entries.next();
            try {
              if (DiskLayout.holdsEdits(entry.key())) {
                Batch.decode(entry.value(), Integer.MAX_VALUE).stream()
                    .filter(AccessRecord::isOne)
                    .forEach(it -> records.add(AccessRecord.in(it)));
              }
            } catch (RuntimeException _) {
              return Set.of(AccessRecord.FOR_UNREADABLE_LIST);
            }
          }
          return records;
        });
  }
}
