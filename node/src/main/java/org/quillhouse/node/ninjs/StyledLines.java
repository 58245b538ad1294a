package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

/// Builds a [FormattedText] from left to right. A gap is only asked for, and is written once a
/// character follows it, so no line begins or ends with one. No span has a line break.
final class StyledLines {
  /// Of two that meet, the later constant is written.
  enum Gap {
    NONE(""),
    SPACE(" "),
    /// Stands for a line break where there may be none, as in a cell.
    SLASH(" / "),
    LINE("\n"),
    /// Comes before a list or a table, which would otherwise go on with the one above.
    NEW_GROUP("\n");

    private final String spelled;

    Gap(String spelled) {
      this.spelled = spelled;
    }
  }

  static final String TOO_LONG = "The text is too long: it may have at most 4,000,000 characters.";

  private static final Style[] STYLES = Style.values();

  private final StringBuilder text = new StringBuilder();
  private final List<Span> spans = new ArrayList<>();

  /// Each ends where it begins, until it is closed.
  private final Map<Style, Span> open = new EnumMap<>(Style.class);

  private Map<Style, String> styles = Map.of();
  private Map<Style, String> gapStyles = Map.of();
  private Gap gap = Gap.NONE;
  private boolean followsLabel;
  private int length;

  void ask(Gap wanted, Map<Style, String> around) {
    if (!followsLabel && wanted.compareTo(gap) > 0) {
      gap = wanted;
      gapStyles = around;
    }
  }

  /// A label, such as an item's number, stays on the line of the words that follow it.
  void askForLabelsSpace(Map<Style, String> around) {
    ask(Gap.SPACE, around);
    followsLabel = true;
  }

  /// No words have come for the last label.
  void endLabel() {
    followsLabel = false;
  }

  /// @param with has at most one style of paragraphs, which is the same all along a line
  void add(int character, Map<Style, String> with) {
    boolean isNewLine = gap.compareTo(Gap.LINE) >= 0;
    if (isNewLine && length > 0) {
      boolean wouldGoOn =
          gap == Gap.NEW_GROUP
              && with.keySet().stream().anyMatch(it -> it.isOfParagraphs() && open.containsKey(it));
      write(wouldGoOn ? "\n\n" : "\n", Map.of());
    } else if (!isNewLine && length > 0 && character != '\t' && last() != '\t') {
      write(gap.spelled, gapStyles);
    }
    gap = Gap.NONE;
    followsLabel = false;
    write(character, with);
  }

  /// Writes `words` just after the last character, and ahead of any gap.
  void addClosing(String words) {
    write(words, styles);
  }

  /// Stands for a tab in a table that is inside another's cell.
  ///
  /// @param followsWords whether this row has any yet
  void addBar(boolean followsWords, Map<Style, String> with) {
    gap = followsWords ? Gap.NONE : gap;
    ask(Gap.SPACE, with);
    add('|', with);
    askForLabelsSpace(with);
  }

  /// Whether a digit that came next would join a figure. A point or a comma does not end one.
  boolean endsInFigure() {
    int end = text.length();
    while (end > 0 && isInvisible(text.charAt(end - 1))) {
      end--;
    }
    end -= end > 0 && ".,".indexOf(text.charAt(end - 1)) >= 0 ? 1 : 0;
    return gap == Gap.NONE && end > 0 && Character.isDigit(text.codePointBefore(end));
  }

  private static boolean isInvisible(char character) {
    return Character.getType(character) == Character.FORMAT;
  }

  FormattedText finish() {
    restyle(Map.of());
    spans.sort(Comparator.comparingInt(Span::from).thenComparing(Span::style));
    return new FormattedText(text.toString(), spans);
  }

  static HttpProblem tooLong() {
    return new HttpProblem(413, TOO_LONG);
  }

  private int last() {
    return text.codePointBefore(text.length());
  }

  private void write(String words, Map<Style, String> with) {
    // Each character has a gap before it, mostly empty. A stream for each was a fifth of a node's
    // garbage in an import.
    for (int at = 0; at < words.length(); at = words.offsetByCodePoints(at, 1)) {
      write(words.codePointAt(at), with);
    }
  }

  private void write(int character, Map<Style, String> with) {
    if (length == Protocol.MAX_TRANSACTION_CHARACTERS) {
      throw tooLong();
    }
    if (with != styles) {
      restyle(with);
    }
    text.appendCodePoint(character);
    length++;
  }

  private void restyle(Map<Style, String> next) {
    for (Style style : STYLES) {
      String value = next.get(style);
      if (!Objects.equals(value, styles.get(style))) {
        close(open.remove(style));
        if (value != null) {
          open.put(style, new Span(length, length, style, value));
        }
      }
    }
    styles = next;
  }

  private void close(@Nullable Span span) {
    if (span != null) {
      spans.add(new Span(span.from(), length, span.style(), span.value()));
    }
  }
}
