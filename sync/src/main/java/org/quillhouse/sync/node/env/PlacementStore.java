package org.quillhouse.sync.node.env;

import java.util.function.Consumer;
import org.quillhouse.sync.Placement;

/// Where changes of placement are put in order (R13): ZooKeeper, in production.
public interface PlacementStore {
  /// Writes `next` if the shard's entry is `expected`, has a lower number than that, or is missing.
  /// Then tells `holds`, on the node's thread, what the entry now is. While ZooKeeper cannot be
  /// reached it may answer late or never.
  void compareAndSet(Placement expected, Placement next, Consumer<Placement> holds);
}
