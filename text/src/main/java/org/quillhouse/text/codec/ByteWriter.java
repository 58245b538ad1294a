package org.quillhouse.text.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.quillhouse.text.edit.Author;

/// Writes the primitives of `docs/integrate/encoding.md` into a growing array. For one thread.
public final class ByteWriter {
  /// The most that [#take] keeps for the next use.
  private static final int KEPT_BYTES = 1_024;

  private static final int SHORT_CHARS = 32;

  private static final VarHandle LOW_FIRST_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(32);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /// Writes the low eight bits of `value`.
  public void writeByte(int value) {
    makeRoom(1);
    bytes[size++] = (byte) value;
  }

  /// Seven bits a byte, lowest first.
  public void writeVarint(long value) {
    checkArgument(value >= 0, "a varint is negative");
    makeRoom(9);
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }

  /// The first `count` of `values`, none of which is negative, each as [#writeVarint] would.
  public void writeVarints(int[] values, int count) {
    makeRoom(5 * count + Long.BYTES);
    int at = size;
    for (int i = 0; i < count; i++) {
      long value = values[i];
      // With no branch on its length, which the processor could not predict.
      int more = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
      long spread =
          (value & 0x7F)
              | ((value << 1) & 0x7F00)
              | ((value << 2) & 0x7F0000)
              | ((value << 3) & 0x7F000000)
              | ((value << 4) & 0x7F00000000L);
      LOW_FIRST_LONGS.set(bytes, at, spread | (0x80808080L & ~(-1L << (Byte.SIZE * more))));
      at += more + 1;
    }
    size = at;
  }

  /// A varint in which 0, -1, 1, -2 are 0, 1, 2, 3.
  public void writeSigned(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /// Eight bytes, highest first.
  public void writeLong(long value) {
    makeRoom(Long.BYTES);
    ByteReader.LONGS.set(bytes, size, value);
    size += Long.BYTES;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeString(String value) {
    if (isShortAscii(value)) {
      writeVarint(value.length());
      writeAscii(value);
    } else {
      writeBytes(value.getBytes(UTF_8));
    }
  }

  /// Such a string, as a key, a user's name or a story's id usually is, needs no array of its own.
  static boolean isShortAscii(String value) {
    boolean isSo = value.length() <= SHORT_CHARS;
    for (int i = 0; isSo && i < value.length(); i++) {
      isSo = value.charAt(i) < 0x80;
    }
    return isSo;
  }

  /// The length, then the bytes.
  public void writeBytes(byte[] value) {
    writeVarint(value.length);
    writeRaw(value, value.length);
  }

  public void writeAuthor(Author author) {
    writeString(author.user());
    writeLong(author.nonce());
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    // A full array is never written to again.
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  /// Gives what has been written, and starts again. No reader of this writer may be in use.
  public byte[] take() {
    byte[] written = toBytes();
    if (written == bytes || bytes.length > KEPT_BYTES) {
      bytes = new byte[KEPT_BYTES];
    }
    size = 0;
    return written;
  }

  /// Starts again in the same array, so nothing that this writer has given out may be in use.
  public ByteWriter clear() {
    size = 0;
    return this;
  }

  /// The array whose first [#size] bytes are what has been written, for reading only.
  public byte[] array() {
    return bytes;
  }

  void writeAscii(String value) {
    makeRoom(value.length());
    for (int i = 0; i < value.length(); i++) {
      bytes[size++] = (byte) value.charAt(i);
    }
  }

  void writeRaw(byte[] value, int length) {
    writeRange(value, 0, length);
  }

  /// Only the bytes, and not their number.
  public void writeRange(byte[] value, int from, int to) {
    makeRoom(to - from);
    System.arraycopy(value, from, bytes, size, to - from);
    size += to - from;
  }

  public int capacity() {
    return bytes.length;
  }

  public void resize(int capacity) {
    bytes = Arrays.copyOf(bytes, capacity);
  }

  /// The varint that was written at `offset`, which must fit an `int`.
  public int intAt(int offset) {
    int value = 0;
    for (int at = offset, shift = 0; ; at++, shift += 7) {
      value |= (bytes[at] & 0x7F) << shift;
      if (bytes[at] >= 0) {
        return value;
      }
    }
  }

  /// Reads what has been written so far, without copying it.
  public ByteReader readerAt(int offset) {
    return new ByteReader(bytes, offset, size);
  }

  /// What has been written so far, in the same array, for reading only.
  public ByteWriter frozen() {
    var frozen = new ByteWriter();
    frozen.bytes = bytes;
    frozen.size = size;
    return frozen;
  }

  /// Saves copying a large value when something follows it.
  public void makeRoom(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), size + size / 2 + 32));
    }
  }
}
