package org.quillhouse.node.put;

import java.util.HashMap;
import java.util.List;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Who makes one write's edits, when, and in what memory.
///
/// @param opening the id of the write's first step
record Planner(Id opening, long epochSeconds, PutMemory memory) {
  /// For an author that is new.
  Planner(Author author, long epochSeconds, PutMemory memory) {
    this(new Id(author, 0), epochSeconds, memory);
  }

  Author author() {
    return opening.author();
  }

  String user() {
    return author().user();
  }

  /// The number of the first step of the write's transaction.
  int firstStep() {
    return opening.number() + 1;
  }

  FrozenStory view(History frozen, Version version) {
    // A plan that is made again must not build on its own opening step.
    Version before = version;
    if (version.count(author()) > opening.number()) {
      var counts = new HashMap<>(version.counts());
      counts.put(author(), opening.number());
      before = Version.of(counts);
    }
    return new FrozenStory(frozen, before, memory::reserveForOrder);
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
        ScriptStyles.of(then, PlanBuilder.withOneForEachGap(splices), isPut, opening));
  }
}
