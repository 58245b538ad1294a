package org.quillhouse.trials.model;

/// Packs small numbers into one `long`, and gives them back in the same order.
final class BitPacker {
  private long word;
  private int used;

  BitPacker(long word) {
    this.word = word;
  }

  long word() {
    return word;
  }

  BitPacker put(int value, int bits) {
    word |= (long) value << used;
    used += bits;
    if (used > Long.SIZE) {
      throw new IllegalStateException("states that differ would be taken for one");
    }
    return this;
  }

  BitPacker put(boolean value) {
    return put(value ? 1 : 0, 1);
  }

  int take(int bits) {
    int value = (int) (word >>> used) & ((1 << bits) - 1);
    used += bits;
    return value;
  }

  boolean takeFlag() {
    return take(1) == 1;
  }
}
