package org.quillhouse.node.ninjs;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jsoup.nodes.Element;
import org.jspecify.annotations.Nullable;

/// How large words are drawn, and how far above their line, in pixels. The page's
/// `moved-figures.ts` has the same rules.
///
/// @param unknown a hash of what else may have moved them, in ways that cannot be worked out
/// @param isSpelledOut whether they get marks of their own, and so join nothing
record Position(double size, double height, boolean isAtTop, int unknown, boolean isSpelledOut) {
  static final Position PLAIN = new Position(16, 0, false, 0, false);

  /// Of the font's size. Word lowers a figure by a little more, and layouts nudge by less.
  private static final double CLEAR_SHIFT = 1 / 6.0;

  private static final Map<String, Double> KEYWORD_PIXELS =
      Map.of(
          "xx-small",
          9.0,
          "x-small",
          10.0,
          "small",
          13.0,
          "medium",
          16.0,
          "initial",
          16.0,
          "large",
          18.0,
          "x-large",
          24.0,
          "xx-large",
          32.0);
  private static final Map<String, String> RELATIVE_SIZES =
      Map.of("small", "80%", "smaller", "80%", "big", "120%", "larger", "120%");
  private static final Set<String> MOVE_NOTHING =
      Set.of("", "auto", "baseline", "initial", "top", "text-top", "none");

  /// @param classes the element's, unless it is known what they do
  Position inner(
      Element element, ElementStyle style, String classes, boolean isBlock, boolean isSpelled) {
    String declared = style.get("font-size");
    if (!KEYWORD_PIXELS.containsKey(declared)) {
      declared =
          RELATIVE_SIZES.getOrDefault(
              declared.isEmpty() ? element.normalName() : declared, declared);
    }
    String legacySize = element.nameIs("font") ? element.attr("size") : "";
    if (declared.isEmpty() && size <= 1 && !legacySize.isEmpty()) {
      declared = "medium";
    }
    if (style.isEmpty() && declared.isEmpty() && legacySize.isEmpty() && !isSpelled) {
      if (isBlock ? height == 0 && unknown == 0 && !isAtTop : classes.isEmpty()) {
        return this;
      }
    }
    double ownSize = KEYWORD_PIXELS.getOrDefault(declared, CssValues.pixels(declared, size));
    String unknowns = Double.isNaN(ownSize) ? declared : "";
    // Nothing is known of a size that is worked out, but that it is meant to be read.
    ownSize =
        Double.isNaN(ownSize) ? (declared.isEmpty() || size > 1 ? size : PLAIN.size) : ownSize;
    if (isBlock) {
      return new Position(ownSize, 0, false, 0, isSpelledOut || isSpelled);
    }
    String alignment = style.get("vertical-align");
    boolean isRelative = style.get("position").equals("relative");
    String top = isRelative ? style.get("top") : "";
    String bottom = isRelative ? style.get("bottom") : "";
    double moved = -lengthOf(top, ownSize);
    unknowns +=
        unknownIn(alignment)
            + unknownIn(top)
            + unknownIn(bottom)
            + unknownIn(style.get("transform"))
            + unknownIn(style.get("float"))
            + style.get("translate").replace("none", "")
            + (style.isOutOfFlow() ? "out of flow" : "")
            + legacySize;
    return new Position(
        ownSize,
        height + lengthOf(alignment, ownSize) + (moved == 0 ? lengthOf(bottom, ownSize) : moved),
        isAtTop || alignment.endsWith("top"),
        unknowns.isEmpty() && classes.isEmpty()
            ? unknown
            : Objects.hash(unknown, unknowns, classes),
        isSpelledOut || isSpelled);
  }

  boolean isLike(Position other) {
    return Math.abs(size - other.size) < 0.1
        && Math.abs(height - other.height) < 0.1
        && unknown == other.unknown;
  }

  /// Of two runs at different heights, the smaller has been moved, or else the one further from the
  /// line.
  @Nullable Shift shiftFrom(Position level) {
    boolean isSmaller = size < level.size;
    if (isAtTop && isSmaller) {
      return Shift.RAISED;
    }
    double rise = height - level.height;
    boolean isTheMovedOne =
        isSmaller || (size == level.size && Math.abs(height) > Math.abs(level.height));
    if (!isTheMovedOne || Math.abs(rise) < CLEAR_SHIFT * level.size) {
      return null;
    }
    return rise > 0 ? Shift.RAISED : Shift.LOWERED;
  }

  private static double lengthOf(String value, double em) {
    double pixels = CssValues.pixels(value, em);
    return Double.isNaN(pixels) ? 0 : pixels;
  }

  private static String unknownIn(String value) {
    return MOVE_NOTHING.contains(value) || !Double.isNaN(CssValues.pixels(value, 1)) ? "" : value;
  }
}
