package org.quillhouse.text.format;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// A story's body with its formatting. A character has an inline style if the latest mark of that
/// style which covers it says so. A paragraph has the style of the latest paragraph mark that
/// covers any of its characters, so an empty one has none.
///
/// @param spans by their starts, and then by style. Inline spans are as long as they can be, and
///   each paragraph has its own, without the line break.
public record FormattedText(String text, List<Span> spans) {
  /// For a mark's objects, anchors and spans.
  private static final int BYTES_A_MARK = 800;

  private static final int BYTES_A_PARAGRAPH = 48;

  /// O(story).
  public static FormattedText of(TextSnapshot story) {
    return keeping(story, story.version()::count);
  }

  /// As it would be had each author stopped after `keptSteps`.
  public static FormattedText keeping(TextSnapshot story, ToIntFunction<Author> keptSteps) {
    List<Edit.Field> changes =
        marksIn(story).stream()
            .filter(it -> it.end() <= keptSteps.applyAsInt(it.author()))
            .toList();
    TextSnapshot reserved =
        story.reserving(changes.stream().mapToLong(it -> BYTES_A_MARK + 2L * it.weight()).sum());
    List<Restyle> marks = MarkPlacement.of(changes, reserved, keptSteps);
    return of(reserved.textKeeping(Section.BODY, keptSteps), marks, reserved);
  }

  /// @param marks earliest first
  /// @param reserved is asked for the memory
  public static FormattedText of(String text, List<Restyle> marks, TextSnapshot reserved) {
    var spans = new ArrayList<Span>();
    for (Style style : Style.values()) {
      if (!style.isOfParagraphs()) {
        addInline(marks, style, spans);
      }
    }
    if (marks.stream().anyMatch(it -> it.style().isOfParagraphs())) {
      long lines = text.chars().filter(it -> it == '\n').count();
      var _ = reserved.reserving(2L * text.length() + BYTES_A_PARAGRAPH * lines);
      addParagraphs(marks, text, spans);
    }
    spans.sort(Comparator.comparingInt(Span::from).thenComparing(Span::style));
    return new FormattedText(text, spans);
  }

  /// Earliest first.
  public static List<Edit.Field> marksIn(TextSnapshot story) {
    return story.fieldChanges().stream().filter(it -> it.name().equals(Mark.FIELD)).toList();
  }

  /// Whether any character from `from` up to `to` has a style.
  public boolean isFormatted(int from, int to) {
    return spans.stream().anyMatch(it -> Math.max(it.from(), from) < Math.min(it.to(), to));
  }

  /// About the memory that it takes.
  public long sizeBytes() {
    return 2L * text.length() + (long) BYTES_A_PARAGRAPH * spans.size();
  }

  /// From each position on, the index of the latest of the wanted marks that covers it, or -1.
  private static NavigableMap<Integer, Integer> winners(
      List<Restyle> marks, Predicate<Style> isWanted) {
    var winners = new TreeMap<>(Map.of(0, -1));
    for (int index = 0; index < marks.size(); index++) {
      Restyle mark = marks.get(index);
      if (isWanted.test(mark.style())) {
        winners.put(mark.to(), requireNonNull(winners.floorEntry(mark.to())).getValue());
        winners.subMap(mark.from(), mark.to()).clear();
        winners.put(mark.from(), index);
      }
    }
    return winners;
  }

  private static void addInline(List<Restyle> marks, Style style, List<Span> spans) {
    int from = 0;
    String open = null;
    for (Map.Entry<Integer, Integer> next : winners(marks, style::equals).entrySet()) {
      String value = next.getValue() < 0 ? null : marks.get(next.getValue()).value();
      if (!Objects.equals(open, value)) {
        if (open != null) {
          spans.add(new Span(from, next.getKey(), style, open));
        }
        from = next.getKey();
        open = value;
      }
    }
  }

  private static void addParagraphs(List<Restyle> marks, String text, List<Span> spans) {
    NavigableMap<Integer, Integer> winners = winners(marks, Style::isOfParagraphs);
    Paragraph.forEachIn(
        text,
        paragraph -> {
          int first = requireNonNull(winners.floorKey(paragraph.from()));
          int latest = Collections.max(winners.subMap(first, paragraph.to()).values());
          String value = latest < 0 ? null : marks.get(latest).value();
          if (value != null) {
            spans.add(new Span(paragraph.from(), paragraph.to(), marks.get(latest).style(), value));
          }
        });
  }
}
