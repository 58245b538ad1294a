package org.quillhouse.text;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.AuthorLog;

/// Finds the tables that a range of a story's body touches, and the steps that typed or deleted the
/// characters of each of their lines. It costs one walk of the story, and one pass over its spans.
///
/// A *line* is all that stands between two visible line breaks, tombstones included. A *row* is a
/// line that has a tab, visible or deleted, and a *table* is a run of rows. Marks play no part.
final class TableSteps {
  /// For a [Touch], and for all that is made of it while it is judged.
  private static final int BYTES_EACH = 320;

  /// How many paragraphs beside a table are searched for words that were meant for its edge.
  private static final int LINES_BEYOND = 30;

  private static final int BORROWED_AT_ONCE = 1 << 12;
  private static final int READ_AT_ONCE = 1 << 12;

  /// The steps from `from` up to `to`, which are in one burst.
  ///
  /// @param transaction the first step of the transaction that has them all, or -1
  /// @param last the last step of their last transaction, by which they are judged
  record Touch(
      AuthorLog log,
      int from,
      int to,
      int transaction,
      int last,
      boolean isOnTab,
      boolean isOnBreak) {}

  static final class Line {
    /// Its visible characters, by their positions.
    final int from;

    int to;

    /// The steps on the line break before it.
    final List<Touch> opening = new ArrayList<>(1);

    final List<Touch> inside = new ArrayList<>(2);
    private final @Nullable IdRange lineBreak;
    private final List<IdRange> characters = new ArrayList<>(2);
    private boolean isRow;

    private Line(int from, @Nullable IdRange lineBreak) {
      this.from = from;
      this.lineBreak = lineBreak;
      to = from;
    }
  }

  /// @param above up to [#LINES_BEYOND] paragraphs before its rows, the nearest first, and `below`
  ///   those after. Beyond an end of the story is one line with no steps.
  record Table(List<Line> above, List<Line> rows, List<Line> below) {
    Stream<Line> lines() {
      return Stream.of(above, rows, below).flatMap(List::stream);
    }

    int from() {
      return rows.getFirst().from;
    }

    int to() {
      return rows.getLast().to;
    }
  }

  /// Characters of one line, up to the step `to`, and the list that takes the steps on them.
  private record Stretch(int to, List<Touch> touches) {}

  private final TextSnapshot story;
  private final int from;
  private final int to;
  private final List<Table> tables = new ArrayList<>();
  private final Map<Author, AuthorLog> logs = new HashMap<>();

  /// By the index of a log, and then by their first steps.
  private final Map<Integer, NavigableMap<Integer, Stretch>> stretches = new HashMap<>();

  /// In the same way, the step at which each transaction ends.
  private final Map<Integer, NavigableMap<Integer, Integer>> transactions = new HashMap<>();

  /// The latest paragraphs since the last table, the nearest first.
  private final Deque<Line> above = new ArrayDeque<>(List.of(new Line(0, null)));

  /// The last table's list of those after it, while that is to grow.
  private @Nullable List<Line> below;

  private List<Line> rows = new ArrayList<>();
  private Line line = new Line(0, null);
  private boolean isPastRange;
  private long kept;

  private TableSteps(TextSnapshot story, int from, int to) {
    this.story = story;
    this.from = from;
    this.to = to;
  }

  static List<Table> touching(TextSnapshot story, int from, int to) {
    var steps = new TableSteps(story, from, to);
    if (story.frozenLogs().stream().anyMatch(TableSteps::hasTab)) {
      steps.findTables();
    }
    if (!steps.tables.isEmpty()) {
      steps.findInserts();
      story.frozenLogs().stream().forEach(steps::findDeletes);
    }
    return steps.tables;
  }

  /// Most stories have never had one, and this is far quicker than the walk.
  private static boolean hasTab(AuthorLog log) {
    for (int span = 0; span < log.spanCount(); span++) {
      int end = log.isInsert(span) ? log.end(span) : 0;
      for (int step = log.start(span); step < end; step += READ_AT_ONCE) {
        if (log.text(step, Math.min(end, step + READ_AT_ONCE)).indexOf('\t') >= 0) {
          return true;
        }
      }
    }
    return false;
  }

  private void findTables() {
    story.visitBody(
        story.version()::count,
        (characters, areVisible, text) -> {
          if (!isPastRange) {
            read(characters, areVisible, text.get());
          }
        });
    int end = line.to;
    for (int i = 0; i < 2; i++) {
      endLine(new Line(end, null));
    }
  }

  private void read(IdRange characters, boolean areVisible, String text) {
    int step = characters.from();
    for (int at = 0; at <= text.length(); ) {
      int lineBreak = areVisible ? text.indexOf('\n', at) : -1;
      int end = lineBreak < 0 ? text.length() : lineBreak;
      int count = text.codePointCount(at, end);
      if (count > 0) {
        line.characters.add(new IdRange(characters.author(), step, step + count));
        line.isRow |= text.indexOf('\t', at, end) >= 0;
        line.to += areVisible ? count : 0;
        keepOne();
      }
      step += count;
      if (lineBreak >= 0) {
        endLine(new Line(line.to + 1, new IdRange(characters.author(), step, step + 1)));
        step++;
      }
      at = end + 1;
    }
  }

  private void endLine(Line next) {
    if (line.isRow) {
      rows.add(line);
      below = null;
    } else {
      if (!rows.isEmpty()) {
        endTable();
      }
      if (below != null) {
        below.add(line);
        below = below.size() < LINES_BEYOND ? below : null;
      }
      above.addFirst(line);
      if (above.size() > LINES_BEYOND) {
        kept -= above.removeLast().characters.size();
      }
      isPastRange = line.to >= to && below == null;
    }
    line = next;
  }

  private void endTable() {
    if (isTouched(rows.getFirst().from, rows.getLast().to)) {
      below = new ArrayList<>();
      tables.add(new Table(List.copyOf(above), rows, below));
    } else {
      rows.forEach(row -> kept -= row.characters.size());
    }
    rows = new ArrayList<>();
    above.clear();
  }

  /// A table with nothing visible has no character to share with the range.
  private boolean isTouched(int start, int end) {
    return start == end ? from <= start && start <= to && from < to : start < to && from < end;
  }

  private void findInserts() {
    story.frozenLogs().stream().forEach(log -> logs.put(log.author, log));
    // A paragraph may lie between two tables.
    tables.stream().flatMap(Table::lines).distinct().forEach(this::findInserts);
  }

  private void findInserts(Line line) {
    if (line.lineBreak != null) {
      findInserts(line.lineBreak, line.opening);
    }
    line.characters.forEach(characters -> findInserts(characters, line.inside));
  }

  private void findInserts(IdRange characters, List<Touch> touches) {
    AuthorLog log = Objects.requireNonNull(logs.get(characters.author()));
    stretches
        .computeIfAbsent(log.index, _ -> new TreeMap<>())
        .put(characters.from(), new Stretch(characters.to(), touches));
    for (int step = characters.from(), end; step < characters.to(); step = end) {
      end = Math.min(characters.to(), log.end(log.spanOf(step)));
      touches.add(touch(log, step, end, log.text(step, end)));
    }
  }

  private void findDeletes(AuthorLog log) {
    for (int span = 0; span < log.spanCount(); span++) {
      var targets = log.isDelete(span) ? stretches.get(log.targetAuthor(span)) : null;
      if (targets == null) {
        continue;
      }
      AuthorLog owner = story.frozenLogs().get(log.targetAuthor(span));
      int start = log.start(span);
      int end = log.end(span);
      int lowest = log.lowestDeleted(span, start, end);
      int first = Objects.requireNonNullElse(targets.floorKey(lowest), lowest);
      for (var stretch : targets.subMap(first, lowest + end - start).entrySet()) {
        int low = Math.max(lowest, stretch.getKey());
        int high = Math.min(lowest + end - start, stretch.getValue().to);
        if (low < high) {
          boolean isForward = log.kind(span) == AuthorLog.Kind.DELETE_FORWARD;
          int step = isForward ? start + low - lowest : end - (high - lowest);
          stretch
              .getValue()
              .touches
              .add(touch(log, step, step + high - low, owner.text(low, high)));
        }
      }
    }
  }

  private Touch touch(AuthorLog log, int start, int end, String text) {
    keepOne();
    var begun = transactions.computeIfAbsent(log.index, _ -> transactionsOf(log)).floorEntry(start);
    boolean isWithin = begun != null && end <= begun.getValue();
    return new Touch(
        log,
        start,
        end,
        isWithin ? begun.getKey() : -1,
        (isWithin ? begun.getValue() : end) - 1,
        text.indexOf('\t') >= 0,
        text.indexOf('\n') >= 0);
  }

  private NavigableMap<Integer, Integer> transactionsOf(AuthorLog log) {
    var ends = new TreeMap<Integer, Integer>();
    for (int span = 0; span < log.spanCount(); span++) {
      int steps = log.opensBurst(span) ? story.stamps().transactionSteps(log.burst(span)) : 0;
      if (steps > 0) {
        ends.put(log.start(span), Math.min(log.count(), log.start(span) + steps));
        keepOne();
      }
    }
    return ends;
  }

  private void keepOne() {
    if (++kept % BORROWED_AT_ONCE == 0) {
      story.reserving(story.bytesToWalk() + BYTES_EACH * (kept + BORROWED_AT_ONCE));
    }
  }
}
