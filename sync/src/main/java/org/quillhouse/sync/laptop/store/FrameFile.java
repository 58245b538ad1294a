package org.quillhouse.sync.laptop.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/// A file that grows by frames, each of which survives a crash whole or not at all.
///
/// A frame is its length (4 bytes), a CRC-32C (4 bytes) and its content. The checksum also covers
/// the one before it, so a frame left over from before a crash cannot pass for the sequel of
/// another. Zeros follow the last frame. They are written ahead of need, because an fsync that does
/// not change a file's size need not wait for the file system's journal.
final class FrameFile {
  private static final int HEADER_BYTES = 8;
  private static final int LEAST_AHEAD_BYTES = 16 << 10;
  private static final int MOST_AHEAD_BYTES = 256 << 10;

  private final Storage storage;
  private String name;
  private int end;
  private int size;
  private int lastChecksum;

  FrameFile(Storage storage, String name) {
    this.storage = storage;
    this.name = name;
  }

  String name() {
    return name;
  }

  boolean exists() {
    return size > 0;
  }

  int usedBytes() {
    return end;
  }

  /// Returns the content of the frames in `bytes`, which the file holds, and goes on after them. It
  /// changes nothing: see [#unreadableIn].
  List<byte[]> recover(byte[] bytes) {
    var frames = new ArrayList<byte[]>();
    var in = ByteBuffer.wrap(bytes);
    size = bytes.length;
    while (size - end > HEADER_BYTES) {
      int length = in.getInt(end);
      if (length <= 0 || length > size - end - HEADER_BYTES) {
        break;
      }
      byte[] frame = Arrays.copyOfRange(bytes, end + HEADER_BYTES, end + HEADER_BYTES + length);
      int checksum = checksum(frame);
      if (checksum != in.getInt(end + 4)) {
        break;
      }
      frames.add(frame);
      lastChecksum = checksum;
      end += HEADER_BYTES + length;
    }
    return frames;
  }

  /// What follows the last good frame of the `bytes` that were recovered, unless it is all zeros.
  /// It must be cleared before the next append.
  Optional<byte[]> unreadableIn(byte[] bytes) {
    return Optional.of(Arrays.copyOfRange(bytes, end, size))
        .filter(rest -> !Arrays.equals(rest, new byte[rest.length]));
  }

  void clearUnreadable() {
    storage.write(name, end, new byte[size - end]);
  }

  /// @param toBeSynced whether more frames that are to be synced are likely to follow
  void append(byte[] frame, boolean toBeSynced) {
    int length = HEADER_BYTES + frame.length;
    boolean grows = toBeSynced && end + length > size;
    int ahead = grows ? Math.clamp(end / 4, LEAST_AHEAD_BYTES, MOST_AHEAD_BYTES) : 0;
    lastChecksum = checksum(frame);
    var out = ByteBuffer.allocate(length + ahead);
    storage.write(name, end, out.putInt(frame.length).putInt(lastChecksum).put(frame).array());
    size = Math.max(size, end + length + ahead);
    end += length;
  }

  void renameTo(String newName) {
    storage.rename(name, newName);
    name = newName;
  }

  private int checksum(byte[] frame) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(HEADER_BYTES).putInt(lastChecksum).putInt(frame.length).array());
    crc.update(frame);
    return (int) crc.getValue();
  }
}
