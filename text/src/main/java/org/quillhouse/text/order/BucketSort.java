package org.quillhouse.text.order;

import java.util.Arrays;

/// Sorts numbers that are spread about evenly in linear time, and any others as the JDK does.
/// Comparing scattered numbers mispredicts every other branch, and this compares few.
final class BucketSort {
  /// So few are sorted by insertion.
  private static final int FEW = 16;

  private final int most;
  private long[] copy = {};
  private int[] starts = {};

  /// @param most more numbers than this are left to the JDK, which needs no memory for them
  BucketSort(int most) {
    this.most = most;
  }

  /// @param bound more than any of the numbers, none of which is negative
  void sort(long[] numbers, int from, int to, long bound) {
    int count = to - from;
    if (count <= FEW || count > most) {
      Arrays.sort(numbers, from, to);
      return;
    }
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(count - 1);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(bound) - bits);
    if (count > copy.length) {
      copy = new long[1 << bits];
      starts = new int[1 << bits];
    }
    System.arraycopy(numbers, from, copy, 0, count);
    Arrays.fill(starts, 0, 1 << bits, 0);
    for (int i = 0; i < count; i++) {
      starts[(int) (copy[i] >>> shift)]++;
    }
    for (int bucket = 0, start = from; bucket < 1 << bits; bucket++) {
      int size = starts[bucket];
      starts[bucket] = start;
      start += size;
    }
    for (int i = 0; i < count; i++) {
      numbers[starts[(int) (copy[i] >>> shift)]++] = copy[i];
    }
    for (int bucket = 0, start = from; start < to; start = starts[bucket++]) {
      if (starts[bucket] - start > FEW) {
        Arrays.sort(numbers, start, starts[bucket]);
      }
    }
    sortByInsertion(numbers, from, to);
  }

  private static void sortByInsertion(long[] numbers, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long number = numbers[i];
      int at = i;
      for (; at > from && numbers[at - 1] > number; at--) {
        numbers[at] = numbers[at - 1];
      }
      numbers[at] = number;
    }
  }
}
