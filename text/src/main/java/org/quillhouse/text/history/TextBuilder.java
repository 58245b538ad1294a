package org.quillhouse.text.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Joins stretches of [Characters] into a string whose length in code points is known. It copies
/// bytes for as long as all is Latin-1, and UTF-16 units from then on. Either is several times
/// faster than a `StringBuilder`, to which most stretches are too short to matter.
public final class TextBuilder {
  private final byte[] latin1;
  private char @Nullable [] units;
  private int size;

  public TextBuilder(int length) {
    latin1 = new byte[length];
  }

  /// Takes slots of one chunk.
  public void append(Characters characters, int from, int to) {
    if (units == null) {
      if (characters.isLatin1(from)) {
        characters.copyLatin1(from, latin1, size, to - from);
        size += to - from;
        return;
      }
      units = new char[latin1.length];
      for (int i = 0; i < size; i++) {
        units[i] = (char) (latin1[i] & 0xFF);
      }
    }
    int needed = size + characters.utf16Length(from, to);
    if (needed > units.length) {
      units = Arrays.copyOf(units, needed + needed / 4);
    }
    size = characters.copyUtf16(from, to, units, size);
  }

  @Override
  public String toString() {
    return units == null ? new String(latin1, ISO_8859_1) : new String(units, 0, size);
  }
}
