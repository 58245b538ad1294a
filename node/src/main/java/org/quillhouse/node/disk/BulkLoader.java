package org.quillhouse.node.disk;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.node.env.Disk;

/// Fills the store of a node that is not running, a few megabytes to an fsync. For one thread.
public final class BulkLoader implements AutoCloseable {
  private static final int FULL_BYTES = 4 << 20;

  private final NodeConfig config;
  private final DataFolder folder;
  private final RocksStore store;
  private final List<Disk.Change> unwritten = new ArrayList<>();
  private long unwrittenBytes;

  public BulkLoader(NodeConfig config) {
    this.config = config;
    folder = DataFolder.claim(config);
    store = folder.openStore();
  }

  public boolean hasAny(byte[] prefix) {
    return store.read(prefix, Iterator::hasNext);
  }

  public void add(List<Disk.Change> changes) {
    for (Disk.Change change : changes) {
      unwritten.add(change);
      unwrittenBytes += change instanceof Disk.Put put ? put.key().length + put.value().length : 0;
    }
    if (unwrittenBytes >= FULL_BYTES) {
      flush();
    }
  }

  /// Returns once all that was added is durable.
  public void flush() {
    try {
      store.write(unwritten);
    } catch (StoreException e) {
      throw new SetupException("cannot write to " + config.data(), e);
    }
    unwritten.clear();
    unwrittenBytes = 0;
  }

  @Override
  public void close() {
    store.close();
    folder.close();
  }
}
