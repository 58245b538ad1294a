package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.text.edit.Edit;

/// Edits on their way into a story's [LogRecords], in order. A [SealedPage] among them becomes a
/// record as it came.
final class UnloggedEdits {
  private record Page(List<Edit> before, byte[] batch) {}

  private final List<Page> pages = new ArrayList<>(0);
  private final List<Edit> afterPages = new ArrayList<>();

  void add(Edit edit) {
    afterPages.add(edit);
  }

  void add(MeasuredParts parts) {
    byte[] batch = parts.batch();
    if (batch == null) {
      afterPages.addAll(parts.edits());
    } else {
      pages.add(new Page(List.copyOf(afterPages), batch));
      afterPages.clear();
    }
  }

  void addTo(LogRecords records, List<Disk.Change> changes) {
    for (Page page : pages) {
      records.addEdits(page.before(), changes);
      records.addBatch(page.batch(), changes);
    }
    records.addEdits(afterPages, changes);
  }

  void clear() {
    pages.clear();
    afterPages.clear();
  }
}
