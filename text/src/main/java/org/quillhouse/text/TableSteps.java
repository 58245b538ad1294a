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

/// Finds the blocks of rows in a story's body, and the steps that typed or deleted the characters
/// of each of their lines. It costs one walk of the story, and one pass over its spans.
///
/// A *line* is all that stands between two visible line breaks, tombstones included. A *row* is a
/// line that has a tab, visible or deleted, and a *block* is a run of rows. Marks play no part.
final class TableSteps {
  /// For a [Touch], and for all that is made of it while it is judged.
  private static final int BYTES_EACH = 320;

  private static final long BYTES_A_RANGE = 64;

  /// How many lines beside a table are searched for words that were meant for its edge.
  private static final int LINES_BEYOND = 30;

  /// The page's `cell-labels.ts` has the same number.
  private static final int MOST_TITLES = 2;

  private static final int BORROWED_AT_ONCE = 1 << 20;
  private static final int READ_AT_ONCE = 1 << 12;

  /// The steps from `from` up to `to`, which are in one burst.
  ///
  /// @param transaction the first step of the transaction that has them all, or -1
  /// @param last the last step of their last transaction, by which they are judged
  /// @param character the first that they typed or deleted, by its step in `owner`
  record Touch(
      AuthorLog log,
      int from,
      int to,
      int transaction,
      int last,
      boolean isOnTab,
      boolean isOnBreak,
      AuthorLog owner,
      int character) {
    String text() {
      return owner.text(character, character + to - from);
    }

    boolean hasLetter() {
      return text().codePoints().anyMatch(Character::isLetter);
    }

    boolean isInsert() {
      return log.isInsert(log.spanOf(from));
    }
  }

  /// A visible tab, which is a step in the `range`th of its line's characters.
  private record Tab(int range, int step, int position) {}

  static final class Line {
    /// Its visible characters, by their positions.
    final int from;

    int to;

    /// How many visible line breaks come before it.
    final int number;

    /// The steps on the line break before it.
    final List<Touch> opening = new ArrayList<>(1);

    final List<Touch> inside = new ArrayList<>(2);
    private final @Nullable IdRange lineBreak;
    private final List<IdRange> characters = new ArrayList<>(2);
    boolean isRow;

    /// Only [#touching] notes them.
    private final List<Tab> tabs = new ArrayList<>(0);

    /// How many of its cells have more than spaces, and whether the last does.
    private int filledCells;

    private boolean isLastCellFilled;

    private Line(int from, int number, @Nullable IdRange lineBreak) {
      this.number = number;
      this.from = from;
      this.lineBreak = lineBreak;
      to = from;
    }

    /// Whether it has too few words to be a table's headings.
    boolean isTitle() {
      return filledCells < 2;
    }

    int columnAt(int position) {
      return (int) tabs.stream().filter(it -> it.position < position).count();
    }

    int lengthOfCell(int column) {
      if (column > tabs.size()) {
        return 0;
      }
      int start = column == 0 ? from : tabs.get(column - 1).position + 1;
      return (column == tabs.size() ? to : tabs.get(column).position) - start;
    }

    /// The steps on a cell's characters, deleted ones too.
    List<Touch> inCell(int column) {
      Map<Author, TableChecks.StepSet> cell = new HashMap<>();
      Tab before = column > 0 && column <= tabs.size() ? tabs.get(column - 1) : null;
      Tab after = column < tabs.size() ? tabs.get(column) : null;
      int end = after != null ? after.range + 1 : column > tabs.size() ? 0 : characters.size();
      for (int index = before == null ? 0 : before.range; index < end; index++) {
        IdRange range = characters.get(index);
        int low = before != null && before.range == index ? before.step + 1 : range.from();
        int high = after != null && after.range == index ? after.step : range.to();
        if (low < high) {
          cell.computeIfAbsent(range.author(), _ -> new TableChecks.StepSet()).add(low, high);
        }
      }
      return inside.stream()
          .filter(it ->
              cell.containsKey(it.owner.author)
                  && cell.get(it.owner.author)
                      .overlaps(it.character, it.character + it.to - it.from))
          .toList();
    }

    private void countCells(String text, int start, int end) {
      for (int at = start; at < end && isTitle(); at++) {
        char each = text.charAt(at);
        if (each == '\t') {
          isLastCellFilled = false;
        } else if (!isLastCellFilled && !Character.isWhitespace(each)) {
          isLastCellFilled = true;
          filledCells++;
        }
      }
    }

    Stream<Touch> steps() {
      return Stream.concat(opening.stream(), inside.stream());
    }
  }

  /// @param above up to [#LINES_BEYOND] lines before its rows, the nearest first, and `below` those
  ///   after. Beyond an end of the story is one line with no steps.
  record Block(List<Line> above, List<Line> rows, List<Line> below) {
    Stream<Line> lines() {
      return Stream.of(above, rows, below).flatMap(List::stream);
    }

    int from() {
      return rows.getFirst().from;
    }

    int to() {
      return rows.getLast().to;
    }

    /// A block with nothing visible has no character to share with the range.
    boolean touches(int from, int to) {
      return from() == to()
          ? from <= from() && from() <= to && from < to
          : from() < to && from < to();
    }

    /// The index of the row with its headings: the first, or one just under its titles.
    int headingRow() {
      for (int row = 0; row < Math.min(rows.size(), MOST_TITLES + 1); row++) {
        if (!rows.get(row).isTitle()) {
          return row;
        }
      }
      return 0;
    }

    /// The row's neighbour below, which a line break at the row's end opens.
    Line after(int row) {
      return row + 1 < rows.size() ? rows.get(row + 1) : below.getFirst();
    }
  }

  /// @param breaks every visible line break of the body, in order
  record Layout(List<Block> blocks, List<IdRange> breaks) {}

  /// Characters of one line, up to the step `to`, and the list that takes the steps on them.
  private record Stretch(int to, List<Touch> touches) {}

  private final TextSnapshot story;
  private final int from;
  private final int to;
  private final boolean wantsAll;
  private final List<Block> blocks = new ArrayList<>();
  private final List<IdRange> breaks = new ArrayList<>();
  private final Map<Author, AuthorLog> logs = new HashMap<>();

  /// By the index of a log, and then by their first steps.
  private final Map<Integer, NavigableMap<Integer, Stretch>> stretches = new HashMap<>();

  /// In the same way, the step at which each transaction ends.
  private final Map<Integer, NavigableMap<Integer, Integer>> transactions = new HashMap<>();

  /// The latest lines, the nearest first.
  private final Deque<Line> above = new ArrayDeque<>(List.of(new Line(0, 0, null)));

  /// The latest blocks' lists of those after them, while they are to grow.
  private final List<List<Line>> below = new ArrayList<>();

  private List<Line> rows = new ArrayList<>();
  private Line line = new Line(0, 0, null);
  private boolean isAnyTouched;
  private boolean isPastRange;
  private long keptBytes;
  private long borrowedBytes = BORROWED_AT_ONCE;

  private TableSteps(TextSnapshot story, int from, int to, boolean wantsAll) {
    this.wantsAll = wantsAll;
    this.story = story;
    this.from = from;
    this.to = to;
  }

  static List<Block> touching(TextSnapshot story, int from, int to) {
    return new TableSteps(story, from, to, false).find().blocks;
  }

  /// All the story's blocks, or none if the range touches none.
  static Layout around(TextSnapshot story, int from, int to) {
    return new TableSteps(story, from, to, true).find();
  }

  private Layout find() {
    if (story.frozenLogs().stream().anyMatch(TableSteps::hasTab)) {
      findBlocks();
    }
    if (!isAnyTouched) {
      return new Layout(List.of(), List.of());
    }
    findInserts();
    story.frozenLogs().stream().forEach(this::findDeletes);
    return new Layout(blocks, breaks);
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

  private void findBlocks() {
    story.visitBody(
        story.version()::count,
        (characters, areVisible, text) -> {
          if (!isPastRange) {
            read(characters, areVisible, text.get());
          }
        });
    int end = line.to;
    for (int i = 0; i < 2; i++) {
      endLine(new Line(end, breaks.size(), null));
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
        if (areVisible && !wantsAll) {
          noteTabs(text, at, end, step);
        }
        line.isRow |= text.indexOf('\t', at, end) >= 0;
        line.to += areVisible ? count : 0;
        line.countCells(text, at, areVisible ? end : at);
        keep(BYTES_A_RANGE);
      }
      step += count;
      if (lineBreak >= 0) {
        breaks.add(new IdRange(characters.author(), step, step + 1));
        keep(BYTES_A_RANGE);
        endLine(new Line(line.to + 1, breaks.size(), breaks.getLast()));
        step++;
      }
      at = end + 1;
    }
  }

  private void noteTabs(String text, int start, int end, int step) {
    int count = 0;
    for (int at = start, tab; (tab = text.indexOf('\t', at, end)) >= 0; at = tab + 1, count++) {
      count += text.codePointCount(at, tab);
      line.tabs.add(new Tab(line.characters.size() - 1, step + count, line.to + count));
    }
  }

  private void endLine(Line next) {
    if (!line.isRow && !rows.isEmpty()) {
      endBlock();
    }
    below.forEach(it -> it.add(line));
    below.removeIf(it -> it.size() == LINES_BEYOND);
    if (line.isRow) {
      rows.add(line);
      keep(BYTES_EACH);
    } else {
      pass(line);
      isPastRange = line.to >= to && (!isAnyTouched || (!wantsAll && below.isEmpty()));
    }
    line = next;
  }

  private void pass(Line passed) {
    above.addFirst(passed);
    if (above.size() > LINES_BEYOND) {
      Line dropped = above.removeLast();
      keptBytes -= dropped.isRow ? 0 : BYTES_A_RANGE * dropped.characters.size();
    }
  }

  private void endBlock() {
    var block = new Block(List.copyOf(above), rows, new ArrayList<>());
    isAnyTouched |= block.touches(from, to);
    if (wantsAll || block.touches(from, to)) {
      below.add(block.below);
      blocks.add(block);
    } else {
      rows.forEach(row -> keptBytes -= BYTES_EACH + BYTES_A_RANGE * row.characters.size());
    }
    rows.forEach(this::pass);
    rows = new ArrayList<>();
  }

  private void findInserts() {
    story.frozenLogs().stream().forEach(log -> logs.put(log.author, log));
    // A line may be near several blocks.
    blocks.stream().flatMap(Block::lines).distinct().forEach(this::findInserts);
  }

  private void findInserts(Line line) {
    if (line.lineBreak != null) {
      findInserts(line.lineBreak, line.opening);
    }
    line.characters.forEach(characters -> findInserts(characters, line.inside));
  }

  private void findInserts(IdRange characters, List<Touch> touches) {
    AuthorLog log = Objects.requireNonNull(logs.get(characters.author()));
    keep(BYTES_EACH - BYTES_A_RANGE);
    stretches
        .computeIfAbsent(log.index, _ -> new TreeMap<>())
        .put(characters.from(), new Stretch(characters.to(), touches));
    for (int step = characters.from(), end; step < characters.to(); step = end) {
      end = Math.min(characters.to(), log.end(log.spanOf(step)));
      touches.add(touch(log, step, end, log, step));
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
          stretch.getValue().touches.add(touch(log, step, step + high - low, owner, low));
        }
      }
    }
  }

  private Touch touch(AuthorLog log, int start, int end, AuthorLog owner, int character) {
    String text = owner.text(character, character + end - start);
    keep(BYTES_EACH);
    var begun = transactions.computeIfAbsent(log.index, _ -> transactionsOf(log)).floorEntry(start);
    boolean isWithin = begun != null && end <= begun.getValue();
    return new Touch(
        log,
        start,
        end,
        isWithin ? begun.getKey() : -1,
        (isWithin ? begun.getValue() : end) - 1,
        text.indexOf('\t') >= 0,
        text.indexOf('\n') >= 0,
        owner,
        character);
  }

  private NavigableMap<Integer, Integer> transactionsOf(AuthorLog log) {
    var ends = new TreeMap<Integer, Integer>();
    for (int span = 0; span < log.spanCount(); span++) {
      int steps = log.opensBurst(span) ? story.stamps().transactionSteps(log.burst(span)) : 0;
      if (steps > 0) {
        ends.put(log.start(span), Math.min(log.count(), log.start(span) + steps));
        keep(BYTES_EACH);
      }
    }
    return ends;
  }

  private void keep(long bytes) {
    keptBytes += bytes;
    if (keptBytes > borrowedBytes) {
      borrowedBytes = keptBytes + BORROWED_AT_ONCE;
      story.reserving(story.bytesToWalk() + borrowedBytes);
    }
  }
}
