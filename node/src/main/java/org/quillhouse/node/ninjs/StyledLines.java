package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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

  /// Whether the next character would touch a digit.
  boolean endsWithDigit() {
    return gap == Gap.NONE && length > 0 && Character.isDigit(last());
  }

  FormattedText finish() {
    restyle(Map.of());
    spans.sort(Comparator.comparingInt(Span::from).thenComparing(Span::style));
    return new FormattedText(text.toString(), spans);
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
    if (!with.equals(styles)) {
      restyle(with);
    }
    text.appendCodePoint(character);
    length++;
  }

  private void restyle(Map<Style, String> next) {
    for (Style style : Style.values()) {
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
