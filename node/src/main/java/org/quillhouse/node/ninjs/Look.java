package org.quillhouse.node.ninjs;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jsoup.nodes.Element;

/// How the words inside an element are drawn: all that it passes on to those inside it. Most
/// elements change nothing, and share their parent's.
///
/// @param font its first choice, in lower case
record Look(
    Position position,
    Ink ink,
    boolean isBold,
    boolean isItalic,
    boolean isStruck,
    Spaces spaces,
    String font,
    String listStyle) {
  static final Look PLAIN =
      new Look(Position.PLAIN, Ink.PLAIN, false, false, false, Spaces.COLLAPSED, "", "disc");

  private static final Set<String> OF_THEIR_OWN =
      Set.of(
          "a b strong i em s strike del pre xmp listing plaintext font ol ul menu dir"
              .split(" ", -1));
  private static final Map<String, String> LIST_TYPES =
      Map.of(
          "1",
          "decimal",
          "a",
          "lower-alpha",
          "A",
          "upper-alpha",
          "i",
          "lower-roman",
          "I",
          "upper-roman",
          "disc",
          "disc",
          "circle",
          "disc",
          "square",
          "disc");

  private static final Set<String> NO_PICTURE = Set.of("", "none", "initial");

  /// A smaller gradient may be only a line under the words.
  private static final Set<String> FILLING =
      Set.of("", "initial", "auto", "cover", "contain", "100%", "100% 100%");

  enum Spaces {
    COLLAPSED,
    ONLY_LINES_KEPT,
    KEPT
  }

  /// Whether words can be seen.
  ///
  /// @param background empty if it is a picture
  record Ink(boolean isVisible, String colour, String background) {
    static final Ink PLAIN = new Ink(true, Colours.BLACK, Colours.WHITE);

    boolean blendsIn() {
      return !background.isEmpty()
          && Colours.areAlike(Colours.over(colour, background), background);
    }

    /// Whether only a browser can tell that. Plain black and white are taken to go with any colour.
    boolean mayBlendIn() {
      return (Colours.isUnknown(colour) || Colours.isUnknown(background))
          && !background.isEmpty()
          && !background.equals(Colours.WHITE)
          && !colour.equals(Colours.BLACK);
    }

    Ink inner(Element element, ElementStyle style) {
      String visibility = style.get("visibility");
      String own =
          or(
              style.get("color"),
              Colours.inAttribute(lower(element.attr(element.nameIs("body") ? "text" : "color"))));
      boolean isLink = element.nameIs("a") && element.hasAttr("href");
      own = isLink && !style.values().containsKey("color") ? "linktext" : own;
      own = or(style.get("-webkit-text-fill-color").replace("currentcolor", ""), own);
      own = own.isEmpty() || own.equals("currentcolor") ? colour : Colours.spelled(own);
      // An outline shows the words whatever fills them.
      own = hasOutline(style.get("-webkit-text-stroke-width")) ? "outlined" : own;
      String behind =
          or(style.get("background-color"), Colours.inAttribute(lower(element.attr("bgcolor"))));
      String pictures = style.get("background-image");
      if (behind.contains("gradient(") || behind.contains("url(")) {
        // A variable in the shorthand has turned out to be a picture.
        pictures = behind;
        behind = "";
      }
      behind = behind.equals("currentcolor") ? own : behind;
      behind =
          behind.isEmpty() || behind.equals("initial")
              ? background
              : Colours.over(Colours.spelled(behind), background);
      if (element.hasAttr("background") || style.get("background-clip").contains("text")) {
        behind = "";
      } else if (!NO_PICTURE.contains(pictures)) {
        behind =
            FILLING.contains(style.get("background-size"))
                ? Colours.ofGradients(pictures, behind, own).orElse("")
                : "";
      }
      return new Ink(
          visibility.isEmpty()
              ? isVisible
              : !visibility.equals("hidden") && !visibility.equals("collapse"),
          own,
          behind);
    }
  }

  /// Whether its words are there for a reader, whatever their colour.
  boolean isShown() {
    return ink.isVisible && position.size() > 1;
  }

  Look inner(Element element, ElementStyle style, Position at) {
    String name = element.normalName();
    if (style.isEmpty()
        && !OF_THEIR_OWN.contains(name)
        && !element.hasAttr("bgcolor")
        && !element.hasAttr("background")
        && !element.hasAttr("text")
        && !element.hasAttr("type")) {
      return at.equals(position)
          ? this
          : new Look(at, ink, isBold, isItalic, isStruck, spaces, font, listStyle);
    }
    String weight = style.get("font-weight");
    String slant = style.get("font-style");
    String family = or(style.get("font-family"), lower(element.attr("face")));
    return new Look(
        at,
        style.isEmpty() && element.attributesSize() == 0 ? ink : ink.inner(element, style),
        weight.isEmpty()
            ? isBold || name.equals("b") || name.equals("strong")
            : weight.startsWith("bold") || CssValues.pixels(weight, 0) >= 600,
        slant.isEmpty()
            ? isItalic || name.equals("i") || name.equals("em")
            : slant.equals("italic") || slant.startsWith("oblique"),
        isStruck || strikesOut(name) || style.get("text-decoration-line").contains("line-through"),
        spacesIn(name, style.get("white-space")),
        family.isEmpty() ? font : firstIn(family),
        or(style.get("list-style-type"), listStyleOf(element)));
  }

  private static boolean hasOutline(String stroke) {
    return !stroke.isEmpty()
        && CssSyntax.split(stroke, " ").stream().anyMatch(it -> CssValues.pixels(it, 16) > 0);
  }

  private static boolean strikesOut(String name) {
    return name.equals("s") || name.equals("strike") || name.equals("del");
  }

  private Spaces spacesIn(String name, String declared) {
    return switch (declared) {
      case "pre", "pre-wrap", "break-spaces", "preserve" -> Spaces.KEPT;
      case "pre-line", "preserve-breaks" -> Spaces.ONLY_LINES_KEPT;
      case "normal", "nowrap", "collapse", "initial" -> Spaces.COLLAPSED;
      default ->
          switch (name) {
            case "pre", "xmp", "listing", "plaintext" -> Spaces.KEPT;
            default -> spaces;
          };
    };
  }

  private String listStyleOf(Element element) {
    return switch (element.normalName()) {
      case "ol" -> LIST_TYPES.getOrDefault(element.attr("type"), "decimal");
      case "ul", "menu", "dir" -> LIST_TYPES.getOrDefault(element.attr("type"), "disc");
      case "li" -> LIST_TYPES.getOrDefault(element.attr("type"), listStyle);
      default -> listStyle;
    };
  }

  private static String firstIn(String families) {
    String first = families.substring(0, CssSyntax.find(families, 0, ","));
    return first.replace("\"", "").replace("'", "").strip();
  }

  private static String or(String value, String otherwise) {
    return value.isEmpty() ? otherwise : value;
  }

  private static String lower(String attribute) {
    return attribute.length() > Declarations.MAX_VALUE_LENGTH
        ? ""
        : attribute.strip().toLowerCase(Locale.ROOT);
  }
}
