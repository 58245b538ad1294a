package org.quillhouse.trials.bench.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.rig.NetworkNamespaces;
import org.quillhouse.trials.faults.rig.Volumes;

/// Gives each of a benchmark's nodes a network and a disk of its own, for the faults that no signal
/// can cause. The process must have been started under [NetworkNamespaces#isolation].
public final class OutageMachines implements AutoCloseable {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long BETWEEN_STALLS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final NetworkNamespaces network;
  private final Path images;
  private final Volumes volumes;
  private volatile boolean areDisksSlow;
  private List<CompletableFuture<Void>> slowing = List.of();

  public OutageMachines(int nodes, Path scratch) throws IOException {
    network = new NetworkNamespaces(nodes);
    images = Files.createTempDirectory(Files.createDirectories(scratch), "quillhouse-disks");
    volumes = new Volumes(images);
  }

  public LocalCluster.Options house(LocalCluster.Options nodes) {
    return nodes
        .hosts(NetworkNamespaces::address)
        .wrapper(node -> {
          volumes.attach(folderOf(node));
          return network.enter(node);
        });
  }

  void losePackets(List<Node> nodes, int percent) {
    network.lose(nodes, percent);
  }

  void slowDisks(List<Node> nodes) {
    areDisksSlow = true;
    slowing =
        nodes.stream()
            .map(node ->
                CompletableFuture.runAsync(
                    () -> stallAgainAndAgain(folderOf(node)), Thread.ofPlatform()::start))
            .toList();
  }

  void heal() {
    areDisksSlow = false;
    slowing.forEach(CompletableFuture::join);
    network.stopLosing();
  }

  /// Call it before the nodes' folders are deleted.
  public void unmount() {
    heal();
    volumes.close();
  }

  @Override
  public void close() {
    network.close();
    Folders.delete(images);
  }

  private void stallAgainAndAgain(Path folder) {
    while (areDisksSlow) {
      volumes.stall(folder);
      LockSupport.parkNanos(STALL_NANOS);
      volumes.release(folder);
      LockSupport.parkNanos(BETWEEN_STALLS_NANOS);
    }
  }

  private static Path folderOf(Node node) {
    return Objects.requireNonNull(node.config().getParent());
  }
}
