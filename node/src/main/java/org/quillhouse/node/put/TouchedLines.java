package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;

/// The lines that some splices touch, and their neighbours, as one shorter text: the *excerpt*. So
/// a small change to a long story needs little memory.
final class TouchedLines {
  /// Where a stretch of the story begins in the excerpt.
  private record Part(int start, int length) {}

  private final StringBuilder excerpt = new StringBuilder();
  private final List<Splice> splices = new ArrayList<>();

  /// By where they begin in the story, before and after the splices.
  private final NavigableMap<Integer, Part> olds = new TreeMap<>();

  private final NavigableMap<Integer, Part> news = new TreeMap<>();

  /// From each position of the new excerpt on, how many characters have been left out.
  private final NavigableMap<Integer, Integer> skips = new TreeMap<>();

  /// @param given from the end backwards
  TouchedLines(String text, List<Splice> given) {
    int unit = 0;
    int position = 0;
    int endUnit = 0;
    int nextLineUnit = 0;
    int end = 0;
    int start = 0;
    int skipped = 0;
    int growth = 0;
    int growthBefore = 0;
    for (Splice splice : given.reversed()) {
      int first = text.offsetByCodePoints(unit, splice.at() - position);
      unit = text.offsetByCodePoints(first, splice.deleted());
      position = splice.at() + splice.deleted();
      int from =
          first <= endUnit
              ? endUnit
              : text.lastIndexOf('\n', text.lastIndexOf('\n', first - 1) - 1) + 1;
      if (from > endUnit) {
        start = end + text.codePointCount(endUnit, from);
        skipped += start - end;
        end = start;
        endUnit = from;
        growthBefore = growth;
      }
      int to = endUnit;
      if (unit >= nextLineUnit) {
        nextLineUnit = afterLine(text, unit);
        to = afterLine(text, nextLineUnit);
      }
      excerpt.append(text, endUnit, to);
      end += text.codePointCount(endUnit, to);
      endUnit = to;
      growth += splice.insertedLength() - splice.deleted();
      olds.put(start, new Part(start - skipped, end - start));
      news.put(
          start + growthBefore,
          new Part(start + growthBefore - skipped, end - start + growth - growthBefore));
      skips.put(start + growthBefore - skipped, skipped);
      splices.add(new Splice(splice.at() - skipped, splice.deleted(), splice.inserted()));
    }
  }

  /// By positions in the excerpt, from the end backwards.
  List<Splice> splices() {
    return splices.reversed();
  }

  /// The old excerpt, with its part of the story's spans.
  FormattedText with(List<Span> spans) {
    return new FormattedText(
        excerpt.toString(),
        spans.stream()
            .map(it ->
                new Span(
                    inExcerpt(olds, it.from()), inExcerpt(olds, it.to()), it.style(), it.value()))
            .filter(it -> it.from() < it.to())
            .toList());
  }

  /// From positions in the new story to those in the new excerpt.
  List<Restyle> narrow(List<Restyle> marks) {
    return marks.stream()
        .map(it ->
            new Restyle(
                inExcerpt(news, it.from()), inExcerpt(news, it.to()), it.style(), it.value()))
        .filter(it -> it.from() < it.to())
        .toList();
  }

  /// The other way. No change reaches across the untouched neighbours.
  Restyle widen(Restyle change) {
    int skipped = Objects.requireNonNull(skips.floorEntry(change.from())).getValue();
    return new Restyle(
        change.from() + skipped, change.to() + skipped, change.style(), change.value());
  }

  private static int inExcerpt(NavigableMap<Integer, Part> parts, int position) {
    Map.Entry<Integer, Part> part = parts.floorEntry(position);
    return part == null
        ? 0
        : part.getValue().start + Math.min(position - part.getKey(), part.getValue().length);
  }

  private static int afterLine(String text, int unit) {
    int lineBreak = text.indexOf('\n', unit);
    return lineBreak < 0 ? text.length() : lineBreak + 1;
  }
}
