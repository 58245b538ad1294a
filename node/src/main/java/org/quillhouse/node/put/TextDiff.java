package org.quillhouse.node.put;

import com.github.difflib.algorithm.Change;
import com.github.difflib.algorithm.myers.MyersDiffWithLinearSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/// The few splices that turn one text into another, so that what stays keeps its author, and what
/// others are typing there keeps its place.
///
/// It compares sentences, and then the words of those that differ. It never goes down to letters:
/// two words that happen to share some are still two people's words. Comparing takes quadratic time
/// at worst, so a stretch with too many pieces is replaced whole, as is all that is left after 50
/// million comparisons.
final class TextDiff {
  private record Granularity(Pattern boundary, int maxPieces) {}

  private static final List<Granularity> GRANULARITIES =
      List.of(
          new Granularity(Pattern.compile("(?<=\\n|[.!?] |。)"), 100_000),
          new Granularity(Pattern.compile("(?<=[ \\n.,;:!?、。])|(?=[ \\n.,;:!?、。])"), 20_000));

  private static final class TooManyComparisons extends RuntimeException {
    TooManyComparisons() {
      super(null, null, false, false);
    }
  }

  private final List<Splice> splices = new ArrayList<>();
  private int comparisonsLeft = 50_000_000;

  private TextDiff() {}

  /// From the end backwards, so that each position is still right when its turn comes.
  static List<Splice> between(String from, String to) {
    var diff = new TextDiff();
    diff.compare(from, to, 0, GRANULARITIES);
    return diff.splices.reversed();
  }

  private void compare(String from, String to, int start, List<Granularity> granularities) {
    if (granularities.isEmpty()) {
      splices.add(new Splice(start, length(from), to));
      return;
    }
    Granularity granularity = granularities.getFirst();
    List<String> old = Arrays.asList(granularity.boundary().split(from));
    List<String> next = Arrays.asList(granularity.boundary().split(to));
    int at = start;
    int passed = 0;
    for (Stretch stretch : differing(old, next, granularity.maxPieces())) {
      at += length(String.join("", old.subList(passed, stretch.oldFrom())));
      passed = stretch.oldFrom();
      compare(
          String.join("", old.subList(stretch.oldFrom(), stretch.oldTo())),
          String.join("", next.subList(stretch.nextFrom(), stretch.nextTo())),
          at,
          granularities.subList(1, granularities.size()));
    }
  }

  private record Stretch(int oldFrom, int oldTo, int nextFrom, int nextTo) {}

  private List<Stretch> differing(List<String> old, List<String> next, int maxPieces) {
    int head = 0;
    int oldTo = old.size();
    int nextTo = next.size();
    while (head < Math.min(oldTo, nextTo) && old.get(head).equals(next.get(head))) {
      head++;
    }
    while (head < Math.min(oldTo, nextTo) && old.get(oldTo - 1).equals(next.get(nextTo - 1))) {
      oldTo--;
      nextTo--;
    }
    var whole = List.of(new Stretch(head, oldTo, head, nextTo));
    if (oldTo + nextTo - 2 * head > maxPieces) {
      return whole;
    }
    List<Change> changes;
    try {
      changes =
          new MyersDiffWithLinearSpace<String>(this::areEqual)
              .computeDiff(old.subList(head, oldTo), next.subList(head, nextTo), null);
    } catch (TooManyComparisons _) {
      return whole;
    }
    var stretches = new ArrayList<Stretch>();
    for (Change change : changes) {
      int oldFrom = head + change.startOriginal;
      int nextFrom = head + change.startRevised;
      if (!stretches.isEmpty() && stretches.getLast().oldTo() == oldFrom) {
        Stretch touching = stretches.removeLast();
        oldFrom = touching.oldFrom();
        nextFrom = touching.nextFrom();
      }
      stretches.add(
          new Stretch(oldFrom, head + change.endOriginal, nextFrom, head + change.endRevised));
    }
    return stretches;
  }

  private boolean areEqual(String one, String other) {
    if (comparisonsLeft == 0) {
      throw new TooManyComparisons();
    }
    comparisonsLeft--;
    // A string keeps its hash, so two long sentences that differ are seldom read.
    return one.hashCode() == other.hashCode() && one.equals(other);
  }

  private static int length(String text) {
    return text.codePointCount(0, text.length());
  }
}
