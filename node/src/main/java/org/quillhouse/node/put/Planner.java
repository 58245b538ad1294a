package org.quillhouse.node.put;

import java.util.List;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Who makes one write's edits, when, and in what memory.
///
/// @param author is new, and makes no other write
record Planner(Author author, long epochSeconds, PutMemory memory) {
  String user() {
    return author.user();
  }

  FrozenStory view(History frozen, Version version) {
    return new FrozenStory(frozen, version, memory::reserveForOrder);
  }

  /// @param splices from the end backwards
  List<Edit> plan(FrozenStory story, List<Splice> splices, WriteRecord record) {
    return new PlanBuilder(story, record, this).build(splices, List.of());
  }
}
