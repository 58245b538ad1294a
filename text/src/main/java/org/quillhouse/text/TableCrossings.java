package org.quillhouse.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.text.TableSteps.Line;
import org.quillhouse.text.TableSteps.Table;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.StampSearch;

/// Finds the tables that may have merged wrongly, and that no editor has read since. A table is
/// only lines and tabs, so edits that are each right can leave a figure in another cell. This asks
/// who was unaware of whom, and never what they meant. [TableSteps] defines lines, rows and tables.
///
/// 1. Two steps are *unaware* if their authors differ, and stamps show neither to have had the
///    other. Each is judged by the last step of its transaction.
/// 2. A *column step* is a step on a tab, whose transaction touches no line break in that row or at
///    its ends.
/// 3. Two unaware steps of a table *cross* in each of these cases:
///    - Both are in one row, which includes the line break before it.
///    - One is in a row that is or was the first, whose headings say what the other cells mean.
///    - One is on a tab, and the other is a column step or its transaction changes several rows.
///    - One is in a paragraph beside the table, and had seen none of the line breaks between the
///      two. The other is on one of those.
/// 4. A crossing is *settled* if the checks of one author name both steps.
///
/// The search is bounded. A table that it cannot finish is reported with all its steps, and needs
/// no search once they are checked. See journal/decisions/crossed-tables-wait-for-an-editor.md.
public final class TableCrossings {
  /// About a second's work, beyond what each step of a table is allowed for itself.
  private static final long WORK = 4_000_000;

  private static final int WORK_A_TOUCH = 12;

  /// None can have seen one that follows it.
  private static final Comparator<Action> IN_ORDER =
      Comparator.<Action>comparingInt(it -> it.lamport)
          .thenComparing(it -> it.log.author)
          .thenComparingInt(it -> it.last);

  /// Says that an editor has read what these steps did.
  public record Check(Author by, List<IdRange> steps) {}

  /// A table by its positions, and the steps for one author to check: those that crossed, and those
  /// that nobody has checked.
  public record Unsettled(int from, int to, List<IdRange> steps) {}

  /// What one transaction, or one run of keys, did in some lines.
  private static final class Action {
    final AuthorLog log;
    final int last;
    final int lamport;
    final List<Touch> touches = new ArrayList<>(2);

    /// The authors whose checks name all of it.
    Set<Author> checkers = Set.of();

    /// Whether it has one of the steps that a crossing in its group needs.
    boolean isPivot;

    boolean hasSeenAllBefore;

    Action(AuthorLog log, int last, int lamport) {
      this.log = log;
      this.last = last;
      this.lamport = lamport;
    }
  }

  private final StampSearch search;

  /// By the author of the steps, and then by the author of the checks.
  private final Map<Author, Map<Author, StepSet>> checked = new HashMap<>();

  /// For the last step of each action of the table at hand, the number of its *chain*, in which
  /// each has seen the one before. That spares a search through a robot's every write.
  private final Map<Long, Integer> chains = new HashMap<>();

  private long workLeft;

  private TableCrossings(TextSnapshot story, List<Check> checks, long work) {
    search = new StampSearch(story.frozenLogs(), story.stamps());
    workLeft = work;
    for (Check check : checks) {
      if (check.steps.stream().allMatch(it -> it.to() <= story.version().count(it.author()))) {
        for (IdRange steps : check.steps) {
          checked
              .computeIfAbsent(steps.author(), _ -> new HashMap<>())
              .computeIfAbsent(check.by, _ -> new StepSet())
              .add(steps.from(), steps.to());
        }
      }
    }
  }

  /// Those of the tables that the body's range touches which have a crossing that is not settled.
  ///
  /// @param checks the editors' checks in this version. One that names a later step does not count.
  public static List<Unsettled> in(
      TextSnapshot story, int from, int to, Supplier<List<Check>> checks) {
    return in(story, from, to, checks, WORK);
  }

  static List<Unsettled> in(
      TextSnapshot story, int from, int to, Supplier<List<Check>> checks, long work) {
    List<Table> tables = TableSteps.touching(story, from, to);
    if (tables.isEmpty()) {
      return List.of();
    }
    var crossings = new TableCrossings(story, checks.get(), work);
    return tables.stream().map(crossings::judge).filter(it -> !it.steps.isEmpty()).toList();
  }

  /// Whether a table that the range touches has a change of columns which the author of `step` had
  /// not seen on taking it. Cells that were planned then would stand under the wrong headings now.
  public static boolean haveColumnsChanged(TextSnapshot story, int from, int to, Id step) {
    var crossings = new TableCrossings(story, List.of(), WORK);
    List<Touch> columnSteps =
        TableSteps.touching(story, from, to).stream()
            .flatMap(table -> crossings.changesOfColumns(table).stream())
            .toList();
    return story.frozenLogs().stream()
        .filter(log -> log.author.equals(step.author()) && step.number() < log.count())
        .map(log -> new Action(log, step.number(), crossings.search.lamport(log, step.number())))
        .anyMatch(then ->
            crossings.inOrder(columnSteps, List.of()).stream()
                .anyMatch(it -> crossings.workLeft < 0 || !crossings.isShownBySearch(then, it)));
  }

  /// The first row's column steps, each transaction's column steps if it has some in two rows, and
  /// the steps on the headings of a transaction that changes several rows. Any others only pad,
  /// mend or reword one row.
  private List<Touch> changesOfColumns(Table table) {
    List<Touch> changes =
        spanningRows(
            table,
            row -> {
              List<Touch> steps = new ArrayList<>();
              sortTabSteps(table, row, steps, new ArrayList<>());
              return steps;
            });
    sortTabSteps(table, 0, changes, new ArrayList<>());
    Set<Long> overSeveralRows =
        spanningRows(table, row -> table.rows().get(row).inside).stream()
            .map(it -> key(it.log(), it.last()))
            .collect(Collectors.toSet());
    onHeadings(table).stream()
        .filter(it -> overSeveralRows.contains(key(it.log(), it.last())))
        .forEach(changes::add);
    return changes;
  }

  /// The steps in each row that is older than all those above it.
  private List<Touch> onHeadings(Table table) {
    List<Touch> steps = new ArrayList<>();
    int oldest = Integer.MAX_VALUE;
    for (Line row : table.rows()) {
      int made =
          row.inside.stream()
              .filter(Touch::isOnTab)
              .mapToInt(it -> search.lamport(it.log(), it.last()))
              .min()
              .orElseThrow();
      if (made < oldest) {
        steps.addAll(row.inside);
        oldest = made;
      }
    }
    return steps;
  }

  /// Those of each row's steps whose transaction has such a step in an earlier row too.
  private static List<Touch> spanningRows(Table table, IntFunction<List<Touch>> stepsOfRow) {
    List<Touch> spanning = new ArrayList<>();
    Map<Long, Integer> firstRows = new HashMap<>();
    for (int row = 0; row < table.rows().size(); row++) {
      for (Touch touch : stepsOfRow.apply(row)) {
        if (firstRows.merge(key(touch.log(), touch.last()), row, Math::min) < row) {
          spanning.add(touch);
        }
      }
    }
    return spanning;
  }

  private Unsettled judge(Table table) {
    List<Touch> all = table.lines().flatMap(TableCrossings::stepsOf).toList();
    if (!checkersOf(all).isEmpty()) {
      return new Unsettled(table.from(), table.to(), List.of());
    }
    workLeft += (long) WORK_A_TOUCH * all.size();
    findChains(all);
    Set<Action> crossed = new HashSet<>();
    List<Touch> onTabs = new ArrayList<>();
    List<Touch> columnSteps = new ArrayList<>();
    for (int row = 0; row < table.rows().size(); row++) {
      cross(stepsOf(table.rows().get(row)).toList(), List.of(), crossed);
      sortTabSteps(table, row, columnSteps, onTabs);
    }
    columnSteps.addAll(spanningRows(table, row -> table.rows().get(row).inside));
    cross(columnSteps, onTabs, crossed);
    cross(
        onHeadings(table),
        table.rows().stream().flatMap(TableCrossings::stepsOf).toList(),
        crossed);
    List<Line> shown = new ArrayList<>(table.rows());
    // The line break on a paragraph's near side opens that paragraph, or else the next line.
    List<Line> nextLines = new ArrayList<>(table.above());
    nextLines.addFirst(table.rows().getFirst());
    crossBeyond(table.above(), nextLines, crossed, shown);
    crossBeyond(table.below(), table.below(), crossed, shown);
    if (workLeft < 0) {
      return new Unsettled(
          table.above().getLast().from, table.below().getLast().to, joined(all.stream()));
    }
    int from = shown.stream().mapToInt(line -> line.from).min().orElseThrow();
    int to = shown.stream().mapToInt(line -> line.to).max().orElseThrow();
    // The editor reads the whole table, so her check closes its cards too.
    Stream<Touch> unread =
        table.rows().stream()
            .flatMap(TableCrossings::stepsOf)
            .filter(it -> !crossed.isEmpty() && checkersOf(List.of(it)).isEmpty());
    return new Unsettled(
        from,
        to,
        joined(Stream.concat(unread, crossed.stream().flatMap(it -> it.touches.stream()))));
  }

  private static Stream<Touch> stepsOf(Line row) {
    return Stream.concat(row.opening.stream(), row.inside.stream());
  }

  private static void sortTabSteps(
      Table table, int index, List<Touch> columnSteps, List<Touch> otherSteps) {
    Line row = table.rows().get(index);
    Line next =
        index + 1 < table.rows().size() ? table.rows().get(index + 1) : table.below().getFirst();
    Set<Long> onBreaks =
        Stream.concat(stepsOf(row), next.opening.stream())
            .filter(it -> it.isOnBreak() && it.transaction() >= 0)
            .map(it -> key(it.log(), it.transaction()))
            .collect(Collectors.toSet());
    for (Touch touch : row.inside) {
      if (touch.isOnTab()) {
        boolean isOfRow =
            touch.transaction() >= 0 && onBreaks.contains(key(touch.log(), touch.transaction()));
        (isOfRow ? otherSteps : columnSteps).add(touch);
      }
    }
  }

  /// A cell's words that land beyond a colleague's new paragraphs leave no step in their row.
  ///
  /// @param opened for each paragraph, the line that the break on its near side opens
  /// @param shown takes the paragraphs that have such words
  private void crossBeyond(
      List<Line> paragraphs, List<Line> opened, Set<Action> crossed, List<Line> shown) {
    List<Action> breaks = new ArrayList<>();
    for (int index = 0; index < paragraphs.size(); index++) {
      breaks.addAll(actionsOf(opened.get(index).opening, List.of()));
      for (Action words : actionsOf(paragraphs.get(index).inside, List.of())) {
        // Words that were typed in sight of any of those breaks were meant for their side of it.
        if (--workLeft < 0 || breaks.reversed().stream().anyMatch(it -> hadSeen(words, it))) {
          continue;
        }
        for (Action lineBreak : breaks) {
          if (!areSettled(words, lineBreak) && !hadSeen(lineBreak, words)) {
            crossed.addAll(List.of(words, lineBreak));
            shown.add(paragraphs.get(index));
          }
        }
      }
    }
  }

  /// Adds to `crossed` both sides of each unsettled pair that is unaware, and has one of `pivots`.
  private void cross(List<Touch> pivots, List<Touch> others, Set<Action> crossed) {
    List<Action> earlierActions = new ArrayList<>();
    List<Action> earlierPivots = new ArrayList<>();
    for (Action action : actionsOf(pivots, others)) {
      List<Action> rivals = action.isPivot ? earlierActions : earlierPivots;
      action.hasSeenAllBefore = action.isPivot;
      // Whoever has seen an author's step has seen that author's earlier ones.
      Set<Author> seen = new HashSet<>();
      for (int before = rivals.size() - 1; before >= 0 && --workLeft >= 0; before--) {
        Action earlier = rivals.get(before);
        boolean isSettled = areSettled(action, earlier);
        if (seen.contains(earlier.log.author)
            || (isSettled ? areChained(action, earlier) : hadSeen(action, earlier))) {
          if (earlier.hasSeenAllBefore) {
            break;
          }
          seen.add(earlier.log.author);
        } else {
          action.hasSeenAllBefore = false;
          if (!isSettled) {
            crossed.addAll(List.of(action, earlier));
          }
        }
      }
      earlierActions.add(action);
      if (action.isPivot) {
        earlierPivots.add(action);
      }
    }
  }

  private void findChains(List<Touch> touches) {
    chains.clear();
    List<Action> actions = inOrder(touches, List.of());
    for (int index = 0, chain = 0; index < actions.size() && workLeft >= 0; index++) {
      Action action = actions.get(index);
      chain += index > 0 && isShownBySearch(action, actions.get(index - 1)) ? 0 : 1;
      chains.put(key(action.log, action.last), chain);
    }
  }

  private boolean hadSeen(Action action, Action other) {
    return IN_ORDER.compare(other, action) <= 0
        && (areChained(action, other) || isShownBySearch(action, other));
  }

  /// Whether the two are known to be aware of each other in some order, with no search.
  private boolean areChained(Action one, Action other) {
    Integer chain = chains.get(key(one.log, one.last));
    return one.log.index == other.log.index
        || (chain != null && chain.equals(chains.get(key(other.log, other.last))));
  }

  private boolean isShownBySearch(Action action, Action other) {
    long before = search.work();
    boolean hadSeen = search.hadSeen(action.log, action.last, other.log, other.last);
    workLeft -= search.work() - before;
    return hadSeen;
  }

  private static boolean areSettled(Action one, Action other) {
    return !Collections.disjoint(one.checkers, other.checkers);
  }

  private List<Action> actionsOf(List<Touch> pivots, List<Touch> others) {
    List<Action> actions = inOrder(pivots, others);
    actions.forEach(action -> action.checkers = checkersOf(action.touches));
    return actions;
  }

  private List<Action> inOrder(List<Touch> pivots, List<Touch> others) {
    Map<Long, Action> actions = new HashMap<>();
    int index = 0;
    for (Touch touch : Stream.concat(pivots.stream(), others.stream()).toList()) {
      Action action =
          actions.computeIfAbsent(
              key(touch.log(), touch.last()),
              _ ->
                  new Action(touch.log(), touch.last(), search.lamport(touch.log(), touch.last())));
      action.touches.add(touch);
      action.isPivot |= index++ < pivots.size();
    }
    return actions.values().stream().sorted(IN_ORDER).toList();
  }

  private Set<Author> checkersOf(List<Touch> touches) {
    return checked.getOrDefault(touches.getFirst().log().author, Map.of()).keySet().stream()
        .filter(checker -> touches.stream().allMatch(touch -> hasChecked(checker, touch)))
        .collect(Collectors.toSet());
  }

  private boolean hasChecked(Author checker, Touch touch) {
    StepSet steps = checked.getOrDefault(touch.log().author, Map.of()).get(checker);
    return steps != null && steps.has(touch.from(), touch.to());
  }

  private static List<IdRange> joined(Stream<Touch> touches) {
    Map<Author, StepSet> steps = new TreeMap<>();
    touches.forEach(
        it -> steps.computeIfAbsent(it.log().author, _ -> new StepSet()).add(it.from(), it.to()));
    List<IdRange> ranges = new ArrayList<>();
    steps.forEach(
        (author, set) -> set.ends.forEach((from, to) -> ranges.add(new IdRange(author, from, to))));
    return ranges;
  }

  private static long key(AuthorLog log, int step) {
    return ((long) log.index << Integer.SIZE) | step;
  }

  /// Some of one author's steps, as ranges of which no two touch.
  private static final class StepSet {
    final TreeMap<Integer, Integer> ends = new TreeMap<>();

    void add(int from, int to) {
      var before = ends.floorEntry(from);
      int start = before != null && before.getValue() >= from ? before.getKey() : from;
      var touched = ends.subMap(start, true, to, true);
      int end = touched.isEmpty() ? to : Math.max(to, touched.lastEntry().getValue());
      touched.clear();
      ends.put(start, end);
    }

    boolean has(int from, int to) {
      var before = ends.floorEntry(from);
      return before != null && before.getValue() >= to;
    }
  }
}
