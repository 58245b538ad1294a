package org.quillhouse.node.ninjs;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Whether an element's transforms shrink it away, turn it edge on, or move it out of sight.
final class Transforms {
  private static final Pattern FUNCTION = Pattern.compile("([a-z3]++)\\(([^()]*+)\\)");

  private static final String[] AS_FUNCTIONS = {"scale", "translate"};

  /// Letters that are scaled so far are about a pixel high.
  private static final double SMALLEST = 0.07;

  private Transforms() {}

  /// @param isClipped whether the element around it cuts off what overflows
  static Applies conceal(ElementStyle style, boolean isClipped) {
    String rotate = style.get("rotate");
    String all = style.get("transform");
    for (String property : AS_FUNCTIONS) {
      if (!style.get(property).isEmpty()) {
        all += " " + property + "(" + style.get(property) + ")";
      }
    }
    if (rotate.startsWith("x ") || rotate.startsWith("y ")) {
      all += " rotatex(" + rotate.substring(2) + ")";
    }
    if (all.isEmpty()) {
      return Applies.NO;
    }
    boolean hidesBack = style.get("backface-visibility").equals("hidden");
    boolean isTurnedAround = style.outer() != null && !style.outer().get("transform").isEmpty();
    boolean isAtLeftEdge = style.get("position").equals("fixed") && style.pixels("left") == 0;
    Applies found = Applies.NO;
    for (Matcher function = FUNCTION.matcher(all); function.find(); ) {
      List<String> given = CssSyntax.split(function.group(2), " ,");
      String x = given.isEmpty() ? "" : given.getFirst();
      String y = given.size() > 1 ? given.get(1) : "";
      Applies hides =
          switch (function.group(1)) {
            case "scale", "scalex", "scaley", "scale3d" -> Applies.of(isTiny(x) || isTiny(y));
            case "rotatex", "rotatey" ->
                Applies.of(Math.abs(cosine(x)) <= SMALLEST)
                    .or(doubtIf(hidesBack && cosine(x) < 0, !isTurnedAround));
            case "translate", "translatex", "translate3d" ->
                Applies.of(isAway(x, isClipped) || isAway(y, isClipped))
                    .or(doubtIf(share(x) <= -1, isAtLeftEdge))
                    .or(doubtIf(isClipped && (leavesPlace(x) || leavesPlace(y)), false));
            case "translatey" ->
                Applies.of(isAway(x, isClipped)).or(doubtIf(isClipped && leavesPlace(x), false));
            case "matrix" -> Applies.of(given.size() == 6 && flattens(given, isClipped));
            default -> Applies.NO;
          };
      found = found.or(hides);
    }
    return found;
  }

  private static Applies doubtIf(boolean mayHide, boolean isCertain) {
    return Applies.of(mayHide).and(isCertain ? Applies.YES : Applies.UNKNOWN);
  }

  private static boolean leavesPlace(String distance) {
    return Math.abs(share(distance)) >= 1;
  }

  private static boolean flattens(List<String> matrix, boolean isClipped) {
    double[] m = matrix.stream().mapToDouble(it -> CssValues.pixels(it, 1)).toArray();
    return Math.abs(m[0] * m[3] - m[1] * m[2]) <= SMALLEST * SMALLEST
        || isAway(matrix.get(4), isClipped)
        || isAway(matrix.get(5), isClipped);
  }

  private static boolean isTiny(String factor) {
    return Math.abs(CssValues.pixels(factor, 1)) <= SMALLEST;
  }

  private static boolean isAway(String distance, boolean isClipped) {
    double pixels = distance.endsWith("%") ? 0 : CssValues.pixels(distance, 16);
    return (isClipped ? -Math.abs(pixels) : pixels) <= ElementStyle.OFF_THE_SCREEN_PIXELS;
  }

  /// Of the element's own size.
  private static double share(String distance) {
    return distance.endsWith("%") ? CssValues.pixels(distance, 1) : 0;
  }

  private static double cosine(String angle) {
    double unit = angle.endsWith("turn") ? 2 * Math.PI : angle.endsWith("deg") ? Math.PI / 180 : 1;
    return Math.cos(unit * CssValues.pixels(angle.replaceFirst("(turn|deg|rad)$", ""), 0));
  }
}
