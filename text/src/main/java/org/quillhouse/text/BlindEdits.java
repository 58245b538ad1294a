package org.quillhouse.text;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.text.TableChecks.StepSet;
import org.quillhouse.text.TableCrossings.Blind;
import org.quillhouse.text.TableSteps.Line;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.IdRange;

/// Finds a table's steps whose writers say that they were made without regard to others of its
/// steps. Stamps cannot show that, since those had arrived.
final class BlindEdits {
  /// By author, and then by the first of their steps.
  private final Map<Author, NavigableMap<Integer, Blind>> edits = new HashMap<>();

  void add(Blind edit) {
    edits
        .computeIfAbsent(edit.steps().author(), _ -> new TreeMap<>())
        .put(edit.steps().from(), edit);
  }

  Stream<Touch> in(Table table) {
    // Indented paragraphs have no second cell for a figure to stray into.
    if (edits.isEmpty() || table.rows.stream().allMatch(Line::isTitle)) {
      return Stream.empty();
    }
    Map<Author, StepSet> all = new HashMap<>();
    table
        .steps()
        .forEach(
            it -> all.computeIfAbsent(it.log().author, _ -> new StepSet()).add(it.from(), it.to()));
    // Many touches may be of one transaction, and that may have many notes.
    Map<IdRange, Boolean> answers = new HashMap<>();
    return table
        .steps()
        .filter(it -> answers.computeIfAbsent(editOf(it), edit -> isBlind(edit, all)));
  }

  private static IdRange editOf(Touch touch) {
    int first = touch.transaction() >= 0 ? touch.transaction() : touch.from();
    return new IdRange(touch.log().author, first, touch.last() + 1);
  }

  private boolean isBlind(IdRange edit, Map<Author, StepSet> table) {
    var own = edits.get(edit.author());
    if (own == null) {
      return false;
    }
    return own.headMap(edit.to(), false).reversed().values().stream()
        .takeWhile(it -> it.steps().to() > edit.from())
        .anyMatch(it -> it.unseen().isEmpty() || hasAny(table, it.unseen()));
  }

  private static boolean hasAny(Map<Author, StepSet> table, List<IdRange> steps) {
    return steps.stream()
        .anyMatch(it ->
            table.containsKey(it.author()) && table.get(it.author()).overlaps(it.from(), it.to()));
  }
}
