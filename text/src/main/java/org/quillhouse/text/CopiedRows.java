package org.quillhouse.text;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.text.TableCrossings.Check;
import org.quillhouse.text.TableSteps.Line;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;

/// Finds the rows that were moved or copied out of a table while it was in doubt. Their history has
/// no crossing, and a script's move leaves no note, so they are known by their letters.
///
/// A *paste* is the rows that one edit wrote in one table. It is a *copy* of some letters if at
/// least half of its rows have only letters that stand there in the same order. A copy of another
/// table's letters, deleted or not, is in doubt if that had a doubtful step which is no later by
/// Lamport time. The step's check counts only if the copy's writer had seen all that it names, and
/// before the cut if there was one. Once the work is spent, every paste is in doubt.
final class CopiedRows {
  /// Steps that crossed, or that wrote rows which are in doubt.
  ///
  /// @param isOpen whether no check has settled them since
  record Doubt(List<Touch> steps, boolean isOpen) {}

  private record Source(Table table, List<Doubt> doubts) {}

  /// What one edit deleted, if that had a tab.
  private record Cut(String letters, Touch step, int lamport) {}

  /// @param check the index of the first check that settles a doubtful step
  private record Period(int first, int check) {}

  /// A check has no stamp, so it is known by the steps that it names.
  ///
  /// @param heads the latest of them, and then any that its writer had not seen
  private record Dated(List<Id> heads, int lamport, List<IdRange> steps) {}

  private static final class Paste {
    final Table table;
    final List<Touch> steps = new ArrayList<>();
    final List<String> rows = new ArrayList<>();

    Paste(Table table) {
      this.table = table;
    }
  }

  private final Sight sight;

  /// The earliest first.
  private final List<Dated> checks;

  /// For each of those, whether whoever has seen the next one's steps has seen its own.
  private final boolean[] isImplied;

  /// For each author's steps from a key on, the index of the earliest check that names them.
  private final Map<Author, NavigableMap<Integer, Integer>> checkedAt = new HashMap<>();

  private CopiedRows(TableChecks all, Sight sight) {
    this.sight = sight;
    checks =
        all.all.stream()
            .filter(it -> !it.steps().isEmpty())
            .map(this::dated)
            .sorted(Comparator.comparingInt(Dated::lamport))
            .toList();
    isImplied = new boolean[checks.size()];
    for (int index = checks.size() - 1; index >= 0; index--) {
      for (IdRange steps : checks.get(index).steps) {
        noteCheck(steps, index);
      }
      if (index > 0) {
        Id latest = checks.get(index).heads.getFirst();
        isImplied[index - 1] =
            checks.get(index - 1).heads.stream().allMatch(it -> hadSeen(latest, it));
      }
    }
  }

  private void noteCheck(IdRange steps, int check) {
    int after = checkedAt(steps.author(), steps.to());
    var times = checkedAt.computeIfAbsent(steps.author(), _ -> new TreeMap<>());
    times.subMap(steps.from(), steps.to()).clear();
    times.put(steps.from(), check);
    times.put(steps.to(), after);
  }

  private int checkedAt(Author author, int step) {
    var time = checkedAt.getOrDefault(author, Collections.emptyNavigableMap()).floorEntry(step);
    return time == null ? Integer.MAX_VALUE : time.getValue();
  }

  /// The steps that wrote such rows in each table, whether or not they have been checked.
  static Map<Table, List<Touch>> in(
      List<Table> tables, Function<Table, List<Doubt>> doubtsIn, TableChecks checks, Sight sight) {
    var sources = new ArrayDeque<Source>();
    tables.stream()
        .map(it -> new Source(it, doubtsIn.apply(it)))
        .filter(it -> !it.doubts.isEmpty())
        .forEach(sources::add);
    if (sources.isEmpty()) {
      return Map.of();
    }
    var search = new CopiedRows(checks, sight);
    List<Paste> pastes = new ArrayList<>();
    tables.forEach(table -> pastes.addAll(pastesIn(table)));
    Map<Table, List<Touch>> found = new HashMap<>();
    while (!sources.isEmpty() && !pastes.isEmpty()) {
      Map<Table, List<Doubt>> copies = new LinkedHashMap<>();
      for (Paste copy : search.takeCopies(sources.remove(), pastes)) {
        found.computeIfAbsent(copy.table, _ -> new ArrayList<>()).addAll(copy.steps);
        copies
            .computeIfAbsent(copy.table, _ -> new ArrayList<>())
            .add(new Doubt(copy.steps, false));
      }
      copies.forEach((table, doubts) -> sources.add(new Source(table, doubts)));
    }
    return found;
  }

  /// From each of those that have been checked until its first check.
  static List<RestoredRows.Period> periodsOf(List<Doubt> doubts, TableChecks checks, Sight sight) {
    var search = new CopiedRows(checks, sight);
    return doubts.stream()
        .map(search::periodOf)
        .filter(it -> it.check < search.checks.size())
        .map(it -> new RestoredRows.Period(it.first, search.checks.get(it.check).lamport))
        .toList();
  }

  private List<Paste> takeCopies(Source source, List<Paste> pastes) {
    List<Touch> steps = source.table.steps().toList();
    String letters = withoutSpace(textOf(steps.stream().filter(Touch::isInsert).toList()));
    List<Cut> cuts =
        editsWithTabs(steps.stream().filter(it -> !it.isInsert()))
            .map(it -> new Cut(withoutSpace(textOf(it)), it.getFirst(), timeOf(it.getFirst())))
            .sorted(Comparator.comparingInt(Cut::lamport).reversed())
            .toList();
    List<Period> periods = source.doubts.stream().map(this::periodOf).toList();
    sight.spend(steps.size());
    List<Paste> copies = new ArrayList<>();
    pastes.removeIf(it ->
        it.table != source.table
            && isCopy(it, letters)
            && isInDoubt(it, periods, cuts)
            && copies.add(it));
    return copies;
  }

  private static List<Paste> pastesIn(Table table) {
    Map<Long, Paste> pastes = new LinkedHashMap<>();
    for (Line row : table.rows) {
      editsWithTabs(row.inside.stream().filter(Touch::isInsert))
          .forEach(steps -> {
            // The rows of a table that was moved again lie in one line, with deleted breaks
            // between.
            List<String> rows =
                textOf(steps)
                    .lines()
                    .filter(it -> it.contains("\t"))
                    .map(CopiedRows::withoutSpace)
                    .filter(it -> !it.isEmpty())
                    .toList();
            if (!rows.isEmpty()) {
              Paste paste = pastes.computeIfAbsent(editOf(steps.getFirst()), _ -> new Paste(table));
              paste.steps.addAll(steps);
              paste.rows.addAll(rows);
            }
          });
    }
    return List.copyOf(pastes.values());
  }

  /// Its transaction, or else its burst.
  private static long editOf(Touch touch) {
    int burst = touch.log().burst(touch.log().spanOf(touch.from()));
    int name = touch.transaction() >= 0 ? touch.transaction() : -2 - burst;
    return ((long) touch.log().index << Integer.SIZE) | Integer.toUnsignedLong(name);
  }

  private static Stream<List<Touch>> editsWithTabs(Stream<Touch> steps) {
    return steps
        .collect(Collectors.groupingBy(CopiedRows::editOf, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(it -> it.stream().anyMatch(Touch::isOnTab));
  }

  private static String textOf(List<Touch> steps) {
    return steps.stream().map(Touch::text).collect(Collectors.joining());
  }

  private static String withoutSpace(String text) {
    var letters = new StringBuilder();
    text.codePoints().filter(it -> !Character.isWhitespace(it)).forEach(letters::appendCodePoint);
    return letters.toString();
  }

  private Dated dated(Check check) {
    List<Id> ends =
        check.steps().stream()
            .map(it -> new Id(it.author(), it.to() - 1))
            .sorted(
                Comparator.<Id>comparingInt(this::timeOf).thenComparingInt(Id::number).reversed())
            .toList();
    List<Id> heads = new ArrayList<>(ends.subList(0, 1));
    for (int index = 1; index < ends.size(); index++) {
      if (!hadSeen(ends.get(index - 1), ends.get(index))) {
        heads.add(ends.get(index));
      }
    }
    return new Dated(heads, timeOf(ends.getFirst()), check.steps());
  }

  private int timeOf(Id step) {
    return sight.lamport(sight.logOf(step.author()), step.number());
  }

  private boolean hadSeen(Id step, Id other) {
    return sight.hadSeen(
        sight.logOf(step.author()), step.number(), sight.logOf(other.author()), other.number());
  }

  private boolean isCopy(Paste paste, String letters) {
    return 2 * paste.rows.stream().filter(row -> sight.isSpent() || isIn(letters, row)).count()
        >= paste.rows.size();
  }

  private int timeOf(Touch touch) {
    return sight.lamport(touch.log(), touch.last());
  }

  private Period periodOf(Doubt doubt) {
    Touch step = doubt.steps.getFirst();
    int last = doubt.isOpen ? Integer.MAX_VALUE : checkedAt(step.log().author, step.from());
    return new Period(timeOf(step), last);
  }

  private boolean isInDoubt(Paste paste, List<Period> periods, List<Cut> cuts) {
    if (!sight.spend(1 + (periods.size() + cuts.size()) / Sight.COMPARISONS_A_STEP)) {
      return true;
    }
    int pasted = timeOf(paste.steps.getFirst());
    Touch taken =
        cuts.stream()
            .filter(it -> it.lamport <= pasted && isCopy(paste, it.letters))
            .map(Cut::step)
            .findFirst()
            .orElse(paste.steps.getFirst());
    var step = new Id(taken.log().author, taken.last());
    int time = timeOf(taken);
    var isSeen = new boolean[checks.size() + 1];
    sight.spend(checks.size() / Sight.COMPARISONS_A_STEP);
    for (int index = checks.size() - 1; index >= 0; index--) {
      Dated check = checks.get(index);
      isSeen[index] =
          (isSeen[index + 1] && isImplied[index])
              || (check.lamport < time && check.heads.stream().allMatch(it -> hadSeen(step, it)));
    }
    return periods.stream()
        .anyMatch(it -> it.first <= pasted && !isSeen[Math.min(it.check, checks.size())]);
  }

  private boolean isIn(String letters, String row) {
    int end = 0;
    int matched = 0;
    for (; matched < row.length(); matched++) {
      end = letters.indexOf(row.charAt(matched), end) + 1;
      if (end == 0) {
        end = letters.length();
        break;
      }
    }
    sight.spend(1 + end / (16L * Sight.COMPARISONS_A_STEP));
    return matched == row.length();
  }
}
