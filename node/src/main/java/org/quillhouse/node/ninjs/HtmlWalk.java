package org.quillhouse.node.ninjs;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jsoup.nodes.Element;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.ninjs.Look.Spaces;
import org.quillhouse.node.ninjs.Shown.Box;
import org.quillhouse.node.ninjs.Shown.Display;
import org.quillhouse.node.ninjs.Shown.Run;
import org.quillhouse.node.ninjs.StyledLines.Gap;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Style;

/// Writes a [ShownPage] as a story. Customers also get the plain text, so **whatever would be false
/// there is spelled out**, in the same words as the editor uses for a paste. Used once.
final class HtmlWalk {
  /// The parts of a formula that read from left to right.
  private static final Set<String> PLAIN_MATH =
      HtmlTags.names(
          "math semantics mrow mstyle mpadded mspace mi mn mo ms mtext mfrac msup msub msqrt");

  /// What holds inside one element.
  ///
  /// @param spelling whose forms its figures take
  /// @param isOneLine inside a cell or an item, which must stay one line
  private record Scope(
      Map<Style, String> styles, @Nullable Shift spelling, boolean isOneLine, boolean isQuoted) {
    /// @param value null takes the style off, and so any style of paragraphs
    Scope with(Style style, @Nullable String value) {
      if (Objects.equals(styles.get(style), value) && (value != null || !style.isOfParagraphs())) {
        return this;
      }
      var next = new EnumMap<Style, String>(Style.class);
      next.putAll(styles);
      if (style.isOfParagraphs()) {
        next.keySet().removeIf(Style::isOfParagraphs);
      }
      next.compute(style, (_, _) -> value);
      return new Scope(next, spelling, isOneLine, isQuoted);
    }

    Scope oneLine(boolean isSo) {
      return new Scope(styles, spelling, isSo, isQuoted);
    }

    boolean isInCell() {
      return isOneLine && styles.containsKey(Style.ROW);
    }

    Gap lineBreak() {
      return isOneLine ? Gap.SLASH : Gap.LINE;
    }
  }

  private final ShownPage page;
  private final ReadingCost cost;
  private final Consumer<String> drop;
  private final StyledLines out = new StyledLines();

  /// The mark ends with each line and each cell, so that no part of a story lacks it.
  private boolean isInStrike;

  HtmlWalk(ShownPage page, ReadingCost cost, Consumer<String> drop) {
    this.page = page;
    this.cost = cost;
    this.drop = drop;
  }

  FormattedText read() {
    write(page.root, new Scope(Map.of(), null, false, false));
    return out.finish();
  }

  private void write(Shown part, Scope scope) {
    cost.step();
    switch (part) {
      case Run run -> writeRun(run, scope);
      case Box box -> writeBox(box, styled(box, scope));
    }
  }

  private Scope styled(Box box, Scope outer) {
    Scope scope =
        outer
            .with(Style.BOLD, box.look.isBold() ? Style.ON : null)
            .with(Style.ITALIC, box.look.isItalic() ? Style.ON : null);
    if (!box.element.nameIs("a") || !box.element.hasAttr("href")) {
      return scope;
    }
    String address = box.element.attr("href").strip();
    if (Style.LINK.takes(address)) {
      return scope.with(Style.LINK, address);
    }
    drop.accept("links whose address is not a whole http, https, mailto or tel one");
    return scope;
  }

  private void writeRun(Run run, Scope scope) {
    if (run.isKeptApart
        && scope.spelling == null
        && run.look.isStruck() == isInStrike
        && out.endsInFigure()) {
      drop.accept("how touching figures were drawn, so [?] is between them");
      add("[?]", run.look, scope);
    }
    if (run.shift == null) {
      writeText(run, scope);
    } else {
      String letters = ShownPage.shortWordsOf(List.of(run));
      offTheLine(run.shift, letters, run.look, scope, it -> writeText(run, it));
    }
  }

  private void writeText(Run run, Scope scope) {
    Spaces spaces = run.look.spaces();
    for (int at = 0, next; at < run.text.length(); at += Character.charCount(next)) {
      next = run.text.codePointAt(at);
      if (spaces != Spaces.COLLAPSED && (next == '\n' || next == '\r')) {
        breakWith(scope.lineBreak(), scope);
      } else if (" \t\n\r\f".indexOf(next) >= 0
          && (spaces != Spaces.KEPT || (next == '\t' && scope.isInCell()))) {
        out.ask(Gap.SPACE, scope.styles);
      } else {
        add(scope.spelling == null ? next : scope.spelling.formOf(next), run.look, scope);
      }
    }
  }

  private void writeBox(Box box, Scope scope) {
    if (box.marker != null) {
      writeItem(box, box.marker, scope);
    } else if (box.display == Display.INLINE) {
      writeMarked(box, scope);
    } else if (!box.hasWords() && !box.holdsItem) {
      breakWith(scope.lineBreak(), scope);
    } else if (box.display == Display.TABLE) {
      writeTable(box, scope);
    } else if (HtmlTags.LISTS.contains(box.element.normalName()) && !scope.isInCell()) {
      breakWith(scope.isOneLine ? Gap.LINE : Gap.NEW_GROUP, scope);
      writeMarked(box, scope.with(Style.ROW, null).oneLine(false));
      breakWith(Gap.LINE, scope);
    } else {
      boolean isSubhead = !scope.isOneLine && HtmlTags.HEADINGS.contains(box.element.normalName());
      breakWith(scope.lineBreak(), scope);
      writeMarked(box, isSubhead ? scope.with(Style.SUBHEAD, Style.ON) : scope);
      breakWith(scope.lineBreak(), scope);
    }
  }

  private void writeItem(Box item, String marker, Scope outer) {
    boolean isLabelled = !marker.isEmpty() && (outer.isInCell() || !item.isCounted);
    Scope scope =
        outer.isInCell()
            ? outer
            : outer
                .with(marker.isEmpty() ? Style.BULLET : Style.NUMBER, isLabelled ? null : Style.ON)
                .oneLine(true);
    Gap gap = outer.isInCell() ? Gap.SLASH : Gap.LINE;
    boolean beginsList = !isLabelled && (marker.equals("1.") || marker.equals("1)"));
    breakWith(beginsList ? Gap.NEW_GROUP : gap, scope);
    if (isLabelled) {
      add(marker, Look.PLAIN, scope);
      out.askForLabelsSpace(scope.styles);
    }
    writeMarked(item, scope);
    out.endLabel();
    breakWith(gap, outer);
  }

  private void writeTable(Box box, Scope outer) {
    var table = new HtmlTable(box, cost);
    Scope around = outer.isInCell() ? outer : outer.with(Style.ROW, null).oneLine(false);
    table.captionsAbove.forEach(it -> write(it, around));
    breakWith(outer.isInCell() ? Gap.SLASH : outer.isOneLine ? Gap.LINE : Gap.NEW_GROUP, around);
    boolean isLayout = table.isLayout();
    Scope inRow = isLayout ? around : around.with(Style.ROW, Style.ON).oneLine(true);
    for (List<HtmlTable.Cell> row : table.rows) {
      if (isLayout) {
        row.forEach(it -> write(it.content(), around));
      } else if (!row.isEmpty()) {
        writeRow(row, table.columns(), outer.isInCell(), inRow);
      }
      breakWith(around.lineBreak(), around);
    }
    table.captionsBelow.forEach(it -> write(it, around));
  }

  /// @param isInCell whether its table is inside another's cell, where a bar stands for each tab
  private void writeRow(List<HtmlTable.Cell> cells, int columns, boolean isInCell, Scope scope) {
    int next = 0;
    for (int column = 0; column < columns; column++) {
      endStrike();
      if (column > 0 && isInCell) {
        out.addBar(column > 1 || (next > 0 && cells.getFirst().content().hasWords()), scope.styles);
      } else if (column > 0) {
        out.add('\t', scope.styles);
      }
      if (next < cells.size() && cells.get(next).column() == column) {
        Shown content = cells.get(next++).content();
        if (content instanceof Box cell && cell.display == Display.CELL) {
          writeCell(cell, scope);
        } else {
          write(content, scope);
        }
      }
    }
    out.endLabel();
  }

  private void writeCell(Box cell, Scope scope) {
    if (cell.hasWords()) {
      writeMarked(cell, styled(cell, scope));
    }
  }

  /// Its children, between whatever marks say how they were drawn.
  private void writeMarked(Box box, Scope scope) {
    if (box.shift != null && box.hasWords()) {
      String letters = box.holdsShift ? "" : page.shortWordsOf(box);
      // On the line, a sign between two figures would make one of them.
      if (!Shift.hasFormsFor(letters) && out.endsInFigure() && page.isBeforeDigit(box)) {
        letters = "";
      }
      offTheLine(box.shift, letters, box.look, scope, it -> writeChildren(box, it));
    } else if (!box.hasWords()) {
      writeChildren(box, scope);
    } else if (HtmlTags.isMath(box.element)) {
      writeMath(box, scope);
    } else if (box.hasQuotationMarks && !page.isQuoted(box)) {
      var quoted = new Scope(scope.styles, scope.spelling, scope.isOneLine, true);
      wrap(scope.isQuoted ? "‘" : "“", box, scope.isQuoted ? "’" : "”", quoted);
    } else if (box.element.nameIs("rt")) {
      wrap("(", box, ")", scope);
    } else if (box.element.nameIs("figcaption") && !isOfTable(box.element)) {
      wrap("[Picture caption: ", box, "]", scope);
    } else {
      writeChildren(box, scope);
    }
  }

  private static boolean isOfTable(Element caption) {
    Element figure = caption.parent();
    return figure != null
        && figure.selectFirst("img, picture, video") == null
        && figure.selectFirst("table, blockquote") != null;
  }

  private void writeChildren(Box box, Scope scope) {
    if (box.holdsItem && !scope.isOneLine && box.element.closest("li") == null) {
      HtmlList.findCounted(box.children);
    }
    for (int index = 0; index < box.children.size(); index++) {
      write(box.children.get(index), scope);
    }
  }

  /// A layout with no usual spelling is named, with its parts in their order.
  private void writeMath(Box box, Scope scope) {
    String name = box.element.normalName();
    if (name.equals("mfrac") && out.endsInFigure()) {
      out.ask(Gap.SPACE, scope.styles);
    }
    boolean isNamed = !PLAIN_MATH.contains(name);
    open(isNamed ? "[" + name + ": " : name.equals("msqrt") ? "√(" : "", box.look, scope);
    for (int index = 0; index < box.children.size(); index++) {
      Shown part = box.children.get(index);
      if (index > 0 && (isNamed || name.equals("mfrac"))) {
        open(isNamed ? ", " : "/", box.look, scope);
      }
      if (!(part instanceof Box inner) || !name.matches("mfrac|msup|msub")) {
        write(part, scope);
      } else if (index > 0 && !name.equals("mfrac")) {
        String letters = inner.endRun - inner.firstRun == 1 ? page.shortWordsOf(inner) : "";
        Shift shift = name.equals("msup") ? Shift.RAISED : Shift.LOWERED;
        offTheLine(
            shift,
            Shift.hasFormsFor(letters) ? letters : "",
            box.look,
            scope,
            it -> write(inner, it));
      } else {
        boolean isOneTerm = inner.element.nameIs("mn") || inner.element.nameIs("mi");
        open(isOneTerm ? "" : "(", box.look, scope);
        write(inner, scope);
        close(isOneTerm ? "" : ")", box.look);
      }
    }
    close(isNamed ? "]" : name.equals("msqrt") ? ")" : "", box.look);
  }

  /// @param letters those of the words, or empty if they are many or have raised ones among them
  private void offTheLine(
      Shift shift, String letters, Look look, Scope scope, Consumer<Scope> writeWords) {
    if (Shift.hasFormsFor(letters)) {
      writeWords.accept(new Scope(scope.styles, shift, scope.isOneLine, scope.isQuoted));
    } else if (Shift.isTrueOnTheLine(letters)) {
      writeWords.accept(shift == Shift.RAISED ? scope.with(Style.SUPERSCRIPT, Style.ON) : scope);
    } else {
      open(shift.opening, look, scope);
      writeWords.accept(scope);
      close(")", look);
    }
  }

  private void wrap(String opening, Box box, String closing, Scope scope) {
    open(opening, box.look, scope);
    writeChildren(box, scope);
    close(closing, box.look);
  }

  private void open(String opening, Look look, Scope scope) {
    add(opening.stripTrailing(), look, scope);
    if (opening.endsWith(" ")) {
      out.askForLabelsSpace(scope.styles);
    }
  }

  private void close(String closing, Look look) {
    if (!closing.isEmpty() && !look.isStruck()) {
      endStrike();
    }
    out.addClosing(closing);
  }

  private void breakWith(Gap gap, Scope scope) {
    endStrike();
    out.ask(gap, scope.styles);
  }

  private void endStrike() {
    if (isInStrike) {
      out.addClosing("]");
      isInStrike = false;
    }
  }

  private void add(String words, Look look, Scope scope) {
    for (int at = 0; at < words.length(); at = words.offsetByCodePoints(at, 1)) {
      add(words.codePointAt(at), look, scope);
    }
  }

  private void add(int character, Look look, Scope scope) {
    if (!look.isStruck()) {
      endStrike();
    } else if (!isInStrike && Shown.isLetter(character)) {
      isInStrike = true;
      add("[struck out: ", look, scope);
    }
    out.add(character, scope.styles);
  }
}
