package org.quillhouse.trials.bench.relay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/// The cheapest durable write that we have measured: whole blocks, past the page cache, into a file
/// that was filled beforehand. Nothing reads it, and it is overwritten when full. For one thread.
final class RingLog {
  private static final int BLOCK_BYTES = 4096;
  private static final int RING_BYTES = 64 << 20;
  private static final int MAX_COMMIT_BYTES = 16 << 20;
  private static final int HEADER_BYTES = 8;

  record Entry(long story, byte[] batch) {}

  private final FileChannel file;
  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(MAX_COMMIT_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
  private long position;

  RingLog(Path path) throws IOException {
    file = FileChannel.open(path, CREATE, WRITE, DSYNC, direct());
    while (file.position() < RING_BYTES) {
      file.write(buffer.clear());
    }
  }

  /// By reflection, since the compiler's warning about this class cannot be suppressed.
  private static OpenOption direct() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this JDK cannot write past the page cache", e);
    }
  }

  void commit(List<Entry> entries) throws IOException {
    buffer.clear().position(HEADER_BYTES);
    for (Entry entry : entries) {
      buffer.putLong(entry.story()).putInt(entry.batch().length).put(entry.batch());
    }
    int used = buffer.position();
    var checksum = new CRC32C();
    checksum.update(buffer.flip().position(HEADER_BYTES));
    buffer.putInt(0, used).putInt(4, (int) checksum.getValue());
    buffer.clear().limit(Math.ceilDiv(used, BLOCK_BYTES) * BLOCK_BYTES);
    if (position + buffer.limit() > RING_BYTES) {
      position = 0;
    }
    while (buffer.hasRemaining()) {
      position += file.write(buffer, position);
    }
  }
}
