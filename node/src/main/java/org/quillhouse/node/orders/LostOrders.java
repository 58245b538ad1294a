package org.quillhouse.node.orders;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.feature.ClusterView;

/// Remembers, in the file `orders-lost`, that this node could read neither of its files of orders.
/// It soon writes whole ones again from any peer's, which may lack a revocation. So until it has
/// heard from two racks (R9), no operator can vouch for its folder. Any thread but the core's may
/// call it.
public final class LostOrders {
  private static final Duration CHECK_TIME = Duration.ofSeconds(1);

  private final Path file;

  public LostOrders(Path data) {
    file = data.resolve("orders-lost");
  }

  /// Call it before the damaged files can be overwritten.
  public void note() {
    try {
      DurableFiles.write(file, "");
    } catch (IOException e) {
      throw new SetupException("cannot write " + file, e);
    }
  }

  /// Deletes the file once the news of two racks is on this disk.
  public void forgetOnceHeard(String self, CoreLoop core, ClusterView node, GossipMap orders) {
    if (Files.exists(file)) {
      core.chores()
          .start(
              "regaining lost orders", CHECK_TIME, () -> forgetIfHeard(self, core, node, orders));
    }
  }

  public void refuseTrust() {
    if (Files.exists(file)) {
      throw new HttpProblem(
          409,
          "This node has lost its revocations and archivings, and must first hear from nodes in two"
              + " racks. To go on without, delete "
              + file
              + ", run this again, and then repeat each revocation and archiving.");
    }
  }

  private Chores.Next forgetIfHeard(String self, CoreLoop core, ClusterView node, GossipMap orders)
      throws InterruptedException, CoreBusyException, IOException {
    if (core.ask(node::hasHadNewsFromTwoRacks)
        && orders.put(Map.of(), it -> it.contains(self), CHECK_TIME).contains(self)) {
      Files.deleteIfExists(file);
    }
    return Files.exists(file) ? Chores.Next.AGAIN : Chores.Next.DONE;
  }
}
