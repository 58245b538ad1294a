package org.quillhouse.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.text.TableCrossings.Check;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.IdRange;

/// Which editors have checked which steps.
final class TableChecks {
  final List<Check> all;

  /// By the author of the steps, and then by the author of the checks.
  private final Map<Author, Map<Author, StepSet>> checked = new HashMap<>();

  TableChecks(List<Check> all) {
    this.all = all;
    for (Check check : all) {
      for (IdRange steps : check.steps()) {
        checked
            .computeIfAbsent(steps.author(), _ -> new HashMap<>())
            .computeIfAbsent(check.by(), _ -> new StepSet())
            .add(steps.from(), steps.to());
      }
    }
  }

  /// The authors whose checks name all of these.
  Set<Author> checkersOf(List<Touch> touches) {
    return checked.getOrDefault(touches.getFirst().log().author, Map.of()).keySet().stream()
        .filter(checker -> touches.stream().allMatch(touch -> hasChecked(checker, touch)))
        .collect(Collectors.toSet());
  }

  boolean lack(Touch touch) {
    return checkersOf(List.of(touch)).isEmpty();
  }

  private boolean hasChecked(Author checker, Touch touch) {
    StepSet steps = checked.getOrDefault(touch.log().author, Map.of()).get(checker);
    return steps != null && steps.has(touch.from(), touch.to());
  }

  /// What a check of these must name.
  static List<IdRange> naming(Stream<Touch> touches) {
    Map<Author, StepSet> steps = new TreeMap<>();
    touches.forEach(
        it -> steps.computeIfAbsent(it.log().author, _ -> new StepSet()).add(it.from(), it.to()));
    List<IdRange> ranges = new ArrayList<>();
    steps.forEach(
        (author, set) -> set.ends.forEach((from, to) -> ranges.add(new IdRange(author, from, to))));
    return ranges;
  }

  /// Some of one author's steps, as ranges of which no two touch.
  static final class StepSet {
    private final TreeMap<Integer, Integer> ends = new TreeMap<>();

    void add(int from, int to) {
      var before = ends.floorEntry(from);
      int start = before != null && before.getValue() >= from ? before.getKey() : from;
      var touched = ends.subMap(start, true, to, true);
      int end = touched.isEmpty() ? to : Math.max(to, touched.lastEntry().getValue());
      touched.clear();
      ends.put(start, end);
    }

    boolean overlaps(int from, int to) {
      var before = ends.lowerEntry(to);
      return before != null && before.getValue() > from;
    }

    boolean has(int from, int to) {
      var before = ends.floorEntry(from);
      return before != null && before.getValue() >= to;
    }
  }
}
