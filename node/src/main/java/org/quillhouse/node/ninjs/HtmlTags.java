package org.quillhouse.node.ninjs;

import java.util.Map;
import java.util.Set;
import org.jsoup.nodes.Element;
import org.jsoup.parser.Parser;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.ninjs.Shown.Display;

/// What a browser makes of each element when no style says otherwise.
final class HtmlTags {
  /// These take no room.
  static final Set<String> UNSHOWN =
      names(
          "head script style template noscript title meta link base datalist noembed noframes param map rp col colgroup annotation annotation-xml");

  /// These take room, and show something that a story cannot hold.
  static final Set<String> REPLACED =
      names(
          "img picture svg video audio iframe frameset object embed canvas select textarea input button meter progress mphantom");

  static final Set<String> LISTS = names("ol ul menu dir");
  static final Set<String> HEADINGS = names("h1 h2 h3 h4 h5 h6");

  /// Those that lose nothing, but for their attributes.
  static final Set<String> KEPT =
      names(
          "a b strong i em sup q span p div section article main header footer br h1 h2 h3 h4 h5 h6 ul ol li table thead tbody tfoot tr td th html body");

  /// An element that is neither inline nor a block is on the line in running text, as NITF's `org`
  /// is, and else a block, as its `hl1` is.
  static final Set<String> INLINE =
      names(
          "a abbr acronym b bdi bdo big cite code data del dfn em font i ins kbd label mark nobr output q s samp small span strike strong sub sup time tt u var wbr");

  static final Set<String> RUNNING_TEXT = names("p h1 h2 h3 h4 h5 h6 li td th math ruby");

  private static final Set<String> BLOCKS =
      names(
          "address article aside blockquote body br center dd details dialog dir div dl dt fieldset figcaption figure footer form h1 h2 h3 h4 h5 h6 header hgroup hr html legend listing main menu nav ol p plaintext pre search section summary ul xmp");

  private static final Map<String, Display> OTHERS =
      Map.of(
          "li", Display.ITEM,
          "table", Display.TABLE,
          "caption", Display.CAPTION,
          "thead", Display.HEAD_ROWS,
          "tbody", Display.ROWS,
          "tfoot", Display.FOOT_ROWS,
          "tr", Display.ROW,
          "td", Display.CELL,
          "th", Display.CELL);

  private HtmlTags() {}

  /// @param declared its `display` in CSS
  static Display displayOf(String name, String declared, boolean isInRunningText) {
    // A table's parts are given other displays so that it scrolls or shrinks, and keep their
    // places.
    boolean isFixed = name.equals("br") || (OTHERS.containsKey(name) && !name.equals("li"));
    return switch (isFixed ? "" : declared) {
      case "", "revert" -> {
        boolean isInline = INLINE.contains(name) || (isInRunningText && !BLOCKS.contains(name));
        yield OTHERS.getOrDefault(name, isInline ? Display.INLINE : Display.BLOCK);
      }
      case "list-item" -> Display.ITEM;
      case "table", "inline-table" -> Display.TABLE;
      case "table-caption" -> Display.CAPTION;
      case "table-header-group" -> Display.HEAD_ROWS;
      case "table-row-group" -> Display.ROWS;
      case "table-footer-group" -> Display.FOOT_ROWS;
      case "table-row" -> Display.ROW;
      case "table-cell" -> Display.CELL;
      default ->
          declared.matches("inline.*|contents|initial|ruby.*|math")
              ? Display.INLINE
              : Display.BLOCK;
    };
  }

  static boolean isMath(@Nullable Element element) {
    return element != null && element.tag().namespace().equals(Parser.NamespaceMathml);
  }

  /// As a browser reads one: `2.0` and `2px` are 2.
  static long numberIn(Element element, String attribute, long otherwise) {
    if (!element.hasAttr(attribute)) {
      return otherwise;
    }
    String value = element.attr(attribute).strip();
    String start = value.substring(0, Math.min(12, value.length()));
    return start.matches("(?s)[-+]?\\d.*")
        ? Long.parseLong(start.replaceFirst("(?s)(?<=\\d)\\D.*", ""))
        : otherwise;
  }

  static Set<String> names(String spaced) {
    return Set.of(spaced.split(" ", -1));
  }
}
