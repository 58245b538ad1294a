package org.quillhouse.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.text.CopiedRows.Doubt;
import org.quillhouse.text.TableChecks.StepSet;
import org.quillhouse.text.TableSteps.Block;
import org.quillhouse.text.TableSteps.Line;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.AuthorLog;

/// Finds the tables that may have merged wrongly, and that no editor has read since. A table is
/// only lines and tabs, so edits that are each right can leave a figure in another cell. This asks
/// who was unaware of whom, and never what they meant. [TableSteps] defines lines and rows, and
/// [Table] which rows belong together.
///
/// 1. Two steps are *unaware* if their authors differ, and stamps show neither to have had the
///    other. Each is judged by the last step of its transaction.
/// 2. A *column step* is a step on a tab, whose transaction touches no line break in that row or at
///    its ends.
/// 3. Two unaware steps of a table *cross* in each of these cases:
///    - Both are in one row, which includes the line break before it.
///    - One is in a row that is or was the first, or under titles, whose headings say what the
///      other cells mean.
///    - One is on a tab, and the other is a column step or its transaction changes several rows.
///    - One is in a paragraph beside the table, and had seen none of the line breaks between the
///      two. The other is on one of those.
/// 4. A crossing is *settled* if the checks of one author name both steps.
/// 5. Rows that were [carried][Carried] or [copied][CopiedRows] out of a table with a crossing need
///    a check of their own. So do rows that are [restored][RestoredRows] from before a mend.
/// 6. So does an edit whose writer says that it was [blind][Blind] to a step of its table.
///
/// The search is bounded. A table that it cannot finish is reported with all its steps, and needs
/// no search once they are checked. See journal/decisions/crossed-tables-wait-for-an-editor.md.
public final class TableCrossings {
  /// About a second's work, beyond what each step of a table is allowed for itself.
  private static final long WORK = 4_000_000;

  private static final int WORK_A_TOUCH = 12;

  /// A longer cell is prose, as in a transcript with a tab after each speaker.
  private static final int LONGEST_LABEL = 80;

  /// None can have seen one that follows it.
  private static final Comparator<Action> IN_ORDER =
      Comparator.<Action>comparingInt(it -> it.lamport)
          .thenComparing(it -> it.log.author)
          .thenComparingInt(it -> it.last);

  /// What an annotation says about tables.
  public sealed interface Note {}

  /// Says that an editor has read what these steps did.
  public record Check(Author by, List<IdRange> steps) implements Note {}

  /// Says that these steps wrote a table that had an unsettled crossing in an archived story.
  public record Carried(List<IdRange> steps) implements Note {}

  /// Says that the edits which have these steps were chosen without regard to others that had
  /// arrived, as when a key comes a moment after a colleague's, or a card's wording is kept.
  ///
  /// @param unseen empty if they may be any
  public record Blind(IdRange steps, List<IdRange> unseen) implements Note {}

  /// A suggested change to the text between two positions.
  public record Change(int from, int to, boolean bringsTab) {}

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

  /// What the search of one table found.
  private static final class Found {
    final Set<Action> unsettled = new LinkedHashSet<>();

    /// Those that may have crossed, and were checked.
    final Set<Action> settled = new LinkedHashSet<>();

    /// The paragraphs that have words which were meant for the table.
    final List<Line> strays = new ArrayList<>();

    boolean isComplete;

    void add(Action one, Action other) {
      (areSettled(one, other) ? settled : unsettled).addAll(List.of(one, other));
    }
  }

  private final TextSnapshot story;
  private final Sight sight;
  private final TableChecks checks;
  private final Map<Author, StepSet> carried = new HashMap<>();
  private final BlindEdits blind = new BlindEdits();
  private final Map<Table, Found> searched = new HashMap<>();

  /// For the last step of each action of the table at hand, the number of its *chain*, in which
  /// each has seen the one before. That spares a search through a robot's every write.
  private final Map<Long, Integer> chains = new HashMap<>();

  private TableCrossings(TextSnapshot story, List<? extends Note> notes, long work) {
    this.story = story;
    sight = new Sight(story, work);
    List<Check> counted = new ArrayList<>();
    for (Note note : notes) {
      switch (note) {
        case Check check -> {
          if (check.steps.stream().allMatch(it -> it.to() <= story.version().count(it.author()))) {
            counted.add(check);
          }
        }
        case Blind edit -> blind.add(edit);
        case Carried(List<IdRange> steps) ->
            steps.forEach(it ->
                carried.computeIfAbsent(it.author(), _ -> new StepSet()).add(it.from(), it.to()));
      }
    }
    checks = new TableChecks(counted);
  }

  /// Those of the tables that the body's range touches which have a crossing that is not settled.
  ///
  /// @param notes those in this version. A check that names a later step does not count.
  public static List<Unsettled> in(
      TextSnapshot story, int from, int to, Supplier<List<? extends Note>> notes) {
    return in(story, from, to, notes, WORK);
  }

  static List<Unsettled> in(
      TextSnapshot story, int from, int to, Supplier<List<? extends Note>> notes, long work) {
    TableSteps.Layout layout = TableSteps.around(story, from, to);
    if (layout.blocks().isEmpty()) {
      return List.of();
    }
    var crossings = new TableCrossings(story, notes.get(), work);
    List<Table> tables = Table.in(layout, new Sight(story, WORK));
    List<Table> open =
        tables.stream()
            .filter(it -> it.touches(from, to) && crossings.checks.checkersOf(allOf(it)).isEmpty())
            .toList();
    // These get the work first, since any other matters only if it was copied.
    open.forEach(crossings::search);
    Map<Table, List<Touch>> copies =
        open.isEmpty() || tables.size() == 1
            ? Map.of()
            : CopiedRows.in(tables, crossings::doubtsIn, crossings.checks, new Sight(story, WORK));
    return open.stream()
        .map(it -> crossings.judge(it, copies.getOrDefault(it, List.of())))
        .filter(it -> !it.steps.isEmpty())
        .toList();
  }

  /// Whether a suggestion's changes would put cells under other labels than its writer had seen on
  /// taking `step`. That is so in each of these cases, for a step that the writer had not seen:
  ///
  /// - It changed the table's columns, and a change brings a tab.
  /// - Its transaction changed the row of a change, and typed letters in the headings, as a swap of
  ///   columns does, or in that row and another, as a sort does.
  /// - It changed letters in the heading of a change's column, or in the first cell of its row.
  /// - It is in a table whose headings the suggestion changes together with other rows.
  public static boolean haveLabelsChanged(TextSnapshot story, List<Change> changes, Id step) {
    var crossings = new TableCrossings(story, List.of(), WORK);
    List<Touch> steps =
        TableSteps.touching(story, changes.getFirst().from - 1, changes.getLast().to + 1).stream()
            .flatMap(block -> crossings.stepsThatRelabel(block, changes).stream())
            .toList();
    return story.frozenLogs().stream()
        .filter(log -> log.author.equals(step.author()) && step.number() < log.count())
        .map(log -> new Action(log, step.number(), crossings.sight.lamport(log, step.number())))
        .anyMatch(then ->
            crossings.inOrder(steps, List.of()).stream()
                .anyMatch(it -> crossings.sight.isSpent() || !crossings.isShownBySearch(then, it)));
  }

  private List<Touch> stepsThatRelabel(Block block, List<Change> changes) {
    List<Line> rows = block.rows();
    List<Touch> steps = new ArrayList<>();
    if (changes.stream()
        .anyMatch(it -> it.bringsTab && block.from() <= it.to + 1 && it.from - 1 <= block.to())) {
      steps.addAll(changesOfColumns(block));
    }
    Line headings = rows.get(block.headingRow());
    if (headings.isTitle()) {
      // These are indented paragraphs, or a table with nothing to mislabel.
      return steps;
    }
    List<Line> changed = rowsWith(changes, rows);
    if (changed.size() > 1 && changed.contains(headings)) {
      return rows.stream().flatMap(Line::steps).toList();
    }
    Set<Long> swaps = transactionsOf(lettersTypedIn(headings));
    Set<Long> sorts = transactionsOf(spanningRows(rows, row -> lettersTypedIn(rows.get(row))));
    Set<Integer> columns = new HashSet<>();
    for (Line row : changed) {
      if (row.number > headings.number) {
        List<Integer> own =
            changes.stream()
                .filter(it -> row.from <= it.from && it.from <= row.to)
                .map(it -> row.columnAt(it.from))
                .toList();
        columns.addAll(own);
        steps.addAll(own.contains(0) ? List.of() : rewordings(row, 0));
      }
      for (Touch touch : row.number == headings.number ? List.<Touch>of() : row.inside) {
        long key = key(touch.log(), touch.last());
        if (swaps.contains(key) || (sorts.contains(key) && touch.hasLetter())) {
          steps.add(touch);
        }
      }
    }
    columns.forEach(column -> steps.addAll(rewordings(headings, column)));
    return steps;
  }

  /// The steps on a label's letters, but not on those of a deleted row or column that lie there.
  private static List<Touch> rewordings(Line row, int column) {
    if (row.lengthOfCell(column) > LONGEST_LABEL) {
      return List.of();
    }
    Set<Long> removals =
        transactionsOf(row.inside.stream().filter(it -> it.isOnTab() && !it.isInsert()).toList());
    return row.inCell(column).stream()
        .filter(
            it -> it.hasLetter() && !it.isOnTab() && !removals.contains(key(it.log(), it.last())))
        .toList();
  }

  private static List<Touch> lettersTypedIn(Line row) {
    return row.inside.stream().filter(it -> it.isInsert() && it.hasLetter()).toList();
  }

  /// Both lists are in the order of the text.
  private static List<Line> rowsWith(List<Change> changes, List<Line> rows) {
    List<Line> changed = new ArrayList<>();
    int next = 0;
    for (Line row : rows) {
      while (next < changes.size() && changes.get(next).to < row.from) {
        next++;
      }
      if (next < changes.size() && changes.get(next).from <= row.to) {
        changed.add(row);
      }
    }
    return changed;
  }

  private static Set<Long> transactionsOf(List<Touch> steps) {
    return steps.stream()
        .filter(it -> it.transaction() >= 0)
        .map(it -> key(it.log(), it.last()))
        .collect(Collectors.toSet());
  }

  /// The first row's column steps, each transaction's column steps if it has some in two rows, and
  /// the steps on the headings of a transaction that changes several rows. Any others only pad,
  /// mend or reword one row.
  private List<Touch> changesOfColumns(Block block) {
    List<Touch> changes =
        spanningRows(
            block.rows(),
            row -> {
              List<Touch> steps = new ArrayList<>();
              sortTabSteps(block, row, steps, new ArrayList<>());
              return steps;
            });
    sortTabSteps(block, 0, changes, new ArrayList<>());
    Set<Long> overSeveralRows =
        spanningRows(block.rows(), row -> block.rows().get(row).inside).stream()
            .map(it -> key(it.log(), it.last()))
            .collect(Collectors.toSet());
    onHeadings(block).stream()
        .filter(it -> overSeveralRows.contains(key(it.log(), it.last())))
        .forEach(changes::add);
    return changes;
  }

  /// The steps in each row that is older than all those above it, and in those down to its
  /// headings.
  private List<Touch> onHeadings(Block block) {
    List<Touch> steps = new ArrayList<>();
    int oldest = Integer.MAX_VALUE;
    int heading = block.rows().get(block.headingRow()).number;
    for (Line row : block.rows()) {
      int made =
          row.inside.stream()
              .filter(Touch::isOnTab)
              .mapToInt(it -> sight.lamport(it.log(), it.last()))
              .min()
              .orElseThrow();
      if (made < oldest || row.number <= heading) {
        steps.addAll(row.inside);
      }
      oldest = Math.min(oldest, made);
    }
    return steps;
  }

  /// Those of each row's steps whose transaction has such a step in an earlier row too.
  private static List<Touch> spanningRows(List<Line> rows, IntFunction<List<Touch>> stepsOfRow) {
    List<Touch> spanning = new ArrayList<>();
    Map<Long, Integer> firstRows = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      for (Touch touch : stepsOfRow.apply(row)) {
        if (firstRows.merge(key(touch.log(), touch.last()), row, Math::min) < row) {
          spanning.add(touch);
        }
      }
    }
    return spanning;
  }

  private static List<Touch> allOf(Table table) {
    return table.lines().flatMap(Line::steps).toList();
  }

  private Found search(Table table) {
    return searched.computeIfAbsent(table, this::searchAnew);
  }

  private Found searchAnew(Table table) {
    List<Touch> all = allOf(table);
    sight.spend((long) -WORK_A_TOUCH * all.size());
    findChains(all);
    var found = new Found();
    List<Touch> onTabs = new ArrayList<>();
    List<Touch> columnSteps = new ArrayList<>();
    List<Touch> headings = new ArrayList<>();
    for (Block block : table.blocks) {
      for (int row = 0; row < block.rows().size(); row++) {
        cross(block.rows().get(row).steps().toList(), List.of(), found);
        sortTabSteps(block, row, columnSteps, onTabs);
      }
      headings.addAll(onHeadings(block));
      // The line break on a paragraph's near side opens that paragraph, or else the next line.
      List<Line> nextLines = new ArrayList<>(block.above());
      nextLines.addFirst(block.rows().getFirst());
      crossBeyond(block.above(), nextLines, found);
      crossBeyond(block.below(), block.below(), found);
    }
    columnSteps.addAll(spanningRows(table.rows, row -> table.rows.get(row).inside));
    cross(columnSteps, onTabs, found);
    cross(headings, table.steps().toList(), found);
    found.isComplete = !sight.isSpent();
    return found;
  }

  /// The steps that need a check though they have crossed none.
  private Stream<Touch> doubtedIn(Table table) {
    Stream<Touch> carriedIn =
        table
            .steps()
            .filter(it -> {
              StepSet steps = carried.get(it.log().author);
              return steps != null && steps.has(it.from(), it.to());
            });
    return Stream.concat(carriedIn, blind.in(table));
  }

  private List<Doubt> doubtsIn(Table table) {
    Found found = search(table);
    return Stream.of(
            found.unsettled.stream().map(it -> new Doubt(it.touches, true)),
            found.settled.stream().map(it -> new Doubt(it.touches, false)),
            (found.isComplete ? doubtedIn(table) : table.steps())
                .map(it -> new Doubt(List.of(it), false)))
        .flatMap(it -> it)
        .toList();
  }

  private Unsettled judge(Table table, List<Touch> copied) {
    Found found = search(table);
    if (!found.isComplete) {
      return new Unsettled(
          table.blocks.getFirst().above().getLast().from,
          table.blocks.getLast().below().getLast().to,
          TableChecks.naming(allOf(table).stream()));
    }
    List<Line> shown = Stream.concat(table.rows.stream(), found.strays.stream()).toList();
    int from = shown.stream().mapToInt(line -> line.from).min().orElseThrow();
    int to = shown.stream().mapToInt(line -> line.to).max().orElseThrow();
    if (found.unsettled.isEmpty()
        && Stream.concat(copied.stream(), doubtedIn(table)).noneMatch(checks::lack)
        && !isRestored(table)) {
      return new Unsettled(from, to, List.of());
    }
    // The editor reads the whole table, so her check closes its cards too.
    Stream<Touch> unread = table.steps().filter(checks::lack);
    Stream<Touch> crossed = found.unsettled.stream().flatMap(it -> it.touches.stream());
    return new Unsettled(from, to, TableChecks.naming(Stream.concat(unread, crossed)));
  }

  private boolean isRestored(Table table) {
    List<Doubt> doubts = doubtsIn(table);
    if (doubts.isEmpty()) {
      return false;
    }
    var own = new Sight(story, WORK);
    return RestoredRows.areIn(table, CopiedRows.periodsOf(doubts, checks, own), checks, own);
  }

  private static void sortTabSteps(
      Block block, int index, List<Touch> columnSteps, List<Touch> otherSteps) {
    Line row = block.rows().get(index);
    Set<Long> onBreaks =
        Stream.concat(row.steps(), block.after(index).opening.stream())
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
  private void crossBeyond(List<Line> paragraphs, List<Line> opened, Found found) {
    List<Action> breaks = new ArrayList<>();
    for (int index = 0; index < paragraphs.size(); index++) {
      breaks.addAll(actionsOf(opened.get(index).opening, List.of()));
      if (paragraphs.get(index).isRow) {
        continue;
      }
      for (Action words : actionsOf(paragraphs.get(index).inside, List.of())) {
        // Words that were typed in sight of any of those breaks were meant for their side of it.
        if (!sight.spend(1) || breaks.reversed().stream().anyMatch(it -> hadSeen(words, it))) {
          continue;
        }
        for (Action lineBreak : breaks) {
          boolean isSettled = areSettled(words, lineBreak);
          if (!(isSettled ? areChained(lineBreak, words) : hadSeen(lineBreak, words))) {
            found.add(words, lineBreak);
            if (!isSettled) {
              found.strays.add(paragraphs.get(index));
            }
          }
        }
      }
    }
  }

  /// Finds both sides of each pair that is unaware, and has one of `pivots`.
  private void cross(List<Touch> pivots, List<Touch> others, Found found) {
    List<Action> earlierActions = new ArrayList<>();
    List<Action> earlierPivots = new ArrayList<>();
    for (Action action : actionsOf(pivots, others)) {
      List<Action> rivals = action.isPivot ? earlierActions : earlierPivots;
      action.hasSeenAllBefore = action.isPivot;
      // Whoever has seen an author's step has seen that author's earlier ones.
      Set<Author> seen = new HashSet<>();
      for (int before = rivals.size() - 1; before >= 0 && sight.spend(1); before--) {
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
          found.add(action, earlier);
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
    for (int index = 0, chain = 0; index < actions.size() && !sight.isSpent(); index++) {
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
    return sight.hadSeen(action.log, action.last, other.log, other.last);
  }

  private static boolean areSettled(Action one, Action other) {
    return !Collections.disjoint(one.checkers, other.checkers);
  }

  private List<Action> actionsOf(List<Touch> pivots, List<Touch> others) {
    List<Action> actions = inOrder(pivots, others);
    actions.forEach(action -> action.checkers = checks.checkersOf(action.touches));
    return actions;
  }

  private List<Action> inOrder(List<Touch> pivots, List<Touch> others) {
    Map<Long, Action> actions = new HashMap<>();
    int index = 0;
    for (Touch touch : Stream.concat(pivots.stream(), others.stream()).toList()) {
      Action action =
          actions.computeIfAbsent(
              key(touch.log(), touch.last()),
              _ -> new Action(touch.log(), touch.last(), sight.lamport(touch.log(), touch.last())));
      action.touches.add(touch);
      action.isPivot |= index++ < pivots.size();
    }
    return actions.values().stream().sorted(IN_ORDER).toList();
  }

  private static long key(AuthorLog log, int step) {
    return ((long) log.index << Integer.SIZE) | step;
  }
}
