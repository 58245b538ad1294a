package org.quillhouse.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quillhouse.text.edit.Author;

/// Writers who change one table as the page and scripts do, and an oracle for what they merge. It
/// knows only the row and the column for which each letter was typed, and nothing of stamps.
final class TableDesk {
  record Splice(int from, int to, String text) {}

  private record Cell(int row, int column) {}

  /// The row or the column of a paragraph.
  private static final int NONE = -1;

  final List<Writer> writers = new ArrayList<>();
  private final Random random;
  private final Map<Character, Cell> typedFor = new HashMap<>();
  private final Map<Cell, Set<String>> readings = new HashMap<>();
  private char nextLetter = '\u4e00';
  private int nextName;
  private long seconds;

  TableDesk(Random random, String... users) {
    this.random = random;
    Arrays.stream(users).forEach(user -> writers.add(new Writer(user)));
    String rows =
        IntStream.range(0, 6)
            .mapToObj(_ -> String.join("\t", letters(2), letters(2), letters(2)))
            .collect(Collectors.joining("\n"));
    writers.getLast().edit(List.of(new Splice(0, 0, "Top\n" + rows + "\nEnd")));
    merge();
  }

  /// Ten seconds pass too. A key that goes on from its writer's last one sooner has no stamp of its
  /// own.
  void merge() {
    seconds += 10;
    writers.forEach(to -> writers.forEach(to::receive));
  }

  /// Names the rows and columns afresh. False if the text is no longer one plain table.
  boolean beginRound() {
    List<String> lines = writers.getFirst().lines();
    List<String> rows = lines.subList(1, lines.size() - 1);
    int width = cellsOf(rows.getFirst()).size();
    if (rows.size() < 3 || width < 2 || rows.stream().anyMatch(it -> cellsOf(it).size() != width)) {
      return false;
    }
    typedFor.clear();
    readings.clear();
    List<Integer> rowNames = rows.stream().map(_ -> nextName++).toList();
    List<Integer> columnNames = IntStream.range(0, width).mapToObj(_ -> nextName++).toList();
    for (Writer writer : writers) {
      writer.rows = new ArrayList<>(rowNames);
      writer.columns = new ArrayList<>(columnNames);
      writer.noteScreen();
    }
    return true;
  }

  /// Whether a line mixes rows, a row lies in two lines, a column lies at two indexes or two at
  /// one, or a cell reads as it did on nobody's screen.
  boolean isWrong() {
    Map<List<Object>, Integer> pairs = new HashMap<>();
    boolean isWrong = false;
    List<String> lines = writers.getFirst().lines();
    for (int line = 0; line < lines.size(); line++) {
      List<String> cells = cellsOf(lines.get(line));
      for (int index = 0; index < cells.size(); index++) {
        for (char letter : cells.get(index).toCharArray()) {
          Cell cell = typedFor.getOrDefault(letter, new Cell(NONE, NONE));
          isWrong |= differs(pairs, "row of line", line, cell.row);
          if (cell.row != NONE) {
            isWrong |= differs(pairs, "line of row", cell.row, line);
            isWrong |= differs(pairs, "column at index", index, cell.column);
            isWrong |= differs(pairs, "index of column", cell.column, index);
            isWrong |= !Objects.requireNonNull(readings.get(cell)).contains(cells.get(index));
          }
        }
      }
    }
    return isWrong;
  }

  private static boolean differs(
      Map<List<Object>, Integer> pairs, String kind, int key, int value) {
    return pairs.computeIfAbsent(List.of(kind, key), _ -> value) != value;
  }

  private String letters(int count) {
    var letters = new StringBuilder();
    IntStream.range(0, count).forEach(_ -> letters.append(nextLetter++));
    return letters.toString();
  }

  private static List<String> cellsOf(String line) {
    return List.of(line.split("\t", -1));
  }

  final class Writer {
    final Replica replica = new Replica();
    final Author author;
    private List<Integer> rows = new ArrayList<>();
    private List<Integer> columns = new ArrayList<>();

    Writer(String user) {
      author = new Author(user, 1);
    }

    void receive(Writer other) {
      other.replica.history().lacking(replica.history().version(), 1 << 30).forEach(replica::apply);
    }

    /// One action, by the positions before it.
    void edit(List<Splice> splices) {
      int steps = splices.stream().mapToInt(it -> it.to - it.from + it.text.length()).sum();
      seconds += random.nextInt(4);
      if (steps > 0) {
        replica.beginTransaction(steps);
      }
      for (Splice splice : splices.reversed()) {
        if (splice.from < splice.to) {
          replica.delete(author, splice.from, splice.to, seconds);
        }
        if (!splice.text.isEmpty()) {
          replica.insert(author, splice.from, splice.text, seconds);
        }
      }
    }

    void act() {
      int row = random.nextInt(rows.size());
      int column = random.nextInt(columns.size());
      Splice cell = cell(row, column);
      switch (random.nextInt(15)) {
        case 0, 1 -> edit(List.of(new Splice(cell.to, cell.to, letters(1))));
        case 2, 3 -> fill(row, column, random.nextInt(3));
        case 4 -> {
          int at = random.nextInt(cell.from, cell.to + 1);
          boolean deletes = at < cell.to && random.nextBoolean();
          edit(List.of(deletes ? new Splice(at, at + 1, "") : new Splice(at, at, letters(1))));
        }
        case 5, 6 -> addRow(random.nextInt(rows.size() + 1));
        case 7 -> deleteRow(row);
        case 8 -> addColumn(random.nextInt(columns.size() + 1));
        case 9 -> deleteColumn(column);
        // A paste of a column, and a Keep or an undo, which types a row's old words again.
        case 10 ->
            edit(
                IntStream.range(row, rows.size())
                    .mapToObj(it -> cell(it, column))
                    .map(it -> new Splice(it.from, it.to, letters(1)))
                    .toList());
        case 11 -> edit(List.of(cell));
        case 12 -> {
          deleteRow(row);
          addRow(random.nextInt(rows.size() + 1));
        }
        case 13 -> reuseColumn(column);
        default -> addParagraph();
      }
      noteScreen();
    }

    /// It comes between the table and the paragraph beside it, but is typed at the table's edge.
    private void addParagraph() {
      boolean isAbove = random.nextBoolean();
      int at = isAbove ? cell(0, 0).from : endOf(rows.size() - 1);
      edit(List.of(new Splice(at, at, isAbove ? "Note\n" : "\nNote")));
    }

    /// It gets another meaning with no change of a tab: it is emptied, and has a new heading.
    private void reuseColumn(int column) {
      IntStream.range(1, rows.size())
          .filter(row -> !cell(row, column).text.isEmpty())
          .forEach(row -> fill(row, column, 0));
      fill(0, column, 2);
      columns.set(column, nextName++);
    }

    private void fill(int row, int column, int count) {
      Splice cell = cell(row, column);
      edit(List.of(new Splice(cell.from, cell.to, letters(count))));
    }

    private void addRow(int index) {
      String tabs = "\t".repeat(columns.size() - 1);
      boolean followsBreak = index == 0 || (index < rows.size() && random.nextInt(4) == 0);
      int at = followsBreak ? cell(index, 0).from : endOf(index - 1);
      edit(List.of(new Splice(at, at, followsBreak ? tabs + "\n" : "\n" + tabs)));
      rows.add(index, nextName++);
      IntStream.range(0, columns.size()).forEach(it -> fill(index, it, random.nextInt(3)));
    }

    private void deleteRow(int row) {
      if (rows.size() > 2) {
        int shift = row == rows.size() - 1 ? 1 : 0;
        edit(List.of(new Splice(cell(row, 0).from - shift, endOf(row) + 1 - shift, "")));
        rows.remove(/* index */ row);
      }
    }

    private void addColumn(int index) {
      edit(
          IntStream.range(0, rows.size())
              .map(row -> index == 0 ? cell(row, 0).from : cell(row, index - 1).to)
              .mapToObj(at -> new Splice(at, at, "\t"))
              .toList());
      columns.add(index, nextName++);
      IntStream.range(0, rows.size()).forEach(it -> fill(it, index, random.nextInt(2)));
    }

    private void deleteColumn(int column) {
      if (columns.size() > 2) {
        int shift = column > 0 ? 1 : 0;
        edit(
            IntStream.range(0, rows.size())
                .mapToObj(row -> cell(row, column))
                .map(it -> new Splice(it.from - shift, it.to + 1 - shift, ""))
                .toList());
        columns.remove(/* index */ column);
      }
    }

    private int endOf(int row) {
      return cell(row, columns.size() - 1).to;
    }

    private Splice cell(int row, int column) {
      List<String> lines = lines();
      int top = (int) lines.stream().takeWhile(it -> !it.contains("\t")).count();
      List<String> cells = cellsOf(lines.get(top + row));
      int from = lengthOf(lines.subList(0, top + row)) + lengthOf(cells.subList(0, column));
      return new Splice(from, from + cells.get(column).length(), cells.get(column));
    }

    private static int lengthOf(List<String> parts) {
      return parts.stream().mapToInt(it -> it.length() + 1).sum();
    }

    private List<String> lines() {
      return List.of(replica.text().split("\n", -1));
    }

    private void noteScreen() {
      for (int row = 0; row < rows.size(); row++) {
        for (int column = 0; column < columns.size(); column++) {
          var name = new Cell(rows.get(row), columns.get(column));
          String words = cell(row, column).text;
          words.chars().forEach(letter -> typedFor.putIfAbsent((char) letter, name));
          readings.computeIfAbsent(name, _ -> new HashSet<>()).add(words);
        }
      }
    }
  }
}
