package org.quillhouse.trials.simulator.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.world.MessageFormatter;
import org.quillhouse.trials.simulator.world.Violation;

/// The edits of one story that are on one disk, worked out from the bytes that are there.
public final class DiskContents {
  private final Map<Author, List<Edit>> edits = new LinkedHashMap<>();

  /// Where each author's last transaction ends, by its stamp.
  private final Map<Author, Integer> transactionEnds = new LinkedHashMap<>();

  public static DiskContents of(List<byte[]> batches) {
    var contents = new DiskContents();
    batches.forEach(batch -> contents.add(Batch.decode(batch, Integer.MAX_VALUE)));
    return contents;
  }

  /// Checks that the disk has all or none of each transaction, whether `reference` recorded it or
  /// only a hostile client's stamp declares it.
  public void checkWhole(ReferenceText reference, String whose) {
    transactionEnds.forEach((author, end) ->
        Violation.unless(
            count(author) >= end,
            () -> whose + " has part of a transaction of " + author + " in " + reference.story));
    edits.keySet().forEach(author -> reference.checkWhole(author, count(author), whose));
  }

  /// A disk has each author's steps in order and without a gap (R4). A page may repeat some.
  void add(List<Edit> batch) {
    for (Edit edit : batch) {
      Violation.unless(
          edit.number() <= count(edit.author()),
          () ->
              "a disk has "
                  + MessageFormatter.of(List.of(edit))
                  + " after step "
                  + count(edit.author()));
      int had = count(edit.author());
      transactionEnds.merge(edit.author(), edit.number() + edit.transactionSteps(), Math::max);
      if (edit.end() > had) {
        edits
            .computeIfAbsent(edit.author(), _ -> new ArrayList<>())
            .add(edit.slice(had, edit.end()));
      }
    }
  }

  public int count(Author author) {
    List<Edit> own = edits.get(author);
    return own == null ? 0 : own.getLast().end();
  }

  Set<Author> authors() {
    return edits.keySet();
  }

  /// The author's first `count` steps, or as many as there are, one by one.
  List<Edit> steps(Author author, int count) {
    return editsOf(author).stream()
        .flatMap(edit -> ReferenceText.stepsOf(edit).stream())
        .limit(count)
        .toList();
  }

  List<Edit> editsOf(Author author) {
    return edits.getOrDefault(author, List.of());
  }

  public Version version() {
    var counts = new HashMap<Author, Integer>();
    edits.keySet().forEach(author -> counts.put(author, count(author)));
    return Version.of(counts);
  }
}
