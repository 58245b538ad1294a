package org.quillhouse.node.put;

import java.util.HashMap;
import java.util.List;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.format.Mark;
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
    // A plan that is made again must not build on its own opening step.
    var others = new HashMap<>(version.counts());
    return new FrozenStory(
        frozen,
        others.remove(author) == null ? version : Version.of(others),
        memory::reserveForOrder);
  }

  /// @param splices from the end backwards
  List<Edit> plan(FrozenStory story, List<Splice> splices, WriteRecord record) {
    var builder = new PlanBuilder(story, record, this);
    if (record.part() != Part.BODY || story.history().field(Mark.FIELD) == null) {
      return builder.build(splices, List.of());
    }
    TextSnapshot then =
        TextSnapshot.of(story.history())
            .borrowingFrom(memory::reserveMore)
            .at(story.version())
            .orElseThrow();
    boolean isPut = !record.text().isEmpty();
    return builder.build(
        ScriptStyles.of(then, PlanBuilder.withOneForEachGap(splices), isPut, author));
  }
}
