package org.quillhouse.sync.node.replica;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// A story's replica as read from disk, which is done off the node's thread.
///
/// The log does not say which of its edits were saved. Those that no other author has built on come
/// back unsaved, and the homes find out again, which spares the disk a second write for each
/// keystroke.
public record LoadedReplica(
    StoryReplica replica,
    SnapshotPages pages,
    HeapReservation reservation,
    int logRecords,
    int pledgeRecords,
    Optional<ChangeTime> changeTime) {
  /// Gives up, and returns nothing, as soon as the story outgrows the memory that is free.
  ///
  /// @throws UnreadableStoryException if an entry is malformed or does not apply
  public static Optional<LoadedReplica> read(
      Iterator<Disk.Entry> entries,
      Checksum checksum,
      HeapReservation reservation,
      long nowMillis) {
    var replica = new StoryReplica(checksum);
    var pages = new SnapshotPages(replica);
    int entriesRead = 0;
    int logRecords = 0;
    int pledgeRecords = 0;
    Optional<ChangeTime> changeTime = Optional.empty();
    while (reservation.tryFollow(replica)) {
      if (!entries.hasNext()) {
        replica.allProgress().forEach(progress -> progress.markDurable(progress.applied()));
        return Optional.of(
            new LoadedReplica(replica, pages, reservation, logRecords, pledgeRecords, changeTime));
      }
      Disk.Entry entry = entries.next();
      entriesRead++;
      try {
        Section section = DiskLayout.sectionOf(entry.key());
        List<Edit> edits =
            DiskLayout.holdsEdits(entry.key())
                ? Batch.decode(entry.value(), Integer.MAX_VALUE)
                : List.of();
        // A disk has only whole transactions. Gathering one first would hold it in memory twice.
        for (Edit edit : edits) {
          boolean applied =
              section == Section.LOG
                  ? replica.addLogged(edit, nowMillis)
                  : replica.addSavedParts(List.of(edit));
          if (!applied) {
            throw new IllegalStateException("a stored story has an edit that does not apply");
          }
        }
        switch (section) {
          case PAGE -> pages.add(SnapshotPages.Page.of(entry.value(), edits));
          case TAIL -> {}
          case CHANGED -> changeTime = DiskLayout.changeTimeIn(entry);
          case LOG -> logRecords++;
          case PLEDGED -> {
            pledgeRecords++;
            Version.read(new ByteReader(entry.value()))
                .counts()
                .forEach((author, count) -> replica.get(author).markPledgeDurable(count));
          }
          case QUARANTINED -> DiskLayout.quarantined(List.of(entry)).forEach(replica::quarantine);
        }
      } catch (RuntimeException e) {
        // The disk's own errors, which come from `entries`, are not caught.
        throw new UnreadableStoryException(e);
      }
    }
    reservation.startOver(entriesRead);
    return Optional.empty();
  }

  /// About which part of a story's memory the abandoned read for `reservation` had come to.
  public static double partRead(Iterator<Disk.Entry> entries, HeapReservation reservation) {
    long readBytes = 0;
    long allBytes = 0;
    for (int index = 0; entries.hasNext(); index++) {
      allBytes += sizeOf(entries.next());
      readBytes = index < reservation.entriesRead() ? allBytes : readBytes;
    }
    return readBytes == 0 ? 1 : (double) readBytes / allBytes;
  }

  /// Grows with the memory that the entry's edits take, however well they pack.
  private static long sizeOf(Disk.Entry entry) {
    try {
      return DiskLayout.holdsEdits(entry.key()) ? Batch.bytesToBuild(entry.value()) : 0;
    } catch (RuntimeException _) {
      // Damage is reported by a read that has the room to get this far.
      return 0;
    }
  }
}
