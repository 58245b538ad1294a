package org.quillhouse.node.ninjs;

import java.util.List;
import java.util.Locale;
import org.jsoup.nodes.Element;

/// Numbers the items of one list as a browser does. A story's own lists only count 1, 2, 3.
final class HtmlList {
  private static final List<String> NUMERALS =
      List.of("m", "cm", "d", "cd", "c", "xc", "l", "xl", "x", "ix", "v", "iv", "i");
  private static final int[] VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
  private static final int MAX_LETTERED = 3_999;

  private final boolean isNumbered;
  private final boolean isOneTwoThree;
  private final String type;
  private final int step;
  private long next;

  HtmlList(Element list) {
    isNumbered = list.nameIs("ol");
    type = list.attr("type");
    step = list.hasAttr("reversed") ? -1 : 1;
    next = numberIn(list.attr("start"), step > 0 ? 1 : list.childrenSize());
    isOneTwoThree =
        isNumbered
            && next == 1
            && step > 0
            && !type.matches("[aAiI]")
            && list.closest("li") == null
            && list.ownText().isEmpty()
            && list.children().stream().allMatch(HtmlList::isOneLine);
  }

  private static boolean isOneLine(Element item) {
    return item.nameIs("li")
        && item.hasText()
        && !item.hasAttr("value")
        && item.selectFirst("ul, ol, table") == null;
  }

  boolean isNumbered() {
    return isNumbered;
  }

  boolean isOneTwoThree() {
    return isOneTwoThree;
  }

  /// For each item in turn.
  String numberOf(Element item) {
    long number = numberIn(item.attr("value"), next);
    next = number + step;
    if (!type.matches("[aAiI]") || number < 1 || number > MAX_LETTERED) {
      return Long.toString(number);
    }
    String letters = type.equalsIgnoreCase("a") ? lettered((int) number) : roman((int) number);
    return type.matches("[AI]") ? letters.toUpperCase(Locale.ROOT) : letters;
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

  static long numberIn(String attribute, long otherwise) {
    return attribute.strip().matches("-?[0-9]{1,9}")
        ? Long.parseLong(attribute.strip())
        : otherwise;
  }
}
