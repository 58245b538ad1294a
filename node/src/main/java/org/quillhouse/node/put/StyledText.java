package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

/// A text and its inline styles, which can be looked up and changed by position. O(log spans) for
/// each span that a call meets.
final class StyledText {
  static final List<Style> INLINE =
      Stream.of(Style.values()).filter(it -> !it.isOfParagraphs()).toList();

  private static final String PLAIN = "";

  private final int[] points;

  /// For each style, its value from each position on.
  private final Map<Style, NavigableMap<Integer, String>> values = new EnumMap<>(Style.class);

  StyledText(String text, List<Span> spans) {
    points = text.codePoints().toArray();
    spans.stream().filter(it -> !it.style().isOfParagraphs()).forEach(it -> give(it, 0));
  }

  int length() {
    return points.length;
  }

  int at(int position) {
    return points[position];
  }

  String text(int from, int to) {
    return new String(points, from, to - from);
  }

  /// Whether there is a character at `position`, and it is no line break.
  boolean isInALine(int position) {
    return 0 <= position && position < points.length && points[position] != '\n';
  }

  /// The styles of a range, counted from its start, and by style.
  List<Span> spans(int from, int to) {
    var spans = new ArrayList<Span>();
    for (Style style : INLINE) {
      for (int at = from; at < to; ) {
        int end = endOfRun(style, at, to);
        if (!valueAt(style, at).equals(PLAIN)) {
          spans.add(new Span(at - from, end - from, style, valueAt(style, at)));
        }
        at = end;
      }
    }
    return spans;
  }

  /// Gives a range just these styles, which are counted from its start.
  void restyle(int from, int to, List<Span> spans) {
    INLINE.forEach(style -> give(new Span(from, to, style, PLAIN), 0));
    spans.forEach(it -> give(it, from));
  }

  void takeOff(Span span) {
    give(new Span(span.from(), span.to(), span.style(), PLAIN), 0);
  }

  /// What would give this text the styles of an equal one.
  List<Restyle> changesTo(StyledText wanted) {
    var changes = new ArrayList<Restyle>();
    for (Style style : INLINE) {
      for (int at = 0; at < length(); ) {
        int end = wanted.endOfRun(style, at, length());
        String value = wanted.valueAt(style, at);
        for (int next; at < end; at = next) {
          next = endOfRun(style, at, end);
          if (!valueAt(style, at).equals(value)) {
            changes.add(new Restyle(at, next, style, value.equals(PLAIN) ? null : value));
          }
        }
      }
    }
    return changes;
  }

  private void give(Span span, int shift) {
    int from = span.from() + shift;
    int to = span.to() + shift;
    if (from < to) {
      String before = valueAt(span.style(), from - 1);
      String after = valueAt(span.style(), to);
      NavigableMap<Integer, String> layer = layerOf(span.style());
      layer.subMap(from, true, to, true).clear();
      if (!before.equals(span.value())) {
        layer.put(from, span.value());
      }
      if (!after.equals(span.value())) {
        layer.put(to, after);
      }
    }
  }

  private int endOfRun(Style style, int from, int limit) {
    return Math.min(limit, Objects.requireNonNullElse(layerOf(style).higherKey(from), limit));
  }

  private String valueAt(Style style, int position) {
    Map.Entry<Integer, String> entry = layerOf(style).floorEntry(position);
    return entry == null ? PLAIN : entry.getValue();
  }

  private NavigableMap<Integer, String> layerOf(Style style) {
    return values.computeIfAbsent(style, _ -> new TreeMap<>());
  }
}
