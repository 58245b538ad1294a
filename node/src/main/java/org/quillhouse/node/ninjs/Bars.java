package org.quillhouse.node.ninjs;

import java.util.Set;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.TextNode;
import org.jsoup.select.NodeFilter;
import org.jsoup.select.NodeFilter.FilterResult;
import org.jsoup.select.NodeTraversor;

/// Whether an element is a bar that is laid over words, as a redaction is: an opaque box with
/// `position: absolute`, large enough for two letters, in an element that has words, and not in
/// that element's padding. Which words lie under it depends on the layout, which only a browser
/// knows.
final class Bars {
  /// The nearest positioned element around a box, from whose edges that is placed.
  ///
  /// @param element the nearest such that is a block in the flow, since a layer or an anchor has no
  ///   room of its own
  record Frame(Element element, ElementStyle style) {
    Frame inner(Element child, ElementStyle own, boolean hasSize) {
      if (own.isOutOfFlow()) {
        return new Frame(element, own);
      }
      return own.get("position").equals("relative")
          ? new Frame(hasSize ? child : element, own)
          : this;
    }

    boolean hasWordsOutside(Element box, ReadingCost cost) {
      NodeFilter search =
          (node, _) -> {
            cost.step();
            if (node == box) {
              return FilterResult.SKIP_ENTIRELY;
            }
            return node instanceof TextNode text && !text.isBlank()
                ? FilterResult.STOP
                : FilterResult.CONTINUE;
          };
      return NodeTraversor.filter(search, element) == FilterResult.STOP;
    }
  }

  private static final int LETTER_PIXELS = 8;
  private static final Set<String> NOT_SET = Set.of("", "auto", "initial");

  private Bars() {}

  /// Whether it would, if its frame has any.
  ///
  /// @param hasWords then padding alone makes it a badge, and no bar
  static boolean mayCoverWords(ElementStyle style, boolean hasWords, Frame frame) {
    if (!style.get("position").equals("absolute")
        || style.get("z-index").startsWith("-")
        || CssValues.pixels(style.get("opacity"), 1) < 1) {
      return false;
    }
    double width = extent(style, "width", "left", "right");
    double height = extent(style, "height", "top", "bottom");
    if (hasWords && NOT_SET.contains(style.get("width")) && Double.isFinite(width)) {
      return false;
    }
    double border = Math.max(thickness(style, "border-top"), thickness(style, "border-bottom"));
    double painted = border + (isOpaque(style.get("background-color")) ? height : 0);
    return width >= 2 * LETTER_PIXELS
        && painted >= LETTER_PIXELS
        && !isAtEdge(style, frame, "left", width)
        && !isAtEdge(style, frame, "right", width)
        && !isAtEdge(style, frame, "top", height + border)
        && !isAtEdge(style, frame, "bottom", height + border);
  }

  /// Whether it ends before the frame's words begin, seen from one side.
  private static boolean isAtEdge(ElementStyle style, Frame frame, String side, double size) {
    double margin = orZero(style.pixels("margin-" + side));
    if (NOT_SET.contains(style.get(side))) {
      return margin + size <= 0;
    }
    double offset = style.get(side).endsWith("%") ? Double.NaN : style.pixels(side);
    return offset + margin + size <= orZero(frame.style.pixels("padding-" + side));
  }

  private static boolean isOpaque(String colour) {
    return !NOT_SET.contains(colour)
        && Colours.over(Colours.spelled(colour), Colours.BLACK)
            .equals(Colours.over(Colours.spelled(colour), Colours.WHITE));
  }

  private static double thickness(ElementStyle style, String border) {
    var words = CssSyntax.split(style.get(border), " ");
    return words.contains("solid") && !words.contains(Colours.TRANSPARENT)
        ? words.stream().mapToDouble(it -> orZero(CssValues.pixels(it, 16))).sum()
        : 0;
  }

  /// In pixels, with its padding but not its own words. It is infinite if it depends on its frame.
  private static double extent(ElementStyle style, String size, String start, String end) {
    double padding =
        orZero(style.pixels("padding-" + start)) + orZero(style.pixels("padding-" + end));
    String given = style.get(size);
    if (NOT_SET.contains(given)) {
      boolean isStretched =
          !NOT_SET.contains(style.get(start)) && !NOT_SET.contains(style.get(end));
      return isStretched ? Double.POSITIVE_INFINITY : padding;
    }
    double pixels = style.pixels(size);
    return Double.isNaN(pixels) || (given.endsWith("%") && pixels > 0)
        ? Double.POSITIVE_INFINITY
        : pixels + padding;
  }

  private static double orZero(double pixels) {
    return Double.isNaN(pixels) ? 0 : pixels;
  }
}
