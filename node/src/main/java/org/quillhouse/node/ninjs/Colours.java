package org.quillhouse.node.ninjs;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Compares CSS's colours, which are in lower case, however they are written. The usual ones make
/// little garbage, since that counts against an import's memory.
final class Colours {
  static final String TRANSPARENT = "transparent";
  static final String WHITE = "#ffffff";
  static final String BLACK = "#000000";

  /// In each of red, green and blue. No eye tells such colours apart.
  private static final int LIKE_LEVELS = 8;

  private static final Pattern BARE_HEX = Pattern.compile("\\p{XDigit}{6}");
  private static final Pattern FUNCTION =
      Pattern.compile("(rgb|hsl|hwb|oklab|oklch)a?\\(([^()]*+)\\)");
  private static final Pattern OF_OTHERS = Pattern.compile("(light-dark|color-mix)\\((.*)\\)");
  private static final int MAX_NESTED = 8;
  private static final Pattern FIGURE =
      Pattern.compile("([-+]?(?:\\d++\\.?\\d*+|\\.\\d++))(%|deg|turn|)");
  private static final Pattern GRADIENT =
      Pattern.compile("(?:-webkit-|repeating-)*(?:linear|radial|conic)-gradient\\((.*)\\)");

  /// As Chromium draws them.
  private static final Map<String, String> NAMED =
      Arrays.stream(
              """
              aliceblue=f0f8ff antiquewhite=faebd7 aqua=00ffff aquamarine=7fffd4 azure=f0ffff beige=f5f5dc
              bisque=ffe4c4 black=000000 blanchedalmond=ffebcd blue=0000ff blueviolet=8a2be2 brown=a52a2a
              burlywood=deb887 cadetblue=5f9ea0 chartreuse=7fff00 chocolate=d2691e coral=ff7f50
              cornflowerblue=6495ed cornsilk=fff8dc crimson=dc143c cyan=00ffff darkblue=00008b
              darkcyan=008b8b darkgoldenrod=b8860b darkgray=a9a9a9 darkgreen=006400 darkgrey=a9a9a9
              darkkhaki=bdb76b darkmagenta=8b008b darkolivegreen=556b2f darkorange=ff8c00
              darkorchid=9932cc darkred=8b0000 darksalmon=e9967a darkseagreen=8fbc8f darkslateblue=483d8b
              darkslategray=2f4f4f darkslategrey=2f4f4f darkturquoise=00ced1 darkviolet=9400d3
              deeppink=ff1493 deepskyblue=00bfff dimgray=696969 dimgrey=696969 dodgerblue=1e90ff
              firebrick=b22222 floralwhite=fffaf0 forestgreen=228b22 fuchsia=ff00ff gainsboro=dcdcdc
              ghostwhite=f8f8ff gold=ffd700 goldenrod=daa520 gray=808080 green=008000 greenyellow=adff2f
              grey=808080 honeydew=f0fff0 hotpink=ff69b4 indianred=cd5c5c indigo=4b0082 ivory=fffff0
              khaki=f0e68c lavender=e6e6fa lavenderblush=fff0f5 lawngreen=7cfc00 lemonchiffon=fffacd
              lightblue=add8e6 lightcoral=f08080 lightcyan=e0ffff lightgoldenrodyellow=fafad2
              lightgray=d3d3d3 lightgreen=90ee90 lightgrey=d3d3d3 lightpink=ffb6c1 lightsalmon=ffa07a
              lightseagreen=20b2aa lightskyblue=87cefa lightslategray=778899 lightslategrey=778899
              lightsteelblue=b0c4de lightyellow=ffffe0 lime=00ff00 limegreen=32cd32 linen=faf0e6
              magenta=ff00ff maroon=800000 mediumaquamarine=66cdaa mediumblue=0000cd mediumorchid=ba55d3
              mediumpurple=9370db mediumseagreen=3cb371 mediumslateblue=7b68ee mediumspringgreen=00fa9a
              mediumturquoise=48d1cc mediumvioletred=c71585 midnightblue=191970 mintcream=f5fffa
              mistyrose=ffe4e1 moccasin=ffe4b5 navajowhite=ffdead navy=000080 oldlace=fdf5e6 olive=808000
              olivedrab=6b8e23 orange=ffa500 orangered=ff4500 orchid=da70d6 palegoldenrod=eee8aa
              palegreen=98fb98 paleturquoise=afeeee palevioletred=db7093 papayawhip=ffefd5
              peachpuff=ffdab9 peru=cd853f pink=ffc0cb plum=dda0dd powderblue=b0e0e6 purple=800080
              rebeccapurple=663399 red=ff0000 rosybrown=bc8f8f royalblue=4169e1 saddlebrown=8b4513
              salmon=fa8072 sandybrown=f4a460 seagreen=2e8b57 seashell=fff5ee sienna=a0522d silver=c0c0c0
              skyblue=87ceeb slateblue=6a5acd slategray=708090 slategrey=708090 snow=fffafa
              springgreen=00ff7f steelblue=4682b4 tan=d2b48c teal=008080 thistle=d8bfd8 tomato=ff6347
              turquoise=40e0d0 violet=ee82ee wheat=f5deb3 white=ffffff whitesmoke=f5f5f5 yellow=ffff00
              yellowgreen=9acd32 canvas=ffffff canvastext=000000 window=ffffff windowtext=000000
              field=ffffff fieldtext=000000 mark=ffff00 marktext=000000 buttontext=000000
              """
                  .strip()
                  .split("\\s+", -1))
          .map(it -> it.split("=", -1))
          .collect(toUnmodifiableMap(it -> it[0], it -> "#" + it[1]));

  private Colours() {}

  /// An attribute such as `bgcolor` needs no `#`.
  static String inAttribute(String colour) {
    return colour.length() == 6 && BARE_HEX.matcher(colour).matches() ? "#" + colour : colour;
  }

  /// `#rrggbb`, `#rrggbbaa` or [#TRANSPARENT]. What cannot be worked out stays as it is.
  static String spelled(String value) {
    if (isHex(value)) {
      String full = value.length() <= 5 ? value.replaceAll("[^#]", "$0$0") : value;
      return full.length() == WHITE.length()
          ? full
          : of(level(full, 0), level(full, 1), level(full, 2), level(full, 3));
    }
    if (!value.contains("(")) {
      return value.equals("none") ? TRANSPARENT : NAMED.getOrDefault(value, value);
    }
    Matcher choice = OF_OTHERS.matcher(value);
    if (choice.matches() && value.chars().filter(it -> it == '(').count() <= MAX_NESTED) {
      return ofOthers(choice.group(1), CssSyntax.split(choice.group(2), ",")).orElse(value);
    }
    Matcher function = FUNCTION.matcher(value);
    List<String> parts = function.matches() ? CssSyntax.split(function.group(2), " ,/") : List.of();
    if (parts.size() < 3
        || parts.size() > 4
        || !parts.stream().allMatch(it -> it.equals("none") || FIGURE.matcher(it).matches())) {
      return value.matches(".*/ *0%? *\\)") ? TRANSPARENT : value;
    }
    double[] rgb = levelsOf(function.group(1), parts);
    return of(rgb[0], rgb[1], rgb[2], parts.size() > 3 ? figure(parts.get(3), 1) : 1);
  }

  /// Whether it is a colour, but one that only a browser can work out.
  static boolean isUnknown(String spelled) {
    return spelled.contains("(");
  }

  /// What is seen of one spelled colour on another.
  static String over(String front, String back) {
    if (front.equals(TRANSPARENT)) {
      return back;
    } else if (!isHex(front) || front.length() == WHITE.length()) {
      return front;
    } else if (!isHex(back)) {
      return "";
    }
    double alpha = level(front, 3);
    var mixed = new double[3];
    Arrays.setAll(mixed, part -> alpha * level(front, part) + (1 - alpha) * level(back, part));
    return of(mixed[0], mixed[1], mixed[2], 1);
  }

  /// Of two that are spelled and opaque.
  static boolean areAlike(String one, String other) {
    if (!isHex(one) || !isHex(other)) {
      return one.equals(other);
    }
    for (int part = 0; part < 3; part++) {
      if (Math.round(255 * Math.abs(level(one, part) - level(other, part))) > LIKE_LEVELS) {
        return false;
      }
    }
    return true;
  }

  /// The one colour that a background's pictures leave, if they are gradients that do not change.
  static Optional<String> ofGradients(String pictures, String behind, String current) {
    String seen = behind;
    for (String layer : CssSyntax.split(pictures, ",").reversed()) {
      Matcher gradient = GRADIENT.matcher(layer);
      String under = seen;
      List<String> stops =
          CssSyntax.split(gradient.matches() ? gradient.group(1) : "", " ,").stream()
              .map(it -> it.equals("currentcolor") ? current : spelled(it))
              .filter(it -> isHex(it) || isUnknown(it) || it.equals(TRANSPARENT))
              .map(it -> over(it, under))
              .toList();
      if (stops.isEmpty() || !stops.stream().allMatch(it -> areAlike(it, stops.getFirst()))) {
        return Optional.empty();
      }
      seen = stops.getFirst();
    }
    return Optional.of(seen);
  }

  /// Colours are mixed as in sRGB, which is near enough to tell whether words can be seen.
  private static Optional<String> ofOthers(String function, List<String> parts) {
    if (function.equals("light-dark") || parts.size() != 3) {
      return parts.size() == 2 ? Optional.of(spelled(parts.getFirst())) : Optional.empty();
    }
    List<String> one = CssSyntax.split(parts.get(1), " ");
    List<String> other = CssSyntax.split(parts.get(2), " ");
    String first = spelled(one.getFirst());
    String second = spelled(other.getFirst());
    double share =
        one.size() > 1 ? share(one.get(1)) : other.size() > 1 ? 1 - share(other.get(1)) : 0.5;
    if (!isHex(first) || first.length() != WHITE.length()) {
      return Optional.empty();
    }
    String part = of(level(first, 0), level(first, 1), level(first, 2), share);
    return second.equals(TRANSPARENT)
        ? Optional.of(part)
        : Optional.of(second).filter(Colours::isHex).map(it -> over(part, it));
  }

  /// Red, green and blue, from 0 to 1.
  private static double[] levelsOf(String function, List<String> parts) {
    var levels = new double[3];
    switch (function) {
      case "rgb" -> Arrays.setAll(levels, part -> figure(parts.get(part), 255) / 255);
      case "hsl" -> {
        double light = share(parts.get(2));
        double chroma = 2 * share(parts.get(1)) * Math.min(light, 1 - light);
        Arrays.setAll(levels, part -> light + chroma * (pure(parts.get(0), part) - 0.5));
      }
      case "hwb" -> {
        double white = share(parts.get(1));
        double grey = white + share(parts.get(2));
        Arrays.setAll(
            levels,
            part -> grey >= 1 ? white / grey : white + (1 - grey) * pure(parts.get(0), part));
      }
      case "oklch" -> {
        double chroma = figure(parts.get(1), 0.4);
        double hue = Math.toRadians(figure(parts.get(2), 0));
        return ofOklab(figure(parts.get(0), 1), chroma * Math.cos(hue), chroma * Math.sin(hue));
      }
      default -> {
        return ofOklab(
            figure(parts.get(0), 1), figure(parts.get(1), 0.4), figure(parts.get(2), 0.4));
      }
    }
    return levels;
  }

  /// How much of red, green or blue a pure hue has.
  private static double pure(String hue, int part) {
    double distance = Math.abs(Math.IEEEremainder(figure(hue, 0) - 120 * part, 360));
    return Math.clamp(2 - distance / 60, 0, 1);
  }

  /// The factors are those that define this space of colours.
  private static double[] ofOklab(double light, double a, double b) {
    double l = Math.pow(light + 0.39634 * a + 0.21580 * b, 3);
    double m = Math.pow(light - 0.10556 * a - 0.06385 * b, 3);
    double s = Math.pow(light - 0.08948 * a - 1.29149 * b, 3);
    return Arrays.stream(
            new double[] {
              4.07674 * l - 3.30771 * m + 0.23097 * s,
              -1.26844 * l + 2.60976 * m - 0.34132 * s,
              -0.00420 * l - 0.70342 * m + 1.70761 * s
            })
        .map(it -> it <= 0.00313 ? 12.92 * it : 1.055 * Math.pow(it, 1 / 2.4) - 0.055)
        .toArray();
  }

  private static double share(String written) {
    return Math.clamp(figure(written, 100) / 100, 0, 1);
  }

  /// @param whole what 100% stands for
  private static double figure(String written, double whole) {
    Matcher figure = FIGURE.matcher(written);
    if (!figure.matches()) {
      return 0;
    }
    double unit = figure.group(2).equals("%") ? whole / 100 : written.endsWith("turn") ? 360 : 1;
    return unit * Double.parseDouble(figure.group(1));
  }

  private static String of(double red, double green, double blue, double alpha) {
    var hex = new StringBuilder("#");
    for (double level : new double[] {red, green, blue, alpha}) {
      HexFormat.of().toHexDigits(hex, (byte) Math.round(255 * Math.clamp(level, 0, 1)));
    }
    return 255 * alpha < 1 ? TRANSPARENT : hex.substring(0, alpha >= 1 ? 7 : 9);
  }

  private static double level(String hex, int part) {
    return HexFormat.fromHexDigits(hex, 1 + 2 * part, 3 + 2 * part) / 255.0;
  }

  private static boolean isHex(String colour) {
    int end = 1;
    while (end < colour.length() && HexFormat.isHexDigit(colour.charAt(end))) {
      end++;
    }
    return colour.startsWith("#")
        && end == colour.length()
        && (end == 4 || end == 5 || end == 7 || end == 9);
  }
}
