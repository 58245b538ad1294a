package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.put.TextDiff.Granularity;
import org.quillhouse.node.put.TextDiff.Range;
import org.quillhouse.node.put.TextDiff.Stretch;

/// Pairs old sentences with their new forms, such as a table's rows with the same rows under new
/// figures. As in patience diff, two are a pair if they share a [Key] that no other sentence has,
/// and the longest series of pairs that is in the same order on both sides is kept.
///
/// Keys are compared by their hashes. A pair is only a guess at what to compare with what, so a
/// wrong one can never make a wrong text. It reads each text twice, and keeps at most 65,536 keys,
/// which is about 8 MB. Of over 10,000 sentences it takes a sample, chosen by the keys' hashes.
final class SentencePairs {
  private static final int SAMPLED_SENTENCES = 10_000;
  private static final int MAX_KEYS = 1 << 16;

  /// The surest comes first. The last three are for rows, since prose often begins alike.
  private enum Key {
    WHOLE,
    NAME,
    LETTERS,
    BEFORE_FIRST_FIGURE,
    THROUGH_FIRST_FIGURE,
    FIRST_WORD
  }

  /// The sentences that have one key.
  private static final class Holders {
    final Key key;
    @Nullable Range old;
    @Nullable Range next;
    boolean isShared;

    Holders(Key key) {
      this.key = key;
    }
  }

  private final Map<Long, Holders> holdersByHash = new LinkedHashMap<>();
  private final boolean areAllRows;
  private final int oneIn;

  private SentencePairs(Stretch stretch, boolean areAllRows) {
    this.areAllRows = areAllRows;
    var sentences = new int[1];
    forEachSentence(stretch.old(), _ -> sentences[0]++);
    oneIn = 1 + sentences[0] / SAMPLED_SENTENCES;
    forEachSentence(stretch.old(), it -> noteKeysOf(it, true));
    forEachSentence(stretch.next(), it -> noteKeysOf(it, false));
  }

  /// In the order of both texts.
  ///
  /// @param areAllRows whether sentences that do not look like rows may pair by how they begin too
  static List<Stretch> in(Stretch stretch, boolean areAllRows) {
    return longestInOrder(new SentencePairs(stretch, areAllRows).pairs(Key.values()));
  }

  /// Only the lines that have the same *name*, which is all before their first colon or tab after a
  /// word.
  static List<Stretch> namedIn(Stretch stretch) {
    return longestInOrder(new SentencePairs(stretch, false).pairs(Key.NAME));
  }

  private static void forEachSentence(Range range, Consumer<Range> each) {
    for (int start = range.from(), at = start + 1; at <= range.to(); at++) {
      if (at == range.to() || Granularity.SENTENCES.isBoundary(range.text(), at)) {
        each.accept(new Range(range.text(), start, at));
        start = at;
      }
    }
  }

  private void noteKeysOf(Range sentence, boolean isOld) {
    long whole = 0;
    long name = 0;
    long letters = 0;
    long beforeFigure = 0;
    long throughFigure = 0;
    long firstWord = 0;
    int words = 0;
    int figures = 0;
    char before = ' ';
    for (int at = sentence.from(); at < sentence.to(); at++) {
      char unit = sentence.text().charAt(at);
      name = name == 0 && words > 0 && (unit == ':' || unit == '\t') ? whole : name;
      whole = mix(whole, unit);
      if (Character.isDigit(unit)) {
        figures += Character.isDigit(before) ? 0 : 1;
        throughFigure = figures == 1 ? whole : throughFigure;
      } else if (Character.isLetter(unit)) {
        words += Character.isLetter(before) ? 0 : 1;
        letters = mix(letters, unit);
        beforeFigure = figures == 0 ? letters : beforeFigure;
        firstWord = words == 1 ? letters : firstWord;
      }
      before = unit;
    }
    note(Key.WHOLE, whole, sentence, isOld);
    if (sentence.from() == 0 || sentence.text().charAt(sentence.from() - 1) == '\n') {
      note(Key.NAME, name, sentence, isOld);
    }
    note(Key.LETTERS, letters, sentence, isOld);
    boolean endsALine = before == '\n' || sentence.to() == sentence.text().length();
    if (areAllRows || (endsALine && figures >= 2 && words <= 3 * figures)) {
      note(Key.BEFORE_FIRST_FIGURE, beforeFigure, sentence, isOld);
      note(Key.THROUGH_FIRST_FIGURE, throughFigure, sentence, isOld);
      note(Key.FIRST_WORD, firstWord, sentence, isOld);
    }
  }

  /// @param hash is 0 if the sentence has no such key
  private void note(Key key, long hash, Range sentence, boolean isOld) {
    if (hash == 0 || (hash >>> 1) % oneIn != 0) {
      return;
    }
    long name = mix(hash, key.ordinal());
    if (isOld && holdersByHash.size() < MAX_KEYS) {
      holdersByHash.computeIfAbsent(name, _ -> new Holders(key));
    }
    Holders holders = holdersByHash.get(name);
    if (holders == null) {
      return;
    }
    holders.isShared |= (isOld ? holders.old : holders.next) != null;
    if (isOld) {
      holders.old = sentence;
    } else {
      holders.next = sentence;
    }
  }

  private static long mix(long hash, int unit) {
    long mixed = (hash + unit + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }

  /// In the order of the old text. No sentence is in two.
  private List<Stretch> pairs(Key... keys) {
    var pairs = new ArrayList<Stretch>();
    var pairedOlds = new HashSet<Integer>();
    var pairedNexts = new HashSet<Integer>();
    for (Key key : keys) {
      for (Holders it : holdersByHash.values()) {
        if (it.key == key
            && !it.isShared
            && it.old != null
            && it.next != null
            && !pairedOlds.contains(it.old.from())
            && pairedNexts.add(it.next.from())) {
          pairedOlds.add(it.old.from());
          pairs.add(new Stretch(it.old, it.next));
        }
      }
    }
    pairs.sort(Comparator.comparingInt(it -> it.old().from()));
    return pairs;
  }

  /// The longest subsequence that is in the order of the new text too. O(n log n).
  private static List<Stretch> longestInOrder(List<Stretch> pairs) {
    // For each length, the earliest place at which such a series can end, and the pair there.
    var ends = new int[pairs.size()];
    var lastPairs = new int[pairs.size()];
    var earlierPairs = new int[pairs.size()];
    int longest = 0;
    for (int index = 0; index < pairs.size(); index++) {
      int place = pairs.get(index).next().from();
      int shorter = -Arrays.binarySearch(ends, 0, longest, place) - 1;
      ends[shorter] = place;
      lastPairs[shorter] = index;
      earlierPairs[index] = shorter == 0 ? -1 : lastPairs[shorter - 1];
      longest = Math.max(longest, shorter + 1);
    }
    var series = new ArrayList<Stretch>();
    for (int at = longest == 0 ? -1 : lastPairs[longest - 1]; at >= 0; at = earlierPairs[at]) {
      series.add(pairs.get(at));
    }
    return series.reversed();
  }
}
