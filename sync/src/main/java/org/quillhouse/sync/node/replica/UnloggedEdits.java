package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.text.edit.Edit;

/// Edits on their way into a story's [LogRecords], in order. A [CheckedBatch] among them becomes a
/// record as it came.
final class UnloggedEdits {
  private record Page(List<Edit> before, byte[] batch) {}

  private List<Page> pages = List.of();
  private final List<Edit> afterPages = new ArrayList<>(2);

  void add(Edit edit) {
    afterPages.add(edit);
  }

  void add(MeasuredParts parts) {
    byte[] batch = parts.batch();
    if (batch == null) {
      for (int i = 0; i < parts.edits().size(); i++) {
        afterPages.add(parts.edits().get(i));
      }
    } else {
      pages = pages.isEmpty() ? new ArrayList<>() : pages;
      pages.add(new Page(List.copyOf(afterPages), batch));
      afterPages.clear();
    }
  }

  void addTo(LogRecords records, List<Disk.Change> changes) {
    for (int i = 0; i < pages.size(); i++) {
      Page page = pages.get(i);
      records.addEdits(page.before(), changes);
      records.addBatch(page.batch(), changes);
    }
    records.addEdits(afterPages, changes);
  }

  void clear() {
    if (!pages.isEmpty()) {
      pages = List.of();
    }
    afterPages.clear();
  }
}
