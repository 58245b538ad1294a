package org.quillhouse.node.disk;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// RocksDB could not do what it was asked.
final class StoreException extends RuntimeException {
  private final boolean damaged;

  StoreException(RocksDBException cause) {
    super(cause.getMessage(), cause);
    Status status = cause.getStatus();
    damaged =
        (status != null && status.getCode() == Status.Code.Corruption)
            || String.valueOf(cause.getMessage()).contains("No such file or directory");
  }

  /// Whether the store's own files are wrong or missing, so that trying again would not help. A
  /// full disk or a lack of permission is not damage.
  boolean isDamage() {
    return damaged;
  }
}
