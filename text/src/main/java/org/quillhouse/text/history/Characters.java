package org.quillhouse.text.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.quillhouse.text.codec.ByteWriter;

/// The characters that one author inserted, indexed by their [CharacterSlots], in chunks of 4,096.
///
/// Each takes one byte until its chunk gets something beyond Latin-1, then two, and three after the
/// first beyond U+FFFF. So no edit copies or widens more than one chunk, however long the story. A
/// [Piece] never crosses from one chunk into the next.
public final class Characters {
  private static final int CHUNK_BITS = 12;
  private static final int CHUNK = 1 << CHUNK_BITS;
  private static final byte[] NONE = {};
  private static final byte[][] NO_CHUNKS = {};

  /// All the chunks, once there are two. The length of a full one tells its width.
  private byte[][] chunks = NO_CHUNKS;

  private int fullCount;
  private int fullBytes;
  private byte[] last = NONE;
  private int lastWidth = 1;

  /// Whether any chunk takes more than a byte a character. Until one does, reads skip a branch that
  /// the processor cannot predict.
  private boolean isAnyWide;

  Characters() {}

  /// For reading what `other` has now, in its own arrays.
  Characters(Characters other) {
    // The last entry changes as that chunk grows or widens.
    chunks = other.fullCount == 0 ? NO_CHUNKS : other.chunks.clone();
    fullCount = other.fullCount;
    fullBytes = other.fullBytes;
    last = other.last;
    lastWidth = other.lastWidth;
    isAnyWide = other.isAnyWide;
  }

  /// See [History#thaw]. Full chunks never change, so they stay shared.
  void thaw() {
    setLast(last.clone());
  }

  /// Stores the `length` characters of `text` from `slot` on.
  void put(int slot, String text, int length) {
    for (int at = slot, unit = 0, part; at < slot + length; at += part) {
      part = makeRoom(at, slot + length);
      boolean isDone = lastWidth == 1 && putLatin1(offset(at), text, unit, part);
      unit = isDone ? unit + part : putAny(offset(at), text, unit, part);
    }
  }

  /// Stores `length` bytes of `ascii`, which begin at `from`, from `slot` on.
  void put(int slot, byte[] ascii, int from, int length) {
    for (int at = slot, part; at < slot + length; at += part) {
      part = makeRoom(at, slot + length);
      if (lastWidth == 1 && part > 1) {
        System.arraycopy(ascii, from + at - slot, last, offset(at), part);
      } else {
        for (int i = 0; i < part; i++) {
          set(offset(at) + i, ascii[from + at - slot + i]);
        }
      }
    }
  }

  public int codePointAt(int slot) {
    return get(chunk(slot), width(slot), offset(slot));
  }

  String text(int from, int to) {
    if (to - from == 1) {
      return Character.toString(codePointAt(from));
    }
    if (to <= chunkEnd(from) && isLatin1(from)) {
      return new String(chunk(from), offset(from), to - from, ISO_8859_1);
    }
    var text = new TextBuilder(to - from);
    for (int at = from; at < to; at = chunkEnd(at)) {
      text.append(this, at, Math.min(to, chunkEnd(at)));
    }
    return text.toString();
  }

  /// Copies from within one chunk, and returns the offset after the last unit.
  int copyUtf16(int from, int to, char[] target, int targetOffset) {
    byte[] bytes = chunk(from);
    int width = width(from);
    int at = targetOffset;
    for (int i = offset(from), end = i + to - from; i < end; i++) {
      switch (width) {
        case 1 -> target[at++] = (char) (bytes[i] & 0xFF);
        case 2 -> target[at++] = (char) ((bytes[2 * i] & 0xFF) | (bytes[2 * i + 1] << 8));
        default -> at += Character.toChars(get(bytes, width, i), target, at);
      }
    }
    return at;
  }

  /// From within one chunk.
  void writeUtf8(int from, int to, ByteWriter out) {
    byte[] bytes = chunk(from);
    int width = width(from);
    for (int i = offset(from), end = i + to - from; i < end; i++) {
      int character = get(bytes, width, i);
      int more = bytesAfterTheFirst(character);
      out.writeByte(more == 0 ? character : (0xFF80 >> more) | (character >> (6 * more)));
      while (more-- > 0) {
        out.writeByte(0x80 | ((character >> (6 * more)) & 0x3F));
      }
    }
  }

  /// How many bytes [#writeUtf8] writes.
  int utf8Length(int from, int to) {
    byte[] bytes = chunk(from);
    int width = width(from);
    int length = to - from;
    for (int i = offset(from), end = i + to - from; i < end; i++) {
      length += bytesAfterTheFirst(get(bytes, width, i));
    }
    return length;
  }

  private static int bytesAfterTheFirst(int character) {
    return character < 0x80 ? 0 : character < 0x800 ? 1 : character < 0x10000 ? 2 : 3;
  }

  public int sizeBytes() {
    return fullBytes + last.length;
  }

  void findOutgrown(Characters original, OutgrownArrays outgrown) {
    outgrown.add(last, original.chunk(fullCount << CHUNK_BITS), last.length);
  }

  /// Whether the chunk that holds `slot` has only Latin-1 characters.
  boolean isLatin1(int slot) {
    return width(slot) == 1;
  }

  /// From within one chunk that `isLatin1`.
  void copyLatin1(int from, byte[] target, int targetOffset, int length) {
    System.arraycopy(chunk(from), offset(from), target, targetOffset, length);
  }

  /// How many UTF-16 units the slots from `from` up to `to` take, within one chunk.
  public int utf16Length(int from, int to) {
    int units = to - from;
    if (width(from) == 3) {
      byte[] bytes = chunk(from);
      for (int i = offset(from), end = i + to - from; i < end; i++) {
        units += bytes[3 * i + 2] == 0 ? 0 : 1;
      }
    }
    return units;
  }

  private byte[] chunk(int slot) {
    return fullCount == 0 ? last : chunks[slot >>> CHUNK_BITS];
  }

  private int width(int slot) {
    if (!isAnyWide) {
      return 1;
    }
    return slot >>> CHUNK_BITS == fullCount ? lastWidth : chunk(slot).length >>> CHUNK_BITS;
  }

  private static int offset(int slot) {
    return slot & (CHUNK - 1);
  }

  private static int chunkEnd(int slot) {
    return (slot | (CHUNK - 1)) + 1;
  }

  private static int get(byte[] bytes, int width, int offset) {
    int character = bytes[offset * width] & 0xFF;
    for (int i = 1; i < width; i++) {
      character |= (bytes[offset * width + i] & 0xFF) << (8 * i);
    }
    return character;
  }

  /// Makes the chunk of `from` the last, and returns how many of the slots up to `to` it now holds.
  private int makeRoom(int from, int to) {
    while (from >>> CHUNK_BITS > fullCount) {
      closeChunk();
    }
    int part = Math.min(to, chunkEnd(from)) - from;
    if ((offset(from) + part) * lastWidth > last.length) {
      setLast(Arrays.copyOf(last, Math.min(CHUNK, offset(from) + part + from / 4 + 4) * lastWidth));
    }
    return part;
  }

  private void closeChunk() {
    if (fullCount + 2 > chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * fullCount + 2);
    }
    int bytes = CHUNK * lastWidth;
    chunks[fullCount++] = last.length == bytes ? last : Arrays.copyOf(last, bytes);
    fullBytes += bytes;
    setLast(NONE);
    lastWidth = 1;
  }

  private void setLast(byte[] bytes) {
    last = bytes;
    if (fullCount > 0) {
      chunks[fullCount] = bytes;
    }
  }

  /// Stores the low bytes in a loop with no branch, and says whether that was all there was.
  private boolean putLatin1(int offset, String text, int firstUnit, int length) {
    byte[] bytes = last;
    int bitsSeen = 0;
    for (int i = 0; i < length; i++) {
      char unit = text.charAt(firstUnit + i);
      bitsSeen |= unit;
      bytes[offset + i] = (byte) unit;
    }
    return bitsSeen <= 0xFF;
  }

  /// Returns the unit after the last that it stored.
  private int putAny(int offset, String text, int firstUnit, int length) {
    int unit = firstUnit;
    for (int i = 0; i < length; i++) {
      int character = text.codePointAt(unit);
      if (character >>> (8 * lastWidth) != 0) {
        widen(character > 0xFFFF ? 3 : 2);
      }
      set(offset + i, character);
      unit += Character.charCount(character);
    }
    return unit;
  }

  private void set(int offset, int character) {
    int at = offset * lastWidth;
    last[at] = (byte) character;
    for (int i = 1; i < lastWidth; i++) {
      last[at + i] = (byte) (character >>> (8 * i));
    }
  }

  private void widen(int wider) {
    int slots = last.length / lastWidth;
    var widened = new byte[slots * wider];
    for (int slot = 0; slot < slots; slot++) {
      for (int i = 0; i < lastWidth; i++) {
        widened[slot * wider + i] = last[slot * lastWidth + i];
      }
    }
    setLast(widened);
    isAnyWide = true;
    lastWidth = wider;
  }
}
