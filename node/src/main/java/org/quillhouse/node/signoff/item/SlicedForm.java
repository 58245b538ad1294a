package org.quillhouse.node.signoff.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

/// A form of some words that is made a slice at a time, since escaping can make it five times as
/// long. Each pass over it makes the slices anew. For any thread.
public final class SlicedForm implements Iterable<byte[]> {
  private static final int SLICE_LENGTH = 16 << 10;

  private interface Spelling {
    String of(int from, int to);
  }

  private final String opening;
  private final String text;
  private final Spelling spelling;
  private final String closing;

  private SlicedForm(String opening, String text, Spelling spelling, String closing) {
    this.opening = opening;
    this.text = text;
    this.spelling = spelling;
    this.closing = closing;
  }

  static SlicedForm between(
      String opening, String text, UnaryOperator<String> escape, String closing) {
    return new SlicedForm(
        opening, text, (from, to) -> escape.apply(text.substring(from, to)), closing);
  }

  /// The [Html] of words that have no formatting.
  public static SlicedForm html(String text) {
    Matcher words = Pattern.compile("[^\\r\\n]|\\r[^\\n]").matcher(text);
    int firstWords = words.find() ? words.start() : text.length();
    return new SlicedForm("", text, (from, to) -> htmlOf(text, from, to, from > firstWords), "");
  }

  /// An `x` stands for the rest of a paragraph that is cut, and is then taken off with its tag.
  private static String htmlOf(String text, int from, int to, boolean followsWords) {
    boolean isCutBefore = from > 0 && text.charAt(from - 1) != '\n';
    boolean isCutAfter = to < text.length() && text.charAt(to - 1) != '\n';
    String html =
        Html.of(
            new FormattedText(
                (isCutBefore ? "x" : "") + text.substring(from, to) + (isCutAfter ? "x" : ""),
                List.of()));
    String own =
        html.substring(
            isCutBefore ? "<p>x".length() : 0, html.length() - (isCutAfter ? "x</p>".length() : 0));
    return followsWords && !isCutBefore && !own.isEmpty() ? "\n" + own : own;
  }

  public long length() {
    return slices().mapToLong(it -> it.length).sum();
  }

  @Override
  public Iterator<byte[]> iterator() {
    return slices().iterator();
  }

  private Stream<byte[]> slices() {
    return IntStream.iterate(
            0, from -> from < Math.max(1, text.length()), from -> Math.max(1, endOf(from)))
        .mapToObj(from -> {
          int to = endOf(from);
          String words = from == to ? "" : spelling.of(from, to);
          return ((from == 0 ? opening : "") + words + (to == text.length() ? closing : ""))
              .getBytes(UTF_8);
        });
  }

  /// A slice keeps a character whole, and a paragraph with its line break.
  private int endOf(int from) {
    int to = Math.min(text.length(), from + SLICE_LENGTH);
    to += to < text.length() && Character.isLowSurrogate(text.charAt(to)) ? 1 : 0;
    return to < text.length() && text.charAt(to) == '\n' ? to + 1 : to;
  }
}
