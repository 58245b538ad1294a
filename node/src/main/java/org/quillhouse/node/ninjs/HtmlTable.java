package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.ninjs.Shown.Box;
import org.quillhouse.node.ninjs.Shown.Display;
import org.quillhouse.sync.protocol.Protocol;

/// Lays one table out as a browser does: its first head comes first and its first foot last, a
/// cell's span ends with its group of rows, and there are no columns after the last in which a cell
/// begins.
final class HtmlTable {
  private static final int MAX_COLSPAN = 1_000;

  record Cell(Shown content, int column) {}

  final List<Box> captionsAbove = new ArrayList<>(0);
  final List<Box> captionsBelow = new ArrayList<>(0);
  final List<List<Cell>> rows = new ArrayList<>();

  private final Box table;
  private final ReadingCost cost;
  private int columns;

  /// For each column, the first row that no cell above covers.
  private int[] freeFromRow = new int[0];

  HtmlTable(Box table, ReadingCost cost) {
    this.table = table;
    this.cost = cost;
    Box head = first(Display.HEAD_ROWS);
    Box foot = first(Display.FOOT_ROWS);
    addGroup(head == null ? List.of() : head.children);
    var loose = new ArrayList<Shown>();
    for (Shown child : table.children) {
      switch (child instanceof Box box ? box.display : Display.INLINE) {
        case CAPTION -> captionsAbove.add((Box) child);
        case LAST_CAPTION -> captionsBelow.add((Box) child);
        case HEAD_ROWS, ROWS, FOOT_ROWS -> {
          addGroup(loose);
          loose.clear();
          addGroup(child == head || child == foot ? List.of() : ((Box) child).children);
        }
        case INLINE, BLOCK, ITEM, TABLE, ROW, CELL -> loose.add(child);
      }
    }
    addGroup(loose);
    addGroup(foot == null ? List.of() : foot.children);
  }

  int columns() {
    return columns;
  }

  /// Whether it only places a page's parts, as e-mail's tables do, and so has no columns to keep.
  boolean isLayout() {
    long filledRows = rows.stream().filter(it -> filledIn(it) > 0).count();
    boolean isOneColumn = rows.stream().allMatch(it -> filledIn(it) <= 1);
    return table.holdsTable
        ? isOneColumn || filledRows == 1 || table.element.attr("role").equals("presentation")
        : columns == 1 && (filledRows == 1 || table.holdsItem || hasParagraphs());
  }

  private boolean hasParagraphs() {
    return rows.stream()
        .flatMap(List::stream)
        .anyMatch(cell ->
            cell.content instanceof Box box
                && box.children.stream()
                        .filter(it ->
                            it instanceof Box block
                                && block.display != Display.INLINE
                                && block.hasWords())
                        .count()
                    > 1);
  }

  private static int filledIn(List<Cell> row) {
    int filled = 0;
    for (Cell cell : row) {
      filled += cell.content.hasWords() ? 1 : 0;
    }
    return filled;
  }

  private @Nullable Box first(Display display) {
    for (Shown child : table.children) {
      if (child instanceof Box box && box.display == display) {
        return box;
      }
    }
    return null;
  }

  /// Whatever is in no row gets one.
  private void addGroup(List<Shown> parts) {
    if (parts.isEmpty()) {
      return;
    }
    freeFromRow = new int[0];
    var loose = new ArrayList<Shown>();
    for (Shown part : parts) {
      if (part instanceof Box row && row.display == Display.ROW) {
        addLoose(loose);
        addRow(row.children);
      } else if (isCell(part)) {
        loose.add(part);
      }
    }
    addLoose(loose);
  }

  private void addLoose(List<Shown> cells) {
    if (!cells.isEmpty()) {
      addRow(cells);
      cells.clear();
    }
  }

  private static boolean isCell(Shown part) {
    return part.hasWords() || (part instanceof Box box && box.display == Display.CELL);
  }

  private void addRow(List<Shown> parts) {
    int row = rows.size();
    var cells = new ArrayList<Cell>(parts.size());
    int column = 0;
    for (Shown part : parts) {
      if (isCell(part)) {
        cost.step();
        while (column < freeFromRow.length && freeFromRow[column] > row) {
          column++;
        }
        cells.add(new Cell(part, column));
        columns = Math.max(columns, column + 1);
        if ((long) columns * (row + 1) > Protocol.MAX_TRANSACTION_CHARACTERS) {
          throw StyledLines.tooLong();
        }
        column += part instanceof Box cell ? span(cell, row, column) : 1;
      }
    }
    rows.add(cells);
  }

  /// Returns how many columns it takes.
  private int span(Box cell, int row, int column) {
    if (!cell.element.nameIs("td") && !cell.element.nameIs("th")) {
      return 1;
    }
    int width = Math.clamp(HtmlTags.numberIn(cell.element, "colspan", 1), 1, MAX_COLSPAN);
    long height = HtmlTags.numberIn(cell.element, "rowspan", 1);
    if (height == 0 || height > 1) {
      if (freeFromRow.length < column + width) {
        freeFromRow = Arrays.copyOf(freeFromRow, 2 * (column + width));
      }
      int end = height == 0 ? Integer.MAX_VALUE : Math.clamp(row + height, 0, Integer.MAX_VALUE);
      for (int each = column; each < column + width; each++) {
        freeFromRow[each] = Math.max(freeFromRow[each], end);
      }
    }
    return width;
  }
}
