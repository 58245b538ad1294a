package org.quillhouse.node.put;

import com.github.difflib.algorithm.Change;
import com.github.difflib.algorithm.myers.MyersDiffWithLinearSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// The few splices that turn one text into another, so that what stays keeps its author, and what
/// others are typing there keeps its place.
///
/// It compares sentences, and then the words of those that differ, row by row if they are a table
/// (see [SentencePairs]). It never goes down to letters: two words that happen to share some are
/// still two people's words. Comparing takes quadratic time at worst, so a stretch with too many
/// pieces is first cut at its pairs. What is still too long is replaced whole, as is what differs
/// in each part after 100 million comparisons. After 50,000 splices it compares only sentences, and
/// after 60,000 nothing. These limits bound its memory too, to about 20 MB and two copies of what
/// differs.
///
/// **It is frozen: add no case to it.** Unless rows have names, two texts do not say which became
/// which, so any diff is a guess. Where this one misplaces a colleague's words, the editor opens a
/// card on them. A script that knows what it changed sends a PATCH.
final class TextDiff {
  private static final int MAX_WORD_SPLICES = 50_000;
  private static final int MAX_SPLICES = 60_000;

  /// For the sentences of the whole text, as many again for all that follows, and for trying pairs.
  private static final int MAX_COMPARISONS = 50_000_000;

  enum Granularity {
    SENTENCES(100_000),
    WORDS(20_000);

    final int maxPieces;

    Granularity(int maxPieces) {
      this.maxPieces = maxPieces;
    }

    /// Whether a piece begins or ends before the UTF-16 unit `at`.
    boolean isBoundary(String text, int at) {
      if (at == 0 || at == text.length()) {
        return true;
      }
      char before = text.charAt(at - 1);
      return switch (this) {
        case SENTENCES ->
            before == '\n'
                || before == '。'
                || (before == ' ' && at > 1 && ".!?".indexOf(text.charAt(at - 2)) >= 0);
        case WORDS -> isSeparator(before) || isSeparator(text.charAt(at));
      };
    }

    private static boolean isSeparator(char unit) {
      return " \t\r\n.,;:!?、。".indexOf(unit) >= 0;
    }
  }

  /// The UTF-16 units of `text` from `from` up to `to`, not yet copied.
  record Range(String text, int from, int to) {
    int codePoints() {
      return text.codePointCount(from, to);
    }

    String copy() {
      return text.substring(from, to);
    }

    long letters() {
      return IntStream.range(from, to)
          .filter(at -> Character.isLetter(text.codePointAt(at)))
          .count();
    }

    Range before(Range inner) {
      return new Range(text, from, inner.from);
    }

    Range after(Range inner) {
      return new Range(text, inner.to, to);
    }

    Range through(Range later) {
      return new Range(text, from, later.to);
    }

    boolean isOneSentence() {
      return boundaries(Granularity.SENTENCES, 1).isPresent();
    }

    /// Where each piece begins, and where the last ends. Empty if there are more than `maxPieces`.
    Optional<List<Integer>> boundaries(Granularity granularity, int maxPieces) {
      var found = new ArrayList<>(List.of(from));
      for (int at = from + 1; at <= to; at++) {
        if (at == to || granularity.isBoundary(text, at)) {
          if (found.size() > maxPieces) {
            return Optional.empty();
          }
          found.add(at);
        }
      }
      return Optional.of(found);
    }

    List<String> pieces(List<Integer> boundaries) {
      return IntStream.range(1, boundaries.size())
          .mapToObj(i -> text.substring(boundaries.get(i - 1), boundaries.get(i)))
          .toList();
    }
  }

  /// Whole pieces of the old text, and those that take their place.
  record Stretch(Range old, Range next) {
    boolean isEmpty() {
      return old.from() == old.to() && next.from() == next.to();
    }

    int shorterUnits() {
      return Math.min(old.to() - old.from(), next.to() - next.from());
    }
  }

  private static final class TooManyComparisons extends RuntimeException {
    TooManyComparisons() {
      super(null, null, false, false);
    }
  }

  private int comparisonsLeft = MAX_COMPARISONS;

  /// In the order of the texts. No two touch.
  private final List<Stretch> found = new ArrayList<>();

  private TextDiff() {}

  /// From the end backwards, so that each position is still right when its turn comes.
  static List<Splice> between(String from, String to) {
    var diff = new TextDiff();
    diff.compare(new Stretch(new Range(from, 0, from.length()), new Range(to, 0, to.length())));
    var splices = new ArrayList<Splice>();
    int position = 0;
    int passedUnits = 0;
    for (Stretch words : diff.found) {
      position += from.codePointCount(passedUnits, words.old().from());
      passedUnits = words.old().from();
      splices.add(new Splice(position, words.old().codePoints(), words.next().copy()));
    }
    return splices.reversed();
  }

  private void compare(Stretch all) {
    Optional<List<Stretch>> sentences = tryDiffering(all, Granularity.SENTENCES);
    comparisonsLeft = MAX_COMPARISONS;
    var trials = new TextDiff();
    if (sentences.isPresent()) {
      sentences.get().forEach(it -> compareRows(it, trials));
      return;
    }
    Stretch whole = withoutEqualEnds(all, Granularity.SENTENCES);
    for (Stretch part : cutAt(SentencePairs.in(whole, /* areAllRows= */ true), whole)) {
      differing(part, Granularity.SENTENCES).forEach(it -> compareRows(it, trials));
    }
  }

  /// Compared all at once, a table's spaces and small figures would outvote the names of its rows.
  /// Pairs that make up under half of `sentences` may have been moved, and are left to its words.
  ///
  /// @param trials has comparisons of its own, so that trying out the pairs uses up none of these
  private void compareRows(Stretch sentences, TextDiff trials) {
    Range old = sentences.old();
    Range next = sentences.next();
    if (found.size() >= MAX_WORD_SPLICES || (old.isOneSentence() && next.isOneSentence())) {
      compareWords(sentences);
      return;
    }
    List<Stretch> named = SentencePairs.namedIn(sentences);
    if (!named.isEmpty() && isMostly(named, sentences)) {
      cutAt(named, sentences).forEach(this::compareWords);
      return;
    }
    int mostPieces = Granularity.WORDS.maxPieces;
    int piecesLeft =
        old.boundaries(Granularity.WORDS, mostPieces).map(it -> mostPieces - it.size()).orElse(0);
    boolean isTooLong = next.boundaries(Granularity.WORDS, piecesLeft).isEmpty();
    List<Stretch> pairs = SentencePairs.in(sentences, isTooLong);
    List<Stretch> parts = cutAt(pairs, sentences);
    if (isTooLong
        || (isMostly(pairs, sentences) && !trials.keepsMoreLettersUncut(sentences, parts))) {
      parts.forEach(this::compareWords);
    } else {
      compareWords(sentences);
    }
  }

  private static boolean isMostly(List<Stretch> pairs, Stretch sentences) {
    return 2 * pairs.stream().mapToInt(Stretch::shorterUnits).sum() >= sentences.shorterUnits();
  }

  /// Then a pair is likely to be wrong, as when one ward now has the leader that the next one had.
  private boolean keepsMoreLettersUncut(Stretch sentences, List<Stretch> parts) {
    long changed = parts.stream().mapToLong(this::changedLetters).sum();
    return changed > 0 && changedLetters(sentences) < changed;
  }

  private long changedLetters(Stretch sentences) {
    return differing(sentences, Granularity.WORDS).stream()
        .mapToLong(it -> it.old().letters() + it.next().letters())
        .sum();
  }

  private void compareWords(Stretch sentences) {
    if (found.size() < MAX_WORD_SPLICES) {
      differing(sentences, Granularity.WORDS).forEach(this::add);
    } else {
      Optional.of(withoutEqualEnds(sentences, Granularity.WORDS))
          .filter(it -> !it.isEmpty())
          .ifPresent(this::add);
    }
  }

  private void add(Stretch stretch) {
    if (found.size() == MAX_SPLICES
        || (!found.isEmpty() && found.getLast().old().to() == stretch.old().from())) {
      Stretch last = found.removeLast();
      found.add(
          new Stretch(last.old().through(stretch.old()), last.next().through(stretch.next())));
    } else {
      found.add(stretch);
    }
  }

  /// All of `whole`: each of `pairs`, and what lies around them.
  private static List<Stretch> cutAt(List<Stretch> pairs, Stretch whole) {
    var parts = new ArrayList<Stretch>();
    Stretch rest = whole;
    for (Stretch pair : pairs) {
      parts.add(new Stretch(rest.old().before(pair.old()), rest.next().before(pair.next())));
      parts.add(pair);
      rest = new Stretch(rest.old().after(pair.old()), rest.next().after(pair.next()));
    }
    parts.add(rest);
    parts.removeIf(Stretch::isEmpty);
    return parts;
  }

  private List<Stretch> differing(Stretch untrimmed, Granularity granularity) {
    return tryDiffering(untrimmed, granularity)
        .orElseGet(() -> List.of(withoutEqualEnds(untrimmed, granularity)));
  }

  /// Empty if that would take too much time or memory.
  private Optional<List<Stretch>> tryDiffering(Stretch untrimmed, Granularity granularity) {
    Stretch whole = withoutEqualEnds(untrimmed, granularity);
    Range old = whole.old();
    Range next = whole.next();
    if (old.from() == old.to() || next.from() == next.to()) {
      return Optional.of(whole.isEmpty() ? List.of() : List.of(whole));
    }
    List<Integer> olds = old.boundaries(granularity, granularity.maxPieces).orElse(null);
    List<Integer> nexts =
        olds == null
            ? null
            : next.boundaries(granularity, granularity.maxPieces - olds.size() + 1).orElse(null);
    if (olds == null || nexts == null) {
      return Optional.empty();
    }
    List<Change> changes;
    try {
      changes =
          new MyersDiffWithLinearSpace<String>(this::areEqual)
              .computeDiff(old.pieces(olds), next.pieces(nexts), null);
    } catch (TooManyComparisons _) {
      return Optional.empty();
    }
    var stretches = new ArrayList<Stretch>();
    for (Change change : changes) {
      int oldFrom = olds.get(change.startOriginal);
      int nextFrom = nexts.get(change.startRevised);
      if (!stretches.isEmpty() && stretches.getLast().old().to() == oldFrom) {
        Stretch touching = stretches.removeLast();
        oldFrom = touching.old().from();
        nextFrom = touching.next().from();
      }
      stretches.add(
          new Stretch(
              new Range(old.text(), oldFrom, olds.get(change.endOriginal)),
              new Range(next.text(), nextFrom, nexts.get(change.endRevised))));
    }
    return Optional.of(stretches);
  }

  /// Leaves out the equal pieces at both ends, without making a string of each.
  private static Stretch withoutEqualEnds(Stretch stretch, Granularity granularity) {
    Range old = stretch.old();
    Range next = stretch.next();
    int shorter = stretch.shorterUnits();
    int head = 0;
    while (head < shorter
        && old.text().charAt(old.from() + head) == next.text().charAt(next.from() + head)) {
      head++;
    }
    while (head > 0
        && !(granularity.isBoundary(old.text(), old.from() + head)
            && granularity.isBoundary(next.text(), next.from() + head))) {
      head--;
    }
    int tail = 0;
    while (tail < shorter - head
        && old.text().charAt(old.to() - tail - 1) == next.text().charAt(next.to() - tail - 1)) {
      tail++;
    }
    while (tail > 0
        && !(granularity.isBoundary(old.text(), old.to() - tail)
            && granularity.isBoundary(next.text(), next.to() - tail))) {
      tail--;
    }
    return new Stretch(
        new Range(old.text(), old.from() + head, old.to() - tail),
        new Range(next.text(), next.from() + head, next.to() - tail));
  }

  private boolean areEqual(String one, String other) {
    if (comparisonsLeft == 0) {
      throw new TooManyComparisons();
    }
    comparisonsLeft--;
    // A string keeps its hash, so two long sentences that differ are seldom read.
    return one.hashCode() == other.hashCode() && one.equals(other);
  }
}
