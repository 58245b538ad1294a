package org.quillhouse.node.orders;

import java.nio.ByteBuffer;
import java.util.List;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.node.env.Disk;

/// The latest of the [Rebuilds] that the store was in use for. The node's orders say that too, but
/// they stay in the data folder when only the store is given up and put back.
public final class StoreRebuildNumber {
  private static final byte[] KEY = {'r'};

  private final RocksDisk disk;
  private long number;

  public StoreRebuildNumber(RocksDisk disk) {
    this.disk = disk;
    number =
        disk.readNow(
            KEY, it -> it.hasNext() ? ByteBuffer.wrap(it.next().value()).getLong() : Rebuilds.NONE);
  }

  public synchronized long get() {
    return number;
  }

  public synchronized void raiseTo(long rebuild) {
    if (rebuild > number) {
      number = rebuild;
      byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(rebuild).array();
      disk.write(List.of(new Disk.Put(KEY, value)), () -> {});
    }
  }
}
