package org.quillhouse.node.ninjs;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// What one rule or one `style` says of the properties that can change the meaning of words.
/// Shorthands are taken apart, and all is in lower case but `content`, variables and a list's own
/// marker.
final class Declarations {
  private static final Set<String> PROPERTIES =
      Set.of(
          """
          display visibility content-visibility opacity filter color -webkit-text-fill-color \
          background-color background-image background-size background-clip rotate backface-visibility \
          animation-name animation-duration animation-delay animation-iteration-count \
          animation-timeline -webkit-text-stroke-width animation-direction animation-fill-mode animation-play-state \
          overflow width height max-width max-height clip clip-path text-indent position top \
          bottom left right z-index border-top border-bottom float transform translate scale margin-left margin-right padding-left \
          padding-right padding-top padding-bottom vertical-align font-size font-family font-weight font-style \
          font-variant-position font-feature-settings text-decoration-line white-space \
          list-style-type caption-side content quotes direction unicode-bidi mso-list mso-element\
          """
              .split(" ", -1));

  private static final Map<String, String> OTHER_NAMES =
      Map.of(
          "text-decoration",
          "text-decoration-line",
          "-webkit-background-clip",
          "background-clip",
          "-webkit-text-stroke",
          "-webkit-text-stroke-width",
          "-webkit-transform",
          "transform",
          "white-space-collapse",
          "white-space",
          "font-variant",
          "font-variant-position",
          "margin-inline-start",
          "margin-left",
          "margin-inline-end",
          "margin-right",
          "padding-inline-start",
          "padding-left",
          "padding-inline-end",
          "padding-right");

  /// No real value of those properties is longer, but for a picture's address.
  static final int MAX_VALUE_LENGTH = 1_000;

  private static final Pattern VARIABLE = Pattern.compile("--[^\\s,()]++");
  private static final Pattern VARIABLE_OR_STRING =
      Pattern.compile(VARIABLE + "|\"[^\"]*+\"|'[^']*+'");

  private static final Pattern IMPORTANT = Pattern.compile("(?i)!\\s*+important$");

  /// A browser passes over any other, and so keeps the one before it.
  private static final Pattern DISPLAY =
      Pattern.compile(
          "none|contents|(-webkit-|inline|block|flex|grid|flow|table|list-item|ruby|math|var\\().*"
              + "|inherit|initial|unset|revert");

  private static final Pattern PICTURE = Pattern.compile("(url|gradient|image-set)\\(");
  private static final Pattern NO_COLOUR =
      Pattern.compile(
          "[-+.\\d].*|[\\w-]*(url|gradient|image-set)\\(.*|.*(repeat|-box).*|none|scroll|fixed|local|left|right|top|bottom|center|auto|cover|contain|space|round|initial|text");

  private static final Pattern FONT =
      Pattern.compile(
          "(?<![\\w.-])([\\d.]++(?:[a-z]++|%)|0|[a-z-]*(?:small|large)[a-z]*|medium)"
              + "(?:\\s*/\\s*\\S+)?\\s+(.+)");

  final Map<String, String> normal = new HashMap<>();
  final Map<String, String> important = new HashMap<>();

  boolean isEmpty() {
    return normal.isEmpty() && important.isEmpty();
  }

  /// @param declaration such as `color: red !important`
  void add(String declaration) {
    int colon = declaration.indexOf(':');
    if (colon < 0) {
      return;
    }
    String name = plain(declaration.substring(0, Math.min(colon, MAX_VALUE_LENGTH)));
    int mark = declaration.lastIndexOf('!');
    boolean isImportant =
        mark > colon && IMPORTANT.matcher(declaration).region(mark, declaration.length()).matches();
    int end = isImportant ? mark : declaration.length();
    if (name.equals("content") || name.startsWith("--")) {
      (isImportant ? important : normal).put(name, declaration.substring(colon + 1, end).strip());
    } else {
      String value = declaration.substring(colon + 1, Math.min(end, colon + MAX_VALUE_LENGTH));
      boolean keepsStrings = name.startsWith("list-style");
      set(
          OTHER_NAMES.getOrDefault(name, name).replace("-webkit-animation", "animation"),
          keepsStrings ? plain(value, VARIABLE_OR_STRING) : plain(value),
          isImportant ? important : normal);
    }
  }

  private static void set(String name, String value, Map<String, String> into) {
    switch (value.isEmpty() ? "" : name) {
      case "font" -> setFont(value, into);
      case "background" -> setBackground(value, into);
      case "animation" -> Animations.takeApart(value, into);
      case "overflow-x", "overflow-y" -> {
        if (!value.equals("visible")) {
          into.put("overflow", value);
        }
      }
      case "list-style" ->
          into.put(
              "list-style-type",
              CssSyntax.split(value, " ").stream()
                  .filter(it -> !it.matches("inside|outside|url\\(.*"))
                  .reduce((one, other) -> one.equals("none") ? other : one)
                  .orElse("disc"));
      case "margin", "padding" -> {
        List<String> sides = CssSyntax.split(value, " ");
        String right = sides.size() > 1 ? sides.get(1) : value;
        into.put(name + "-right", right);
        if (name.equals("padding")) {
          into.put("padding-top", sides.size() > 1 ? sides.get(0) : value);
          into.put(
              "padding-bottom",
              sides.size() > 2 ? sides.get(2) : into.getOrDefault("padding-top", value));
        }
        into.put(name + "-left", sides.size() > 3 ? sides.get(3) : right);
      }
      case "inset" -> {
        List<String> sides = CssSyntax.split(value, " ");
        String top = sides.isEmpty() ? value : sides.getFirst();
        String right = sides.size() > 1 ? sides.get(1) : top;
        into.put("top", top);
        into.put("right", right);
        into.put("bottom", sides.size() > 2 ? sides.get(2) : top);
        into.put("left", sides.size() > 3 ? sides.get(3) : right);
      }
      case "display" -> {
        if (DISPLAY.matcher(value).matches()) {
          into.put(name, value);
        }
      }
      default -> {
        if (!value.isEmpty() && PROPERTIES.contains(name)) {
          into.put(name, value);
        }
      }
    }
  }

  private static void setBackground(String value, Map<String, String> into) {
    List<String> words = CssSyntax.split(value, " ,/");
    String colour = Colours.TRANSPARENT;
    String pictures = "";
    for (String word : words) {
      if (word.contains("(") && PICTURE.matcher(word).find()) {
        pictures += (pictures.isEmpty() ? "" : ",") + word;
      } else if (word.startsWith("#") || !NO_COLOUR.matcher(word).matches()) {
        colour = word;
      }
    }
    int slash = CssSyntax.find(value, 0, "/");
    into.put("background-color", colour);
    into.put("background-image", pictures.isEmpty() ? "none" : pictures);
    into.put(
        "background-size",
        slash == value.length()
            ? "auto"
            : value.substring(slash + 1).replace("no-repeat", "").strip());
    into.put("background-clip", words.contains("text") ? "text" : "border-box");
  }

  private static void setFont(String value, Map<String, String> into) {
    Matcher font = FONT.matcher(value);
    if (font.find()) {
      String before = value.substring(0, font.start());
      into.put("font-size", font.group(1));
      into.put("font-family", font.group(2));
      into.put("font-weight", before.matches(".*(bold|[6-9]00).*") ? "bold" : "normal");
      into.put("font-style", before.matches(".*(italic|oblique).*") ? "italic" : "normal");
    }
  }

  /// In lower case, but for the names of variables.
  static String plain(String css) {
    return css.contains("--")
        ? plain(css, VARIABLE)
        : CssSyntax.unescaped(css).strip().toLowerCase(Locale.ROOT).replace('\n', ' ');
  }

  private static String plain(String css, Pattern kept) {
    String[] parts = kept.splitWithDelimiters(CssSyntax.unescaped(css).strip(), -1);
    for (int at = 0; at < parts.length; at += 2) {
      parts[at] = parts[at].toLowerCase(Locale.ROOT);
    }
    return String.join("", parts).replace('\n', ' ');
  }
}
