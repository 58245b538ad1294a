package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

/// Which old line each line of a script's new text stands for, and so its paragraph style.
///
/// A line stands for the changed one that alone had the same text or the same letters, wherever
/// that was. Otherwise it stands for that of its first old word, or else for the one that it
/// replaces. A line that is only added joins a list or a table if it is inside it, or looks like
/// its neighbour there.
final class ScriptLines {
  record Line(int from, int to) {}

  private final StyledText old;
  private final StyledText next;
  private final SplicedText spliced;
  private final List<Line> olds;
  private final List<Line> news;
  private final int[] oldStarts;
  private final Map<Integer, Style> oldStyles;

  /// By their indexes.
  private final Map<Integer, Integer> sources = new HashMap<>();

  /// For an old line's index, the new line with its text or its letters.
  private final Map<Integer, Line> heirs = new HashMap<>();

  private final Map<Line, Line> moves = new LinkedHashMap<>();

  ScriptLines(StyledText old, List<Span> oldSpans, StyledText next, SplicedText spliced) {
    this.old = old;
    this.next = next;
    this.spliced = spliced;
    olds = linesOf(old);
    news = linesOf(next);
    oldStarts = olds.stream().mapToInt(Line::from).toArray();
    oldStyles = stylesByStart(oldSpans);
    for (int index = 0; index < news.size(); index++) {
      int each = index;
      positionsIn(news.get(index))
          .filter(at -> spliced.isKept(at) && Character.isLetterOrDigit(next.at(at)))
          .findFirst()
          .ifPresent(at -> sources.put(each, oldLineAt(spliced.originOf(at))));
    }
    findMoves();
    findReplaced();
  }

  /// Each line whose words come from elsewhere than the splices say, and the line that had them.
  Map<Line, Line> moves() {
    return moves;
  }

  /// The new and old positions of each line break between two lines that have moved together.
  Map<Integer, Integer> movedBreaks() {
    var breaks = new HashMap<Integer, Integer>();
    for (int index = 1; index < news.size(); index++) {
      Line above = moves.get(news.get(index - 1));
      Line below = moves.get(news.get(index));
      if (above != null && below != null && above.to + 1 == below.from) {
        breaks.put(news.get(index - 1).to, above.to);
      }
    }
    return breaks;
  }

  /// Whether the old character at `origin` is in a line for which one stands that lacks `position`.
  boolean livesElsewhere(int origin, int position) {
    Line heir = heirs.get(oldLineAt(origin));
    return heir != null && (position < heir.from || heir.to < position);
  }

  /// What would give each paragraph its style, if the new text has `spans`.
  List<Restyle> changesFrom(List<Span> spans) {
    Map<Integer, Style> present = stylesByStart(spans);
    var changes = new ArrayList<Restyle>();
    var known = new TreeSet<>(sources.keySet());
    IntStream.range(0, news.size())
        .filter(it -> news.get(it).from == news.get(it).to)
        .forEach(known::add);
    for (int index = 0; index < news.size(); index++) {
      Line line = news.get(index);
      Style wanted =
          known.contains(index)
              ? styleOf(index)
              : joinedStyle(line, known.lower(index), known.higher(index));
      Style has = present.get(line.from);
      if (wanted != null && wanted != has) {
        changes.add(new Restyle(line.from, line.to, wanted, Style.ON));
      } else if (wanted == null && has != null) {
        changes.add(new Restyle(line.from, line.to, has, null));
      }
    }
    return changes;
  }

  private void findMoves() {
    var changedOlds = new TreeSet<>(IntStream.range(0, olds.size()).boxed().toList());
    var changedNews = new TreeSet<Integer>();
    for (int index = 0; index < news.size(); index++) {
      Integer source = sources.get(index);
      if (source == null
          || !textOf(old, olds.get(source)).equals(textOf(next, news.get(index)))
          || !isWhollyFrom(olds.get(source), news.get(index))
          || !changedOlds.remove(source)) {
        changedNews.add(index);
      }
    }
    for (UnaryOperator<String> key :
        List.<UnaryOperator<String>>of(String::strip, it -> it.replaceAll("\\P{L}+", ""))) {
      Map<String, List<Integer>> oldsByKey =
          changedOlds.stream()
              .collect(Collectors.groupingBy(it -> key.apply(textOf(old, olds.get(it)))));
      changedNews.stream()
          .collect(Collectors.groupingBy(it -> key.apply(textOf(next, news.get(it)))))
          .forEach((name, lines) -> {
            List<Integer> namesakes = oldsByKey.getOrDefault(name, List.of());
            if (!name.isEmpty() && lines.size() == 1 && namesakes.size() == 1) {
              changedOlds.remove(namesakes.getFirst());
              changedNews.remove(lines.getFirst());
              heirs.put(namesakes.getFirst(), news.get(lines.getFirst()));
              sources.put(lines.getFirst(), namesakes.getFirst());
              if (!isWhollyFrom(olds.get(namesakes.getFirst()), news.get(lines.getFirst()))) {
                moves.put(news.get(lines.getFirst()), olds.get(namesakes.getFirst()));
              }
            }
          });
    }
  }

  private boolean isWhollyFrom(Line was, Line line) {
    return positionsIn(line)
        .allMatch(at ->
            was.from <= spliced.originOf(at)
                && (spliced.isKept(at)
                    ? spliced.originOf(at) < was.to
                    : spliced.spliceOf(at).splice().end() <= was.to
                        && spliced.spliceOf(at).start() >= line.from
                        && spliced.spliceOf(at).end() <= line.to));
  }

  private void findReplaced() {
    var taken = new HashSet<>(sources.values());
    int source = -1;
    for (int index = 0; index < news.size() && news.get(index).from < next.length(); index++) {
      Line line = news.get(index);
      boolean isKept = spliced.isKept(line.from);
      boolean isFurtherLine = !isKept && spliced.spliceOf(line.from).start() < line.from;
      source =
          isFurtherLine
              ? Math.max(source, oldLineAt(spliced.originOf(line.from))) + 1
              : oldLineAt(spliced.originOf(line.from));
      if (line.from < line.to
          && source < olds.size()
          && !sources.containsKey(index)
          && (isKept || olds.get(source).from < spliced.spliceOf(line.from).splice().end())
          && taken.add(source)) {
        sources.put(index, source);
      }
    }
  }

  private @Nullable Style joinedStyle(Line line, @Nullable Integer above, @Nullable Integer below) {
    for (Integer neighbour : Arrays.asList(above, below)) {
      Style style = styleOf(neighbour);
      if (neighbour != null
          && style != null
          && style != Style.SUBHEAD
          && (styleOf(above) == styleOf(below)
              || looksLike(textOf(next, line), textOf(next, news.get(neighbour)), style))) {
        return style;
      }
    }
    return null;
  }

  /// A row has cells. An item has figures, in the same places among its words.
  private static boolean looksLike(String line, String neighbour, Style style) {
    return style == Style.ROW
        ? line.contains("\t")
        : shapeOf(line).contains("0") && shapeOf(line).equals(shapeOf(neighbour));
  }

  private static String shapeOf(String line) {
    return line.replaceAll("\\p{N}[\\p{N}.,]*+", "0").replaceAll("[^0]++", "a");
  }

  private @Nullable Style styleOf(@Nullable Integer index) {
    Integer source = sources.get(index);
    return source == null ? null : oldStyles.get(olds.get(source).from);
  }

  private int oldLineAt(int position) {
    int found = Arrays.binarySearch(oldStarts, position);
    return found < 0 ? -found - 2 : found;
  }

  private static Map<Integer, Style> stylesByStart(List<Span> spans) {
    return spans.stream()
        .filter(it -> it.style().isOfParagraphs())
        .collect(Collectors.toMap(Span::from, Span::style));
  }

  private static IntStream positionsIn(Line line) {
    return IntStream.range(line.from, line.to);
  }

  private static String textOf(StyledText text, Line line) {
    return text.text(line.from, line.to);
  }

  private static List<Line> linesOf(StyledText text) {
    var lines = new ArrayList<Line>();
    for (int from = 0, at = 0; at <= text.length(); at++) {
      if (!text.isInALine(at)) {
        lines.add(new Line(from, at));
        from = at + 1;
      }
    }
    return lines;
  }
}
