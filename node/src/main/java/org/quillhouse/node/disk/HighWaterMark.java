package org.quillhouse.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalLong;

/// How many writes a store has fsynced, kept in a file beside it. A log that is cut short or
/// deleted leaves no other trace, so a store with fewer writes than its mark has lost some.
///
/// The mark is set after each write's fsync and before that write is reported. It is not fsynced
/// itself, so it costs one system call. After a power cut it may be behind, but it is never ahead.
/// For one thread at a time.
final class HighWaterMark implements AutoCloseable {
  private static final String FILE = "writes";

  /// The count and its complement, so that a damaged mark is not believed.
  private static final int BYTES = 2 * Long.BYTES;

  private final FileChannel file;

  HighWaterMark(Path store) throws IOException {
    file = FileChannel.open(store.resolve(FILE), CREATE, WRITE);
  }

  /// Empty if the mark is missing or damaged.
  static OptionalLong read(Path store) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(FileTrees.readUnlessDamaged(store.resolve(FILE)));
    return bytes.remaining() >= BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES)
        ? OptionalLong.of(bytes.getLong(0))
        : OptionalLong.empty();
  }

  void set(long writes) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(writes).putLong(~writes).flip();
    while (bytes.hasRemaining()) {
      file.write(bytes, bytes.position());
    }
  }

  /// For a count that may be lower than the last, which a power cut must not bring back.
  void reset(long writes) throws IOException {
    set(writes);
    file.force(true);
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
