package org.quillhouse.node.ninjs;

import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads CSS's lengths and colours, which are in lower case. The usual ones make little garbage,
/// since that counts against an import's memory.
final class CssValues {
  static final String TRANSPARENT = "transparent";
  static final String WHITE = "#ffffff";
  static final String BLACK = "#000000";

  private static final Map<String, Double> PIXELS =
      Map.of(
          "", 1.0, "px", 1.0, "pt", 4 / 3.0, "pc", 16.0, "in", 96.0, "cm", 37.8, "mm", 3.78, "vw",
          12.8, "vh", 7.2, "rem", 16.0);
  private static final Map<String, Double> EMS = Map.of("em", 1.0, "%", 0.01, "ex", 0.5, "ch", 0.5);

  private static final Pattern RGB =
      Pattern.compile("rgba?\\( *(\\d{1,3})[, ]+(\\d{1,3})[, ]+(\\d{1,3})(?:[, /]+1)? *\\)");
  private static final Pattern BLACK_OR_WHITE =
      Pattern.compile("hsla?\\( *[\\w.]+[, ]+[\\d.]+%[, ]+(0|100)%(?:[, /]+1)? *\\)");
  private static final Pattern BARE_HEX = Pattern.compile("\\p{XDigit}{6}");

  /// In each of red, green and blue. No eye tells such colours apart.
  private static final int LIKE_LEVELS = 8;

  private static final Pattern CLEAR =
      Pattern.compile("(rgb|hsl)a?\\(([^,]*+,){3} *0*\\.?0+%? *\\)|.*/ *0%? *\\)|#(.{3}0|.{6}00)");
  private static final Map<String, String> NAMED =
      Map.of(
          "none",
          TRANSPARENT,
          "white",
          WHITE,
          "window",
          WHITE,
          "black",
          BLACK,
          "windowtext",
          BLACK);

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

  /// An attribute such as `bgcolor` needs no `#`.
  static String inAttribute(String colour) {
    return colour.length() == 6 && BARE_HEX.matcher(colour).matches() ? "#" + colour : colour;
  }

  /// Of two that [#colour] has spelled.
  static boolean areAlike(String one, String other) {
    if (!isHex(one) || !isHex(other)) {
      return one.equals(other);
    }
    for (int at = 1; at < WHITE.length(); at += 2) {
      int level = HexFormat.fromHexDigits(one, at, at + 2);
      if (Math.abs(level - HexFormat.fromHexDigits(other, at, at + 2)) > LIKE_LEVELS) {
        return false;
      }
    }
    return true;
  }

  private static boolean isHex(String colour) {
    int digits = 1;
    while (digits < colour.length() && HexFormat.isHexDigit(colour.charAt(digits))) {
      digits++;
    }
    return colour.startsWith("#") && digits == WHITE.length() && digits == colour.length();
  }

  /// One spelling for the usual ways to write a colour.
  static String colour(String value) {
    if (!value.contains("(") && (!value.startsWith("#") || value.length() == WHITE.length())) {
      return NAMED.getOrDefault(value, value);
    }
    Matcher extreme = BLACK_OR_WHITE.matcher(value);
    if (extreme.matches()) {
      return extreme.group(1).equals("0") ? BLACK : WHITE;
    }
    Matcher rgb = RGB.matcher(value);
    if (rgb.matches()) {
      var hex = new StringBuilder("#");
      for (int part = 1; part <= 3; part++) {
        hex.append(HexFormat.of().toHexDigits((byte) Integer.parseInt(rgb.group(part))));
      }
      return hex.toString();
    } else if (value.length() == 4 && value.startsWith("#")) {
      return value.replaceAll("[^#]", "$0$0");
    }
    return CLEAR.matcher(value).matches() ? TRANSPARENT : value;
  }
}
