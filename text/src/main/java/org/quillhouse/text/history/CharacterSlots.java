package org.quillhouse.text.history;

import java.util.Arrays;

/// Which of one author's steps are characters, and the *slot* in which each of those is kept.
///
/// Whatever is kept for each character is indexed by slot and not by step, because a delete of a
/// few bytes can take millions of steps. Steps that insert nothing are *holes*. A few in a row keep
/// their slots, so that most look-ups need no search. A longer row is a *gap*, which takes one
/// slot. So there are fewer than `GAP` unused slots for each insert, and characters have
/// neighbouring slots exactly if they have neighbouring steps.
///
/// Every question costs O(1), or a binary search among the gaps or the long runs.
public final class CharacterSlots {
  /// Longer than people backspace, so that typed text has no gaps to search among.
  static final int GAP = 128;

  /// A run of characters this long is listed, so that nothing scans its bits.
  private static final int LONG_RUN = 256;

  private static final int[] NO_PAIRS = {};
  private static final long[] NO_HOLES = {};

  /// The steps of the latest run of characters.
  private int runFrom;

  private int runTo;

  /// A step minus its slot, in that run.
  private int skipped;

  /// A bit for each slot with no character, as far as the latest run.
  private long[] holes = NO_HOLES;

  /// Pairs of the first step after a gap and its slot.
  private int[] gaps = NO_PAIRS;

  private int gapCount;

  /// Pairs of the first step of a long run before the latest, and the step after it.
  private int[] longRuns = NO_PAIRS;

  private int longRunCount;

  CharacterSlots() {}

  /// For reading what `other` has now, in its own arrays.
  CharacterSlots(CharacterSlots other) {
    runFrom = other.runFrom;
    runTo = other.runTo;
    skipped = other.skipped;
    holes = other.holes;
    gaps = other.gaps;
    gapCount = other.gapCount;
    longRuns = other.longRuns;
    longRunCount = other.longRunCount;
  }

  /// See [History#thaw].
  void thaw() {
    // Without the holes that the original has got since.
    holes = Arrays.copyOf(holes, count() / Long.SIZE + 1);
    holes[holes.length - 1] &= ~(-1L << count());
    gaps = gaps.clone();
    longRuns = longRuns.clone();
  }

  /// The slot after the last character's.
  public int count() {
    return runTo - skipped;
  }

  long sizeBytes() {
    return (long) Long.BYTES * holes.length
        + (long) Integer.BYTES * (gaps.length + longRuns.length);
  }

  void findOutgrown(CharacterSlots original, OutgrownArrays outgrown) {
    outgrown.add(holes, original.holes, (long) Long.BYTES * holes.length);
    outgrown.add(gaps, original.gaps, (long) Integer.BYTES * gaps.length);
    outgrown.add(longRuns, original.longRuns, (long) Integer.BYTES * longRuns.length);
  }

  /// Gives slots to `length` characters from `step` on, and returns the first. The steps since the
  /// last character are holes.
  int add(int step, int length) {
    if (step > runTo) {
      startRun(step);
    }
    runTo = step + length;
    return step - skipped;
  }

  /// For a hole in a gap, this is the gap's one slot.
  public int slotOf(int step) {
    if (step >= runFrom || gapCount == 0) {
      return step - skipped;
    }
    int passed = countUpTo(gaps, gapCount, 0, step);
    int slot = step - skippedBy(passed);
    return passed == gapCount ? slot : Math.min(slot, gaps[2 * passed + 1] - 1);
  }

  public int stepOf(int slot) {
    return slot + skipped >= runFrom || gapCount == 0
        ? slot + skipped
        : slot + skippedBy(countUpTo(gaps, gapCount, 1, slot));
  }

  boolean isCharacter(int step) {
    return step < runTo && (step >= runFrom || !isHole(slotOf(step)));
  }

  boolean areCharacters(int from, int to) {
    if (to >= runFrom) {
      return from >= runFrom && to <= runTo;
    }
    if (to - from >= LONG_RUN) {
      int passed = countUpTo(longRuns, longRunCount, 0, from);
      return passed > 0 && to <= longRuns[2 * passed - 1];
    }
    // The slot before the latest run is a hole, so this stays within the bits.
    for (int slot = slotOf(from), end = slot + to - from; slot < end; slot = (slot | 63) + 1) {
      long ahead = holes[slot / Long.SIZE] >>> slot;
      if (ahead != 0) {
        return slot + Long.numberOfTrailingZeros(ahead) >= end;
      }
    }
    return true;
  }

  private void startRun(int step) {
    if (runTo - runFrom >= LONG_RUN) {
      longRuns = withPair(longRuns, longRunCount++, runFrom, runTo);
    }
    int firstHole = count();
    if (step - runTo >= GAP) {
      skipped = step - (firstHole + 1);
      gaps = withPair(gaps, gapCount++, step, firstHole + 1);
    }
    int words = Math.ceilDiv(step - skipped, Long.SIZE);
    if (words > holes.length) {
      holes = Arrays.copyOf(holes, words + words / 4);
    }
    for (int slot = firstHole; slot < step - skipped; slot++) {
      holes[slot / Long.SIZE] |= 1L << slot;
    }
    runFrom = step;
  }

  private boolean isHole(int slot) {
    return (holes[slot / Long.SIZE] & (1L << slot)) != 0;
  }

  private int skippedBy(int firstGaps) {
    return firstGaps == 0 ? 0 : gaps[2 * firstGaps - 2] - gaps[2 * firstGaps - 1];
  }

  /// How many of the first `count` pairs have at most `bound` in the given `column`.
  private static int countUpTo(int[] pairs, int count, int column, int bound) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (pairs[2 * middle + column] <= bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int[] withPair(int[] pairs, int index, int first, int second) {
    int[] room =
        2 * index < pairs.length ? pairs : Arrays.copyOf(pairs, 2 * (index + index / 4 + 2));
    room[2 * index] = first;
    room[2 * index + 1] = second;
    return room;
  }
}
