package org.quillhouse.node.ninjs;

import java.util.Set;

/// Whether an element is a bar that is laid over the page, as a redaction is. Which words lie under
/// it depends on the layout, which only a browser knows.
final class Bars {
  /// A thinner one is a rule or an underline.
  private static final int THINNEST_PIXELS = 5;

  /// One that is no longer either way is a bullet.
  private static final int BULLET_PIXELS = 12;

  private static final Set<String> NOT_SET = Set.of("", "auto", "initial");

  private Bars() {}

  /// @param hasWords then it is a label or a menu, unless it is stretched over what it lies on
  static boolean mayCoverWords(ElementStyle style, boolean hasWords) {
    if (!style.isOutOfFlow() || style.get("z-index").startsWith("-") || !isOpaque(style)) {
      return false;
    }
    double width = extent(style, "width", "left", "right");
    double height = extent(style, "height", "top", "bottom");
    return hasWords
        ? width == Double.POSITIVE_INFINITY && height == Double.POSITIVE_INFINITY
        : Math.min(width, height) >= THINNEST_PIXELS && Math.max(width, height) > BULLET_PIXELS;
  }

  private static boolean isOpaque(ElementStyle style) {
    String colour = style.get("background-color");
    return !NOT_SET.contains(colour)
        && !(CssValues.pixels(style.get("opacity"), 1) < 1)
        && Colours.over(Colours.spelled(colour), Colours.BLACK)
            .equals(Colours.over(Colours.spelled(colour), Colours.WHITE));
  }

  /// In pixels. It is infinite if it depends on the element around it.
  private static double extent(ElementStyle style, String size, String start, String end) {
    String given = style.get(size);
    if (NOT_SET.contains(given)) {
      boolean isStretched =
          !NOT_SET.contains(style.get(start)) && !NOT_SET.contains(style.get(end));
      return isStretched ? Double.POSITIVE_INFINITY : 0;
    }
    double pixels = style.pixels(size);
    return Double.isNaN(pixels) || (given.endsWith("%") && pixels > 0)
        ? Double.POSITIVE_INFINITY
        : pixels;
  }
}
