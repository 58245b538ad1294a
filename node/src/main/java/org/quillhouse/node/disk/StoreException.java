package org.quillhouse.node.disk;

import java.io.IOException;
import org.quillhouse.text.codec.MalformedException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// The store could not do what it was asked.
final class StoreException extends RuntimeException {
  private final boolean damaged;
  private final boolean full;

  StoreException(RocksDBException cause) {
    super(cause.getMessage(), cause);
    Status status = cause.getStatus();
    damaged =
        (status != null && status.getCode() == Status.Code.Corruption)
            || String.valueOf(cause.getMessage()).contains("No such file or directory");
    full = status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  StoreException(MalformedException cause) {
    super("its journal is damaged: " + cause.getMessage(), cause);
    damaged = true;
    full = false;
  }

  StoreException(IOException cause) {
    super(cause.toString(), cause);
    damaged = false;
    full = false;
  }

  /// Whether something that is on the disk could not be read, as opposed to a write that failed.
  boolean isBadRead() {
    return damaged || String.valueOf(getMessage()).contains("While pread");
  }

  /// Whether the disk is full, which casts no doubt on what is on it.
  boolean isFull() {
    return full;
  }

  /// Whether the store's own files are wrong or missing, so that trying again would not help. A
  /// full disk or a lack of permission is not damage.
  boolean isDamage() {
    return damaged;
  }
}
