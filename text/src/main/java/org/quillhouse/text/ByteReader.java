package org.quillhouse.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.stream.IntStream;

/// Reads what a [ByteWriter] wrote, trusting none of it. Bad bytes get a [MalformedException], and
/// no length is believed beyond the bytes that remain. For one thread.
public final class ByteReader {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /// Most strings are a single keystroke, so those are made only once.
  private static final String[] ASCII_KEYS =
      IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

  private final byte[] bytes;
  private final int end;
  private int at;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  ByteReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.at = from;
    this.end = to;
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
    long value = 0;
    for (int i = 0; i < 8; i++) {
      value = (value << 8) | readByte();
    }
    return value;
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
    return KnownAuthors.shared(new Author(readUtf8(length), readLong()));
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
    int from = skip(length);
    if (length == 1 && bytes[from] >= 0) {
      return ASCII_KEYS[bytes[from]];
    }
    var text = new String(bytes, from, length, UTF_8);
    // The JDK's fast decoder puts U+FFFD for bad bytes. Only a real one encodes back the same.
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      byte[] again = text.getBytes(UTF_8);
      if (!Arrays.equals(again, 0, again.length, bytes, from, at)) {
        throw new MalformedException("a string is not UTF-8");
      }
    }
    return text;
  }

  /// Takes the next `length` bytes as a reader of their own.
  ByteReader readSection(int length) {
    int from = skip(length);
    return new ByteReader(bytes, from, at);
  }

  private int skip(int length) {
    if (length > end - at) {
      throw new MalformedException("the bytes end too soon");
    }
    at += length;
    return at - length;
  }
}
