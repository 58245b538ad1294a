package org.quillhouse.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;

/// The characters that one author inserted, indexed by step. Steps that inserted nothing leave a
/// hole, which buys look-up with no search.
///
/// Each takes one byte until the author types something beyond Latin-1, then two, and three after
/// the first beyond U+FFFF.
final class Characters {
  private static final byte[] NONE = {};

  private byte[] bytes = NONE;
  private int width = 1;

  Characters() {}

  /// For reading what `other` has now, in its own array.
  Characters(Characters other) {
    bytes = other.bytes;
    width = other.width;
  }

  /// Stores the `length` characters of `text` from `step` on.
  void put(int step, String text, int length) {
    makeRoom(step, length);
    if (isLatin1() && putLatin1(step, text, length)) {
      return;
    }
    for (int i = 0, at = step; i < text.length(); at++) {
      int character = text.codePointAt(i);
      if (character >>> (8 * width) != 0) {
        widen(character > 0xFFFF ? 3 : 2);
      }
      set(at, character);
      i += Character.charCount(character);
    }
  }

  /// Stores the next `length` bytes of `ascii` from `step` on.
  void put(int step, ByteReader ascii, int length) {
    makeRoom(step, length);
    if (isLatin1()) {
      ascii.readInto(bytes, step, length);
    } else {
      for (int at = step; at < step + length; at++) {
        set(at, ascii.readByte());
      }
    }
  }

  int capacity() {
    return bytes.length / width;
  }

  void resize(int steps) {
    bytes = Arrays.copyOf(bytes, steps * width);
  }

  int get(int step) {
    int at = step * width;
    int character = bytes[at] & 0xFF;
    for (int i = 1; i < width; i++) {
      character |= (bytes[at + i] & 0xFF) << (8 * i);
    }
    return character;
  }

  String text(int from, int to) {
    if (isLatin1()) {
      return new String(bytes, from, to - from, ISO_8859_1);
    }
    if (to - from == 1) {
      return Character.toString(get(from));
    }
    var units = new char[utf16Length(from, to)];
    copyUtf16(from, to, units, 0);
    return new String(units);
  }

  /// Returns the offset after the last unit.
  int copyUtf16(int from, int to, char[] target, int offset) {
    int at = offset;
    for (int step = from; step < to; step++) {
      switch (width) {
        case 1 -> target[at++] = (char) (bytes[step] & 0xFF);
        case 2 -> target[at++] = (char) ((bytes[2 * step] & 0xFF) | (bytes[2 * step + 1] << 8));
        default -> at += Character.toChars(get(step), target, at);
      }
    }
    return at;
  }

  void writeUtf8(int from, int to, ByteWriter out) {
    for (int step = from; step < to; step++) {
      int character = get(step);
      int more = character < 0x80 ? 0 : character < 0x800 ? 1 : character < 0x10000 ? 2 : 3;
      out.writeByte(more == 0 ? character : (0xFF80 >> more) | (character >> (6 * more)));
      while (more-- > 0) {
        out.writeByte(0x80 | ((character >> (6 * more)) & 0x3F));
      }
    }
  }

  int sizeBytes() {
    return bytes.length;
  }

  boolean isLatin1() {
    return width == 1;
  }

  /// Only while `isLatin1`.
  void copyLatin1(int from, byte[] target, int offset, int length) {
    System.arraycopy(bytes, from, target, offset, length);
  }

  /// How many UTF-16 units the steps from `from` up to `to` take.
  int utf16Length(int from, int to) {
    int units = to - from;
    if (width == 3) {
      for (int step = from; step < to; step++) {
        units += Character.charCount(get(step)) - 1;
      }
    }
    return units;
  }

  private void makeRoom(int step, int length) {
    if ((step + length) * width > bytes.length) {
      resize(step + length + step / 4 + 4);
    }
  }

  /// Stores the low bytes in a loop with no branch, and says whether that was all there was.
  private boolean putLatin1(int step, String text, int length) {
    int bitsSeen = 0;
    for (int i = 0; i < length; i++) {
      char unit = text.charAt(i);
      bitsSeen |= unit;
      bytes[step + i] = (byte) unit;
    }
    return bitsSeen <= 0xFF;
  }

  private void set(int step, int character) {
    int at = step * width;
    bytes[at] = (byte) character;
    for (int i = 1; i < width; i++) {
      bytes[at + i] = (byte) (character >>> (8 * i));
    }
  }

  private void widen(int wider) {
    int steps = bytes.length / width;
    var widened = new byte[steps * wider];
    for (int step = 0; step < steps; step++) {
      for (int i = 0; i < width; i++) {
        widened[step * wider + i] = bytes[step * width + i];
      }
    }
    bytes = widened;
    width = wider;
  }
}
