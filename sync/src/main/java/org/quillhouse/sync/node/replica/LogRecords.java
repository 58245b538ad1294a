package org.quillhouse.sync.node.replica;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.text.codec.GrowingBatch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// The records of edits and of pledges that follow one story's snapshot on disk.
///
/// While the last record is small, a write replaces it with a longer one. The disk's journal keeps
/// a value that is rewritten in memory, so some tens of keystrokes cost the store one entry. Each
/// write must end with [#takeGrown].
final class LogRecords {
  private static final int FULL_BYTES = 254;
  private static final int ROW_BYTES = 16;
  private static final int FULL_PLEDGES = 8;

  private record OpenPledges(byte[] key, Map<Author, Integer> content) {}

  private final String story;
  private int editRecords;
  private int pledgeRecords;
  private int additions;
  private @Nullable GrowingBatch lastEdits;
  private boolean hasGrown;
  private byte[] lastEditsKey = {};
  private @Nullable OpenPledges lastPledges;

  LogRecords(String story, LoadedReplica loaded) {
    this.story = story;
    editRecords = loaded.logRecords();
    pledgeRecords = loaded.pledgeRecords();
    additions = editRecords + pledgeRecords;
  }

  boolean hasEdits() {
    return editRecords > 0;
  }

  /// How often a record has been written since the snapshot.
  int additions() {
    return additions;
  }

  /// A large paste takes several records, so that a read can stop for memory between them.
  void addEdits(List<Edit> edits, List<Disk.Change> changes) {
    if (edits.size() == 1) {
      addToLast(edits, changes);
    } else {
      EditLists.cut(edits).forEach(some -> addToLast(some, changes));
    }
  }

  private void addToLast(List<Edit> edits, List<Disk.Change> changes) {
    GrowingBatch last = lastEdits;
    if (last == null) {
      lastEditsKey = DiskLayout.batch(story, Section.LOG, editRecords++);
      last = new GrowingBatch(FULL_BYTES + ROW_BYTES);
      lastEdits = last;
    }
    for (int i = 0; i < edits.size(); i++) {
      last.add(edits.get(i));
    }
    hasGrown = true;
    additions++;
    if (last.rowBytes() >= FULL_BYTES) {
      closeLast(changes);
    }
  }

  void addBatch(byte[] batch, List<Disk.Change> changes) {
    closeLast(changes);
    changes.add(new Disk.Put(DiskLayout.batch(story, Section.LOG, editRecords++), batch));
    additions++;
  }

  /// The last record, if it has grown since the last call and is in no change yet.
  GrowingBatch.@Nullable SoFar takeGrown() {
    GrowingBatch.SoFar grown = hasGrown && lastEdits != null ? lastEdits.soFar() : null;
    hasGrown = false;
    return grown;
  }

  byte[] lastKey() {
    return lastEditsKey;
  }

  private void closeLast(List<Disk.Change> changes) {
    GrowingBatch.SoFar grown = takeGrown();
    if (grown != null) {
      changes.add(new Disk.Put(lastEditsKey, grown.toBytes()));
    }
    lastEdits = null;
  }

  void addPledges(Collection<AuthorProgress> pledgers, List<Disk.Change> changes) {
    if (pledgers.isEmpty()) {
      return;
    }
    OpenPledges last =
        lastPledges != null
            ? lastPledges
            : new OpenPledges(
                DiskLayout.batch(story, Section.PLEDGED, pledgeRecords++), new HashMap<>());
    pledgers.forEach(it -> last.content().merge(it.author, it.pledged(), Math::max));
    changes.add(DiskLayout.put(last.key(), Version.of(last.content())::write));
    additions++;
    lastPledges = last.content().size() < FULL_PLEDGES ? last : null;
  }

  void deleteAll(List<Disk.Change> changes) {
    while (editRecords > 0) {
      changes.add(new Disk.Delete(DiskLayout.batch(story, Section.LOG, --editRecords)));
    }
    while (pledgeRecords > 0) {
      changes.add(new Disk.Delete(DiskLayout.batch(story, Section.PLEDGED, --pledgeRecords)));
    }
    additions = 0;
    lastEdits = null;
    lastPledges = null;
  }
}
