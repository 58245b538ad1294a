package org.quillhouse.node.ninjs;

import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The values that the cascade gives one element, and what they do to the element as a whole.
///
/// @param outer that of the nearest element around it that has any, for its variables
record ElementStyle(Map<String, String> values, @Nullable ElementStyle outer) {
  static final ElementStyle NONE = new ElementStyle(Map.of(), null);

  private static final int MAX_VARIABLES = 16;
  static final int OFF_THE_SCREEN_PIXELS = -999;
  private static final Pattern CLIPS_ALL =
      Pattern.compile("rect\\(([01](px)?[, ]*){4}\\)|inset\\((50|100)%\\)|circle\\(0(px)?\\)");

  /// Larger letters can be read through a blur.
  private static final int LARGE_PIXELS = 32;

  private static final double FAINTEST = 0.02;
  private static final Pattern FILTERS_AWAY =
      Pattern.compile(".*(opacity\\(0%?\\)|blur\\(([4-9]|[1-9]\\d++)(\\.\\d++)?px\\)).*");
  private static final Pattern CUTS_OFF = Pattern.compile(".*(hidden|clip|auto|scroll).*");
  private static final String[] SIDES = {
    "margin-left", "margin-right", "padding-left", "padding-right"
  };

  ElementStyle inner(Map<String, String> own) {
    return own.isEmpty() && values.isEmpty()
        ? this
        : new ElementStyle(own, values.isEmpty() ? outer : this);
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  /// Empty if it has none, or takes its parent's.
  String get(String property) {
    String value = values.getOrDefault(property, "");
    for (int left = MAX_VARIABLES; left > 0 && mayHaveVariable(value); left--) {
      int from = variableIn(value);
      if (from == value.length()) {
        break;
      }
      int end = CssSyntax.find(value, from + "var(".length(), ")");
      String inside = value.substring(from + "var(".length(), end);
      int comma = CssSyntax.find(inside, 0, ",");
      String set = variable(inside.substring(0, comma).strip());
      set = set == null && comma < inside.length() ? inside.substring(comma + 1).strip() : set;
      if (set == null) {
        // A variable that is not set spoils the whole value.
        return "";
      }
      boolean isWords = property.equals("content") || property.equals("list-style-type");
      value =
          value.substring(0, from)
              + (isWords ? set : Declarations.plain(set))
              + value.substring(Math.min(value.length(), end + 1));
    }
    return value.equals("inherit") || value.equals("unset") ? "" : value;
  }

  /// NaN if it has no plain length.
  double pixels(String property) {
    return CssValues.pixels(get(property), 16);
  }

  boolean isOutOfFlow() {
    return get("position").equals("absolute") || get("position").equals("fixed");
  }

  /// Whether nothing inside it can be seen, though it may take room.
  ///
  /// @param hasSize whether a width and a height apply to it, as they do not to a `span`
  boolean conceals(boolean hasSize) {
    if (isEmpty()) {
      return false;
    }
    boolean isSized = hasSize || isOutOfFlow() || !get("float").isEmpty();
    boolean isMoved = isOutOfFlow() || get("position").equals("relative");
    return CssValues.pixels(get("opacity"), 1) <= FAINTEST
        || (is("filter", FILTERS_AWAY) && !(pixels("font-size") > LARGE_PIXELS))
        || (isMoved && any(OFF_THE_SCREEN_PIXELS, "left", "top"))
        || (isOutOfFlow() && is("clip", CLIPS_ALL))
        || is("clip-path", CLIPS_ALL)
        || (isSized
            && (get("content-visibility").equals("hidden")
                || any(OFF_THE_SCREEN_PIXELS, "text-indent", "margin-left")
                || transformsConceal() == Applies.YES
                || (is("overflow", CUTS_OFF)
                    && (any(1, "width", "max-width")
                        || (any(1, "height", "max-height") && !hasRoomAbove())))));
  }

  /// Whether that depends on where it lies.
  boolean mayConceal(boolean hasSize) {
    return !isEmpty() && (hasSize || isOutOfFlow()) && transformsConceal() == Applies.UNKNOWN;
  }

  private Applies transformsConceal() {
    return Transforms.conceal(this, outer != null && outer.is("overflow", CUTS_OFF));
  }

  /// Whether it keeps the words on its two sides apart.
  boolean hasRoomBeside() {
    for (String side : SIDES) {
      if (Math.abs(pixels(side)) > 1) {
        return true;
      }
    }
    return false;
  }

  /// What overflows is cut off outside the padding.
  private boolean hasRoomAbove() {
    return pixels("padding-top") > 1 || pixels("padding-bottom") > 1;
  }

  private boolean is(String property, Pattern values) {
    return !get(property).isEmpty() && values.matcher(get(property)).matches();
  }

  private boolean any(int atMostPixels, String... properties) {
    for (String property : properties) {
      if (pixels(property) <= atMostPixels && !get(property).matches(".*[1-9].*%")) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayHaveVariable(String value) {
    return value.length() < Declarations.MAX_VALUE_LENGTH && value.contains("--");
  }

  /// The first that is in no string, or else the length.
  private static int variableIn(String value) {
    int at = 0;
    while (at < value.length() && !value.regionMatches(true, at, "var(", 0, "var(".length())) {
      at = CssSyntax.endOfToken(value, at);
    }
    return at;
  }

  private @Nullable String variable(String name) {
    for (ElementStyle style = this; style != null; style = style.outer) {
      String value = style.values.get(name);
      if (value != null) {
        return value.length() > Declarations.MAX_VALUE_LENGTH ? "unknown" : value;
      }
    }
    return null;
  }
}
