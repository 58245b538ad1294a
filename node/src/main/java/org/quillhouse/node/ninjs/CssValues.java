package org.quillhouse.node.ninjs;

import java.util.Map;

/// Reads CSS's lengths, which are in lower case. The usual ones make little garbage, since that
/// counts against an import's memory.
final class CssValues {
  private static final Map<String, Double> PIXELS =
      Map.of(
          "", 1.0, "px", 1.0, "pt", 4 / 3.0, "pc", 16.0, "in", 96.0, "cm", 37.8, "mm", 3.78, "vw",
          12.8, "vh", 7.2, "rem", 16.0);
  private static final Map<String, Double> EMS = Map.of("em", 1.0, "%", 0.01, "ex", 0.5, "ch", 0.5);

  private CssValues() {}

  /// NaN if it is no plain length.
  ///
  /// @param em the size of the font
  static double pixels(String value, double em) {
    int end = 0;
    int digits = 0;
    int points = 0;
    for (; end < value.length(); end++) {
      char next = value.charAt(end);
      if ('0' <= next && next <= '9') {
        digits++;
      } else if (next == '.') {
        points++;
      } else if (end > 0 || (next != '-' && next != '+')) {
        break;
      }
    }
    if (digits == 0 || points > 1) {
      return Double.NaN;
    }
    String unit = value.substring(end);
    Double pixels = PIXELS.get(unit);
    return Double.parseDouble(value.substring(0, end))
        * (pixels == null ? em * EMS.getOrDefault(unit, Double.NaN) : pixels);
  }
}
