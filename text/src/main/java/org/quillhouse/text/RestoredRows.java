package org.quillhouse.text;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.Id;

/// Finds a table that has gone back to how it stood before it was mended and checked. A restore, an
/// undo and a script's old copy leave no crossing, so they are known by their letters.
///
/// A table is *in doubt* from a doubtful step's Lamport time until that of the latest step which
/// its first check names. A row, or the whole table, is *restored* if it has a step that nobody has
/// checked, and has just the letters and tabs, in any order, that it lost while in doubt.
final class RestoredRows {
  /// Lamport times, from `from` up to and including `to`.
  record Period(int from, int to) {}

  private final TableChecks checks;
  private final Sight sight;

  /// By the start of each period, the latest end of those that have begun by then.
  private final TreeMap<Integer, Integer> ends = new TreeMap<>();

  private RestoredRows(List<Period> inDoubt, TableChecks checks, Sight sight) {
    this.checks = checks;
    this.sight = sight;
    int end = 0;
    for (Period period : inDoubt.stream().sorted(Comparator.comparingInt(Period::from)).toList()) {
      end = Math.max(end, period.to);
      ends.put(period.from, end);
    }
  }

  static boolean areIn(Table table, List<Period> inDoubt, TableChecks checks, Sight sight) {
    var search = new RestoredRows(inDoubt, checks, sight);
    List<Touch> all = table.rows.stream().flatMap(row -> row.inside.stream()).toList();
    return Stream.concat(table.rows.stream().map(row -> row.inside), Stream.of(all))
        .anyMatch(search::isRestored);
  }

  private boolean isRestored(List<Touch> steps) {
    if (steps.stream().noneMatch(checks::lack)) {
      return false;
    }
    Map<Integer, List<Touch>> byTime =
        steps.stream()
            .collect(
                Collectors.groupingBy(
                    it -> sight.lamport(it.log(), it.last()), TreeMap::new, Collectors.toList()));
    Set<Long> lost = new HashSet<>();
    Set<Id> deleted = new HashSet<>();
    // The sum of a hash of each visible character.
    long letters = 0;
    for (var each : byTime.entrySet()) {
      var end = ends.lowerEntry(each.getKey());
      if (end != null && each.getKey() <= end.getValue()) {
        lost.add(letters);
      }
      for (Touch touch : each.getValue()) {
        letters += changeBy(touch, deleted);
      }
    }
    return lost.contains(letters);
  }

  /// @param deleted the characters that earlier steps have deleted
  private static long changeBy(Touch touch, Set<Id> deleted) {
    boolean isInsert = touch.isInsert();
    int character = touch.character();
    long change = 0;
    for (int letter : touch.text().codePoints().toArray()) {
      long hash = letter == '\n' ? 0 : new SplittableRandom(letter).nextLong();
      if (isInsert) {
        change += hash;
      } else if (deleted.add(new Id(touch.owner().author, character))) {
        change -= hash;
      }
      character++;
    }
    return change;
  }
}
