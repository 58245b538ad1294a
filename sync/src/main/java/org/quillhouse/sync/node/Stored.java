package org.quillhouse.sync.node;

import java.util.Iterator;
import java.util.List;
import org.quillhouse.sync.node.Layout.Section;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Edit;

/// A story as it comes off the disk, rebuilt off the node's thread.
///
/// The log does not say which of its edits were saved. Those that no other user has built on come
/// back unsaved, and the homes find out again, which spares the disk a second write for each
/// keystroke.
record Stored(Copy copy, Pages pages, int logRecords) {
  static Stored read(Iterator<Disk.Entry> entries, Checksum checksum, long nowMillis) {
    var copy = new Copy(checksum);
    var pages = new Pages(copy.saved());
    int logRecords = 0;
    while (entries.hasNext()) {
      Disk.Entry entry = entries.next();
      Section section = Layout.sectionOf(entry.key());
      List<Edit> edits = Batch.decode(entry.value(), Integer.MAX_VALUE);
      for (Edit edit : edits) {
        boolean applied =
            section == Section.LOG ? copy.addLogged(edit, nowMillis) : copy.addSaved(edit);
        if (!applied) {
          throw new IllegalStateException("a stored story has an edit that does not apply");
        }
      }
      switch (section) {
        case PAGE -> pages.add(Pages.Page.of(entry.value(), edits));
        case TAIL -> {}
        case LOG -> logRecords++;
      }
    }
    copy.tracks().forEach(track -> track.markDurable(track.applied()));
    return new Stored(copy, pages, logRecords);
  }
}
