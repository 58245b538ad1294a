package org.quillhouse.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/// What state a stopped node's store is in. Finding out changes nothing, whereas opening the store
/// for writing deletes a damaged log, and any table that a damaged MANIFEST does not name.
sealed interface StoreCondition {
  /// It has every write that it ever reported, or it is new.
  record Sound() implements StoreCondition {}

  /// It is as it was at some moment, and nothing shows whether that was the last (R16).
  record InDoubt(String reason) implements StoreCondition {}

  /// It is as it was at an earlier moment, and lacks writes that it had reported durable.
  record RolledBack(String reason) implements StoreCondition {}

  /// It cannot be read, or has a hole.
  ///
  /// @param mayPass whether a file gives read errors
  record Damaged(String reason, boolean mayPass) implements StoreCondition {
    Damaged(String reason) {
      this(reason, false);
    }
  }

  /// Replays the store's log, and so takes about as long as opening it.
  ///
  /// @param readsEveryBlock whether to check the tables too, which takes seconds for a gigabyte
  /// @throws StoreException if the trouble is not in the store, as with too many open files
  static StoreCondition of(Path store, boolean readsEveryBlock) throws IOException {
    List<Path> files = Files.isDirectory(store) ? FileTrees.list(store) : List.of();
    if (!Files.exists(store.resolve("CURRENT"))) {
      // RocksDB would take this for a new store, and delete the tables as leftovers.
      return files.stream().anyMatch(file -> file.toString().matches(".*[0-9]\\.(sst|log)"))
          ? new Damaged("its file CURRENT is missing")
          : new Sound();
    }
    try {
      boolean hasLog = files.stream().anyMatch(file -> file.toString().endsWith(".log"));
      return ofExisting(store, hasLog, readsEveryBlock);
    } catch (StoreException e) {
      // RocksDB tells a bad sector from other I/O errors only in the system's own language.
      boolean hasReadErrors = !FileTrees.unreadable(files).isEmpty();
      if (e.isDamage() || hasReadErrors) {
        return new Damaged(String.valueOf(e.getMessage()), hasReadErrors);
      }
      throw e;
    }
  }

  private static StoreCondition ofExisting(Path path, boolean hasLog, boolean readsEveryBlock)
      throws IOException {
    try (RocksStore store = RocksStore.openReadOnlyIfLogIsWhole(path)) {
      return ofOpen(store, HighWaterMark.read(path), hasLog, readsEveryBlock);
    } catch (StoreException e) {
      if (!e.isDamage()) {
        throw e;
      }
    }
    try (RocksStore store = RocksStore.openReadOnly(path)) {
      return ofOpen(store, HighWaterMark.read(path), false, readsEveryBlock);
    }
  }

  private static StoreCondition ofOpen(
      RocksStore store, OptionalLong mark, boolean isLogWhole, boolean readsEveryBlock) {
    if (readsEveryBlock) {
      store.verifyChecksums();
    }
    if (store.hasHole()) {
      return new Damaged("it has its latest writes, but not all that came before them");
    }
    if (mark.isEmpty()) {
      return new InDoubt("its count of writes is missing");
    }
    if (store.writes() < mark.getAsLong()) {
      return new RolledBack(
          "it has %d writes of the %d that it had fsynced"
              .formatted(store.writes(), mark.getAsLong()));
    }
    // A power cut may have torn only the last write, but it may also have left the mark behind.
    return isLogWhole ? new Sound() : new InDoubt("its log is damaged or missing");
  }
}
