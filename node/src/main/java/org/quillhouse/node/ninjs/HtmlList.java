package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.quillhouse.node.ninjs.Shown.Box;

/// Numbers the items of one list as a browser does.
final class HtmlList {
  private static final List<String> NUMERALS =
      List.of("m", "cm", "d", "cd", "c", "xc", "l", "xl", "x", "ix", "v", "iv", "i");
  private static final int[] VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
  private static final int MAX_LETTERED = 3_999;

  /// A marker with none of these is a bullet, as a hyphen or a dash alone is.
  private static final Pattern MEANINGFUL =
      Pattern.compile("[\\p{L}\\p{N}\\p{Sc}−+±<≤≥≈~%✓✔✗✘✕×☑☒☐▲▼↑↓]");

  private record Item(Box box, String style) {}

  private final Element list;
  private final List<Item> items = new ArrayList<>(0);

  HtmlList(Element list) {
    this.list = list;
  }

  /// @param style as CSS's `list-style-type`
  void add(Box item, String style) {
    items.add(new Item(item, style));
  }

  /// Gives each item its marker.
  void number(Consumer<String> drop) {
    boolean isOrdered = list.nameIs("ol");
    int step = isOrdered && list.hasAttr("reversed") ? -1 : 1;
    long next = isOrdered ? HtmlTags.numberIn(list, "start", step > 0 ? 1 : items.size()) : 1;
    for (Item item : items) {
      long number = HtmlTags.numberIn(item.box.element, "value", next);
      next = number + step;
      item.box.marker = markerOf(number, item.style, drop);
    }
  }

  /// Marks the items among `siblings` that a story can number itself, which counts only 1, 2, 3.
  static void findCounted(List<Shown> siblings) {
    var numbered = new ArrayList<Box>();
    for (Shown sibling : siblings) {
      if (sibling instanceof Box item && item.marker != null && !item.marker.isEmpty()) {
        numbered.add(item);
      } else if (sibling.hasWords()) {
        markIfCounted(numbered);
        numbered.clear();
      }
    }
    markIfCounted(numbered);
  }

  private static void markIfCounted(List<Box> items) {
    int number = 0;
    for (Box item : items) {
      number++;
      boolean isOneLine = item.hasWords() && !item.holdsItem && !item.holdsTable;
      if (!isOneLine || !List.of(number + ".", number + ")").contains(item.marker)) {
        return;
      }
    }
    items.forEach(it -> it.isCounted = true);
  }

  private static String markerOf(long number, String style, Consumer<String> drop) {
    boolean hasLetters = 1 <= number && number <= MAX_LETTERED;
    String spelled =
        switch (style) {
          case "none", "disc", "circle", "square", "initial" -> "";
          case "decimal" -> number + ".";
          case "decimal-leading-zero" -> (0 <= number && number <= 9 ? "0" : "") + number + ".";
          case "lower-alpha", "lower-latin", "upper-alpha", "upper-latin" ->
              (hasLetters ? lettered((int) number) : Long.toString(number)) + ".";
          case "lower-roman", "upper-roman" ->
              (hasLetters ? roman((int) number) : Long.toString(number)) + ".";
          default -> {
            if (style.length() >= 2 && "\"'".indexOf(style.charAt(0)) >= 0) {
              String words = style.substring(1, style.length() - 1).strip();
              yield MEANINGFUL.matcher(words).find() ? words : "";
            }
            drop.accept("a list's own numerals, for which 1, 2, 3 stand");
            yield number + ".";
          }
        };
    return style.startsWith("upper-") ? spelled.toUpperCase(Locale.ROOT) : spelled;
  }

  private static String lettered(int number) {
    return number == 0 ? "" : lettered((number - 1) / 26) + (char) ('a' + (number - 1) % 26);
  }

  private static String roman(int number) {
    var letters = new StringBuilder();
    for (int index = 0, left = number; left > 0; left %= VALUES[index++]) {
      letters.repeat(NUMERALS.get(index), left / VALUES[index]);
    }
    return letters.toString();
  }
}
