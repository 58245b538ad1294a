package org.quillhouse.node.put;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

/// The inline styles of words that take the place of others. Each part has those of the part that
/// it stands for: word for word if there are as many, and else by what is unchanged. The editor's
/// `carriedOver` is its twin, and both pass `replaced-words.jsonl`.
final class ReplacedWords {
  private static final Pattern PIECE = Pattern.compile("(?U)\\s+|\\S+");
  private static final Pattern NUMBER = Pattern.compile("(?:[,.'’٫٬\\p{Zs}]?\\p{Nd})++");

  private ReplacedWords() {}

  /// Counted from the start of `words`.
  static List<Span> stylesOf(StyledText old, int from, int to, String words) {
    var next = new StyledText(words, List.of());
    carry(old, from, to, next, 0, next.length());
    return next.spans(0, next.length());
  }

  private static void carry(StyledText old, int from, int to, StyledText next, int start, int end) {
    if (old.spans(from, to).equals(throughout(old, from, to))) {
      next.restyle(start, end, typed(old, from, to, end - start));
      return;
    }
    int[] olds = lengthsOfPieces(old.text(from, to));
    int[] news = lengthsOfPieces(next.text(start, end));
    if (olds.length > 1 && olds.length == news.length) {
      for (int i = 0, was = from, is = start; i < olds.length; was += olds[i], is += news[i], i++) {
        carry(old, was, was + olds[i], next, is, is + news[i]);
      }
      return;
    }
    int most = Math.min(to - from, end - start);
    int head = 0;
    while (head < most && old.at(from + head) == next.at(start + head)) {
      head++;
    }
    int tail = 0;
    while (head + tail < most && old.at(to - 1 - tail) == next.at(end - 1 - tail)) {
      tail++;
    }
    next.restyle(start, start + head, old.spans(from, from + head));
    int length = end - tail - start - head;
    int figures = newFigures(old.text(from + head, to - tail), next.text(start + head, end - tail));
    next.restyle(
        start + head,
        end - tail,
        typed(old, from + head, to - tail, length).stream()
            .map(it ->
                it.style() == Style.SUPERSCRIPT
                    ? new Span(figures, length, it.style(), it.value())
                    : it)
            .filter(it -> it.from() < it.to())
            .toList());
    next.restyle(end - tail, end, old.spans(to - tail, to));
  }

  /// The length of a number that starts `words` if `old` has none: the 5 of "25th" is not raised.
  private static int newFigures(String old, String words) {
    var number = NUMBER.matcher(words);
    return old.isEmpty() || old.codePoints().anyMatch(Character::isDigit) || !number.lookingAt()
        ? 0
        : number.end();
  }

  /// What `length` characters get if they are typed in place of a range, or at a caret.
  private static List<Span> typed(StyledText old, int from, int to, int length) {
    Stream<Span> styles = throughout(old, from, to).stream();
    if (from == to) {
      boolean hasLeft = old.isInALine(from - 1);
      List<Span> right = old.isInALine(from) ? old.spans(from, from + 1) : List.of();
      styles =
          (hasLeft ? old.spans(from - 1, from) : right)
              .stream().filter(it -> it.style().grows() || (hasLeft && right.contains(it)));
    }
    return styles.map(it -> new Span(0, length, it.style(), it.value())).toList();
  }

  private static List<Span> throughout(StyledText text, int from, int to) {
    return text.spans(from, to).stream().filter(it -> it.to() - it.from() == to - from).toList();
  }

  private static int[] lengthsOfPieces(String text) {
    return PIECE
        .matcher(text)
        .results()
        .mapToInt(it -> text.codePointCount(it.start(), it.end()))
        .toArray();
  }
}
