package org.quillhouse.node.ninjs;

import org.jsoup.nodes.Element;
import org.quillhouse.node.http.HttpProblem;

/// Keeps each cell of one table in its column, whatever the cells before and above it span.
final class HtmlTable {
  /// A few bytes of HTML can ask for any number of empty cells.
  private static final int MAX_SPANNED_COLUMNS = 100;

  /// For each column, the first row that no cell above covers.
  private final long[] freeFromRow = new long[MAX_SPANNED_COLUMNS];

  private int row;
  private int nextColumn;
  private int tabs;

  /// Returns how many tabs go before it.
  int beginCell(Element cell) {
    while (nextColumn < MAX_SPANNED_COLUMNS && freeFromRow[nextColumn] > row) {
      nextColumn++;
    }
    int column = nextColumn;
    long columns = Math.max(1, HtmlList.numberIn(cell.attr("colspan"), 1));
    long rows = HtmlList.numberIn(cell.attr("rowspan"), 1);
    if (columns > 1 || rows > 1 || rows == 0) {
      if (column + columns > MAX_SPANNED_COLUMNS) {
        throw HttpProblem.badRequest("A table's cells may span only its first 100 columns.");
      }
      for (int each = column; each < column + columns; each++) {
        freeFromRow[each] = rows == 0 ? Long.MAX_VALUE : row + rows;
      }
    }
    nextColumn += (int) columns;
    return tabsUpTo(column);
  }

  /// Returns how many tabs end the row.
  int endRow() {
    int more = tabsUpTo(Math.max(0, nextColumn - 1));
    row++;
    nextColumn = 0;
    tabs = 0;
    return more;
  }

  private int tabsUpTo(int column) {
    int more = column - tabs;
    tabs = column;
    return more;
  }
}
