package org.quillhouse.node.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.text.Checksum;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/// Fills the store of a node that is not running, a few megabytes to an fsync. It gathers one write
/// while the last is under way, so one thread can keep many disks busy. For one thread.
public final class BulkLoader implements AutoCloseable {
  private static final int FULL_BYTES = 2 << 20;

  private final NodeConfig config;
  private final DataFolder folder;
  private final RocksStore store;
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
  private List<Disk.Change> unwritten = new ArrayList<>();
  private long unwrittenBytes;

  public BulkLoader(NodeConfig config) {
    this.config = config;
    folder = DataFolder.claim(config);
    store = folder.openStore();
    // All stores in a process share these threads, and RocksDB would start just one of each kind.
    for (Priority kind : List.of(Priority.HIGH, Priority.LOW)) {
      Env.getDefault()
          .incBackgroundThreadsIfNeeded(Runtime.getRuntime().availableProcessors(), kind);
    }
  }

  public boolean hasAny(byte[] prefix) {
    return store.read(prefix, Iterator::hasNext);
  }

  /// For stories whose digests have another key than the node's configuration has so far.
  public void noteDigestKey(long key) throws IOException {
    DigestKeyFile.keep(config.data(), new Checksum(key));
  }

  public void add(List<Disk.Change> changes) {
    for (Disk.Change change : changes) {
      unwritten.add(change);
      unwrittenBytes += change instanceof Disk.Put put ? put.key().length + put.value().length : 0;
    }
    if (unwrittenBytes >= FULL_BYTES) {
      beginWrite();
    }
  }

  /// Returns once all that was added is durable.
  public void flush() {
    beginWrite();
    awaitWrite();
  }

  private void beginWrite() {
    awaitWrite();
    List<Disk.Change> changes = unwritten;
    lastWrite = CompletableFuture.runAsync(() -> store.write(changes), writer);
    unwritten = new ArrayList<>();
    unwrittenBytes = 0;
  }

  private void awaitWrite() {
    try {
      lastWrite.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StoreException cause
          ? new SetupException("cannot write to " + config.data(), cause)
          : e;
    }
  }

  @Override
  public void close() {
    writer.close();
    store.close();
    folder.close();
  }
}
