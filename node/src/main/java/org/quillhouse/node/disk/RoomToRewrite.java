package org.quillhouse.node.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongSupplier;

/// Whether a disk can hold the new files of a [RocksStore#dropWhatIsGone] beside the old ones. A
/// write that finds no space stops the node, so that work must never take the last of it. For any
/// thread.
record RoomToRewrite(LongSupplier freeBytes) {
  /// For the log and the flushes of the writes that go on meanwhile.
  static final long RESERVE_BYTES = 48 << 20;

  static RoomToRewrite of(Path folder) {
    return new RoomToRewrite(() -> {
      try {
        return Files.getFileStore(folder).getUsableSpace();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /// What to tell the operator, if there is no room for so many new bytes.
  Optional<String> lackFor(long bytes) {
    long free = freeBytes.getAsLong();
    return free >= bytes + RESERVE_BYTES
        ? Optional.empty()
        : Optional.of(
            "its disk has %d MB free, and rewriting its store needs %d MB"
                .formatted(free >> 20, Math.ceilDiv(bytes + RESERVE_BYTES, 1 << 20)));
  }
}
