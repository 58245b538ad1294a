package org.quillhouse.trials.bench.light;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// What the readers of one story on one [LightLoop] share: a number for each author, and the
/// [LatestBatches] from each node.
final class SharedStory {
  /// An author, and its index in every reader's counts.
  record Writer(Author author, int index, ArrivalLog arrivals) {}

  /// An edit with all that a reader needs to check it.
  ///
  /// @param neededWriter with `neededCount`, the steps that must have arrived first
  record Step(
      Edit edit,
      Writer writer,
      int from,
      int to,
      long checksum,
      int neededWriter,
      int neededCount) {}

  final String id;

  private final Function<Author, ArrivalLog> arrivals;
  private final Map<Author, Writer> writers = new LinkedHashMap<>();
  private final Map<String, LatestBatches> batchesByNode = new HashMap<>();

  SharedStory(String id, Function<Author, ArrivalLog> arrivals) {
    this.id = id;
    this.arrivals = arrivals;
  }

  Writer writer(Author author) {
    return writers.computeIfAbsent(
        author, _ -> new Writer(author, writers.size(), arrivals.apply(author)));
  }

  Collection<Writer> writers() {
    return writers.values();
  }

  LatestBatches batchesFrom(String node) {
    return batchesByNode.computeIfAbsent(node, _ -> new LatestBatches(this));
  }

  List<Step> stepsOf(List<Edit> edits) {
    var steps = new ArrayList<Step>(edits.size());
    edits.forEach(edit -> steps.add(stepOf(edit)));
    return steps;
  }

  Step stepOf(Edit edit) {
    Id needed =
        edit instanceof Edit.Delete delete
            ? new Id(delete.target().author(), delete.target().to() - 1)
            : edit instanceof Edit.Insert insert ? insert.parent() : null;
    return new Step(
        edit,
        writer(edit.author()),
        edit.number(),
        edit.end(),
        CopyDigest.CHECKSUM.of(edit),
        needed == null ? 0 : writer(needed.author()).index(),
        needed == null ? 0 : needed.number() + 1);
  }
}
