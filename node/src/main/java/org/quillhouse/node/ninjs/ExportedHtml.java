package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

/// Finds the styles with which [Html] writes a given plain text as a given HTML, if there are any,
/// as there are for every export. The plain text then stands as it is, with the empty lines, spaces
/// and control characters that a parser would change. It builds no page, and is O(the HTML).
///
/// This only guesses the styles. [Html] is the judge. Used once.
final class ExportedHtml {
  private static final String LINK = "a href=\"";
  private static final Map<String, Style> INLINE =
      Map.of(
          "/a",
          Style.LINK,
          "strong",
          Style.BOLD,
          "/strong",
          Style.BOLD,
          "em",
          Style.ITALIC,
          "/em",
          Style.ITALIC,
          "sup",
          Style.SUPERSCRIPT,
          "/sup",
          Style.SUPERSCRIPT);
  private static final String[] COMMON_TAGS =
      "td em /em strong /strong p /p tr /td /tr".split(" ", -1);

  private static final class OtherHtmlException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final String html;
  private final String plain;
  private final ReadingCost cost;
  private final List<Span> spans = new ArrayList<>();

  /// Each ends where it begins, until it is closed.
  private final Map<Style, Span> open = new EnumMap<>(Style.class);

  /// The last of each style, which may yet go on.
  private final Map<Style, Span> closed = new EnumMap<>(Style.class);

  private Style ofItems = Style.BULLET;
  private @Nullable Style ofParagraph;
  private int paragraphStart;

  /// How much of the plain text has been passed, in UTF-16 units and in characters.
  private int index;

  private int position;

  /// Where the last character that the HTML has ends.
  private int wordsEnd;

  private ExportedHtml(String html, String plain, ReadingCost cost) {
    this.html = html;
    this.plain = plain;
    this.cost = cost;
  }

  static Optional<FormattedText> read(String html, String plain, ReadingCost cost) {
    cost.allowFor(html);
    try {
      FormattedText text = new ExportedHtml(html, plain, cost).guess();
      // A link is written again in each of its paragraphs, so the HTML could be far longer.
      String written = Html.of(text, 0, Integer.MAX_VALUE, it -> check(it == html.length()));
      return Optional.of(text).filter(_ -> written.equals(html));
    } catch (OtherHtmlException _) {
      return Optional.empty();
    }
  }

  private FormattedText guess() {
    for (int at = 0; at < html.length(); ) {
      int next = html.codePointAt(at);
      if (next == '<' || next == '&') {
        int end = html.indexOf(next == '<' ? '>' : ';', at) + 1;
        check(end > 0);
        if (next == '<') {
          cost.step();
          onTag(at, end);
        } else {
          pass();
          wordsEnd = position;
        }
        at = end;
      } else {
        at += Character.charCount(next);
        if (next != '\n') {
          check(pass() == next);
          wordsEnd = position;
        }
      }
    }
    spans.addAll(closed.values());
    spans.sort(Comparator.comparingInt(Span::from).thenComparing(Span::style));
    return new FormattedText(plain, spans);
  }

  private void onTag(int from, int end) {
    if (html.startsWith("</td><td>", from)) {
      check(pass() == '\t');
      return;
    }
    // A copy of each tag would be most of the garbage, which is counted.
    for (String tag : COMMON_TAGS) {
      if (tag.length() == end - from - 2 && html.startsWith(tag, from + 1)) {
        onTag(tag);
        return;
      }
    }
    onTag(html.substring(from + 1, end - 1));
  }

  private void onTag(String tag) {
    switch (tag) {
      case "ul" -> ofItems = Style.BULLET;
      case "ol" -> ofItems = Style.NUMBER;
      case "p" -> beginParagraph(null);
      case "h2" -> beginParagraph(Style.SUBHEAD);
      case "li" -> beginParagraph(ofItems);
      case "tr" -> beginParagraph(Style.ROW);
      case "/p", "/h2", "/li", "/tr" -> endParagraph();
      case "td", "table", "/table", "/ul", "/ol", "/td" -> {}
      case "/a", "/strong", "/em", "/sup" -> {
        Span span = open.remove(INLINE.get(tag));
        check(span != null);
        end(Objects.requireNonNull(span));
      }
      case "strong", "em", "sup" -> begin(Objects.requireNonNull(INLINE.get(tag)), Style.ON);
      default -> {
        check(tag.startsWith(LINK) && tag.length() > LINK.length());
        begin(Style.LINK, unquoted(tag.substring(LINK.length(), tag.length() - 1)));
      }
    }
  }

  private void beginParagraph(@Nullable Style style) {
    while (plain.startsWith("\n", index) || plain.startsWith("\r\n", index)) {
      pass();
    }
    ofParagraph = style;
    paragraphStart = position;
  }

  /// HTML leaves out the carriage return that ends a line.
  private void endParagraph() {
    check(position > paragraphStart);
    if (plain.startsWith("\r", index)) {
      pass();
    }
    if (ofParagraph != null) {
      spans.add(new Span(paragraphStart, position, ofParagraph, Style.ON));
      ofParagraph = null;
    }
  }

  /// Tags are closed at each line and cell, and where another style ends, but the span goes on.
  private void begin(Style style, String value) {
    check(style.takes(value));
    Span last = closed.remove(style);
    boolean goesOn = last != null && last.to() == wordsEnd && last.value().equals(value);
    if (last != null && !goesOn) {
      spans.add(last);
    }
    int from = last != null && goesOn ? last.from() : position;
    open.put(style, new Span(from, from, style, value));
  }

  private void end(Span span) {
    check(position > span.from());
    closed.put(span.style(), new Span(span.from(), position, span.style(), span.value()));
  }

  private int pass() {
    check(index < plain.length());
    int next = plain.codePointAt(index);
    index += Character.charCount(next);
    position++;
    return next;
  }

  private static String unquoted(String address) {
    return address
        .replace("&quot;", "\"")
        .replace("&gt;", ">")
        .replace("&lt;", "<")
        .replace("&amp;", "&");
  }

  private static void check(boolean isSo) {
    if (!isSo) {
      throw new OtherHtmlException();
    }
  }
}
