package org.quillhouse.text.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Joins stretches of [Characters] into a string of unknown length, in twice the memory of that
/// string. It gathers short strings, since only `String.join` makes a long one without a scratch
/// array of the same order. Decoding UTF-8 takes up to five times the size of the result. For one
/// thread.
final class LongText {
  private static final int PART_UNITS = 1 << 13;

  private final List<String> parts = new ArrayList<>();
  private char[] units = {};
  private int size;

  /// Takes slots of one chunk.
  void append(Characters characters, int from, int to) {
    int more = characters.utf16Length(from, to);
    if (size + more > PART_UNITS) {
      endPart();
    }
    if (size + more > units.length) {
      units = Arrays.copyOf(units, Math.max(size + more, 2 * units.length));
    }
    size = characters.copyUtf16(from, to, units, size);
  }

  /// All that has been appended.
  String join() {
    endPart();
    return String.join("", parts);
  }

  private void endPart() {
    parts.add(new String(units, 0, size));
    size = 0;
  }
}
