package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.parser.Parser;
import org.jsoup.parser.StreamParser;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.edit.Unicode;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;
import org.quillhouse.text.format.Span;

/// Turns a body's HTML into text and formatting. Only words and the eight styles are kept, so no
/// script or address in it can become active. Nothing is fetched.
final class HtmlReader {
  /// For an element, its text's node and its spans.
  private static final int BYTES_AN_ELEMENT = 400;

  private HtmlReader() {}

  /// @param plain the same body as plain text, if the document has that too
  /// @param reserve is told how many bytes are needed so far
  static FormattedText read(
      String html, @Nullable String plain, LongConsumer reserve, Consumer<String> drop) {
    Document page = parse(html, reserve);
    Optional<FormattedText> exact =
        plain == null ? Optional.empty() : asExported(page, html, plain);
    FormattedText text = exact.orElseGet(() -> new HtmlWalk(false, drop).read(page));
    if (!Unicode.isWellFormed(text.text())) {
      throw HttpProblem.badRequest("The HTML names half of a character.");
    }
    if (exact.isEmpty() && plain != null && !lettersOf(plain).equals(lettersOf(text.text()))) {
      drop.accept("the plain body, whose words are not those of the HTML");
    }
    return text;
  }

  /// For a headline, which has no formatting.
  static String wordsOf(String html, LongConsumer reserve, Consumer<String> drop) {
    FormattedText text = read(html, null, reserve, drop);
    if (!text.spans().isEmpty()) {
      drop.accept("the headline's formatting");
    }
    return text.text().replace('\n', ' ');
  }

  /// A parser makes more elements than there are tags, so they are counted as they come.
  private static Document parse(String html, LongConsumer reserve) {
    try (StreamParser parser = new StreamParser(Parser.htmlParser()).parse(html, "")) {
      long elements = 0;
      for (Element _ : (Iterable<Element>) parser::iterator) {
        if (++elements % 64 == 0) {
          reserve.accept(BYTES_AN_ELEMENT * elements);
        }
      }
      return parser.document();
    }
  }

  /// HTML has no empty lines or runs of spaces. So the plain text is taken, if with the HTML's
  /// styles it gives that very HTML, as every export's does.
  private static Optional<FormattedText> asExported(Document page, String html, String plain) {
    FormattedText lines = new HtmlWalk(true, _ -> {}).read(page);
    if (!lines.text().replace("\n", "").equals(plain.replace("\n", ""))) {
      return Optional.empty();
    }
    List<Integer> from = lineStartsIn(lines.text());
    List<Integer> to = lineStartsIn(plain);
    if (from.size() != to.size()) {
      return Optional.empty();
    }
    var shifts = new TreeMap<Integer, Integer>();
    for (int line = 0; line < from.size(); line++) {
      shifts.put(from.get(line), to.get(line) - from.get(line));
    }
    var spans = new ArrayList<Span>();
    for (Span span : lines.spans()) {
      int shift = shifts.headMap(span.from(), true).lastEntry().getValue();
      spans.add(new Span(span.from() + shift, span.to() + shift, span.style(), span.value()));
    }
    var text = new FormattedText(plain, spans);
    try {
      return Optional.of(text)
          .filter(it ->
              Html.of(it, 0, Integer.MAX_VALUE, length -> checkSame(length, html)).equals(html));
    } catch (OtherLengthException _) {
      return Optional.empty();
    }
  }

  private static final class OtherLengthException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /// A link is written again in each of its paragraphs, so the HTML could be far longer.
  private static void checkSame(long length, String html) {
    if (length != html.length()) {
      throw new OtherLengthException();
    }
  }

  /// Of the lines that are not empty, in code points.
  private static List<Integer> lineStartsIn(String text) {
    var starts = new ArrayList<Integer>();
    int last = '\n';
    for (int index = 0, at = 0; index < text.length(); index += Character.charCount(last), at++) {
      boolean followsBreak = last == '\n';
      last = text.codePointAt(index);
      if (followsBreak && last != '\n') {
        starts.add(at);
      }
    }
    return starts;
  }

  private static String lettersOf(String text) {
    return text.replaceAll("(?U)\\s+", "");
  }
}
