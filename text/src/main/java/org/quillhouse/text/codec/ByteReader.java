package org.quillhouse.text.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.quillhouse.text.edit.Author;

/// Reads what a [ByteWriter] wrote, trusting none of it. Bad bytes get a [MalformedException], and
/// no length is believed beyond the bytes that remain. For one thread.
public final class ByteReader {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /// Most strings are a single keystroke, so those are made only once.
  private static final String[] ASCII_KEYS =
      IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle LOW_FIRST_INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int end;
  private int at;
  private int asciiEnd;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  ByteReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.at = from;
    this.end = to;
  }

  /// Goes on to read `next` from its start.
  void restart(byte[] next) {
    bytes = next;
    at = 0;
    end = next.length;
    asciiEnd = 0;
  }

  /// From 0 to 255.
  public int readByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a varint is longer than nine bytes");
  }

  public long readSigned() {
    long folded = readVarint();
    return (folded >>> 1) ^ -(folded & 1);
  }

  /// A varint that fits an `int`.
  public int readInt() {
    if (at < end && at <= bytes.length - Integer.BYTES) {
      // With no branch on its length, which the processor could not predict.
      int word = (int) LOW_FIRST_INTS.get(bytes, at);
      int lastBytes = ~word & (int) HIGH_BITS;
      int length = (Integer.numberOfTrailingZeros(lastBytes) >>> 3) + 1;
      if (lastBytes != 0 && length <= end - at) {
        at += length;
        int own = word & (lastBytes ^ (lastBytes - 1));
        return (own & 0x7F)
            | ((own >>> 1) & 0x3F80)
            | ((own >>> 2) & 0x1FC000)
            | ((own >>> 3) & 0xFE00000);
      }
    }
    long value = readVarint();
    if (value > Integer.MAX_VALUE) {
      throw new MalformedException("a number is too large");
    }
    return (int) value;
  }

  /// How many things follow, when each takes at least a byte.
  public int readCount() {
    int count = readInt();
    if (count > remaining()) {
      throw new MalformedException("a count is larger than the bytes that remain");
    }
    return count;
  }

  public long readLong() {
    return (long) LONGS.get(bytes, skip(Long.BYTES));
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedException("a boolean is neither 0 nor 1");
    }
    return value == 1;
  }

  public String readString() {
    return readUtf8(readInt());
  }

  public byte[] readBytes() {
    int from = skip(readInt());
    return Arrays.copyOfRange(bytes, from, at);
  }

  public Author readAuthor() {
    int length = readInt();
    if (length == 0 || length > Author.MAX_USER_BYTES) {
      throw new MalformedException("a user's name is 1 to 128 bytes of UTF-8");
    }
    int name = skip(length);
    long nonce = readLong();
    Author known = DecodedAuthors.withNonce(nonce);
    return known != null && spellsInAscii(known.user(), name, length)
        ? known
        : DecodedAuthors.shared(new Author(utf8At(name, length), nonce));
  }

  public boolean hasMore() {
    return at < end;
  }

  public void expectEnd() {
    if (hasMore()) {
      throw new MalformedException("there are bytes left over");
    }
  }

  int remaining() {
    return end - at;
  }

  String readUtf8(int length) {
    return utf8At(skip(length), length);
  }

  /// Whether the next `length` bytes are ASCII. It remembers how far the ASCII goes, so a column is
  /// scanned only once.
  boolean isAsciiFor(int length) {
    if (length > asciiEnd - at) {
      int to = Math.max(at, asciiEnd);
      while (to <= end - Long.BYTES && ((long) LONGS.get(bytes, to) & HIGH_BITS) == 0) {
        to += Long.BYTES;
      }
      while (to < end && bytes[to] >= 0) {
        to++;
      }
      asciiEnd = to;
    }
    return length <= asciiEnd - at;
  }

  /// How many characters the next `length` bytes hold if they are UTF-8, or 0 if fewer are left.
  int charactersIn(int length) {
    if (isAsciiFor(length)) {
      return length;
    }
    int characters = 0;
    for (int i = at; length <= end - at && i < at + length; i++) {
      characters += (bytes[i] & 0xC0) == 0x80 ? 0 : 1;
    }
    return characters;
  }

  /// The next `length` bytes, not copied.
  ByteBuffer readView(int length) {
    return ByteBuffer.wrap(bytes, skip(length), length);
  }

  public void readInto(byte[] target, int offset, int length) {
    System.arraycopy(bytes, skip(length), target, offset, length);
  }

  byte[] array() {
    return bytes;
  }

  /// Takes the next `length` bytes as a reader of their own.
  ByteReader readSection(int length) {
    int from = skip(length);
    return new ByteReader(bytes, from, at);
  }

  static String asciiAt(byte[] ascii, int from, int length) {
    return length == 1 ? ASCII_KEYS[ascii[from]] : new String(ascii, from, length, ISO_8859_1);
  }

  private String utf8At(int from, int length) {
    if (length == 1 && bytes[from] >= 0) {
      return ASCII_KEYS[bytes[from]];
    }
    if (length == 3 && (bytes[from] & 0xF0) == 0xE0) {
      return wideKeyAt(from);
    }
    var text = new String(bytes, from, length, UTF_8);
    // The JDK's fast decoder puts U+FFFD for bad bytes. Only a real one encodes back the same.
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      byte[] again = text.getBytes(UTF_8);
      if (!Arrays.equals(again, 0, again.length, bytes, from, from + length)) {
        throw new MalformedException("a string is not UTF-8");
      }
    }
    return text;
  }

  /// Decodes one three-byte character, which is a keystroke in most Asian scripts. The JDK's
  /// decoder would allocate three arrays for it.
  private String wideKeyAt(int from) {
    int second = (bytes[from + 1] & 0xFF) ^ 0x80;
    int third = (bytes[from + 2] & 0xFF) ^ 0x80;
    char key = (char) ((bytes[from] << 12) | (second << 6) | third);
    if ((second | third) > 0x3F || key < 0x800 || Character.isSurrogate(key)) {
      throw new MalformedException("a string is not UTF-8");
    }
    return String.valueOf(key);
  }

  private boolean spellsInAscii(String text, int from, int length) {
    if (text.length() != length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (text.charAt(i) != bytes[from + i]) {
        return false;
      }
    }
    return true;
  }

  /// Returns where the bytes that it has passed begin.
  int skip(int length) {
    if (length > end - at) {
      throw new MalformedException("the bytes end too soon");
    }
    at += length;
    return at - length;
  }
}
