package org.quillhouse.node.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.quillhouse.node.membership.HelixLayout.CLUSTER;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.helix.HelixManager;
import org.apache.helix.InstanceType;
import org.apache.helix.manager.zk.ZKHelixManager;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One of Helix's own connections to a session's member of ZooKeeper. The membership thread calls
/// it.
///
/// If that member falls silent, Helix takes up to a minute to connect or to disconnect. So a thread
/// of its own does both, and is left to finish alone while the node joins through another member.
final class HelixConnection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HelixConnection.class);

  private static final int POLL_MILLIS = 200;

  /// Enough for Helix to stop its own threads, after a second's wait for the connection.
  private static final Duration CLOSING = Duration.ofMillis(1_500);

  private final ZooKeeperSession session;
  private final CompletableFuture<HelixManager> connected = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final Thread thread;

  HelixConnection(String name, InstanceType type, ZooKeeperSession session) {
    this.session = session;
    thread = Thread.ofPlatform().name("helix-connection").daemon().start(() -> run(name, type));
  }

  /// Waits until it is connected, and throws if it has lost its connection or the session is over.
  HelixManager await() throws ExecutionException, InterruptedException {
    while (!session.isBroken()) {
      try {
        HelixManager manager = connected.get(POLL_MILLIS, MILLISECONDS);
        if (manager.isConnected()) {
          return manager;
        }
        break;
      } catch (TimeoutException _) {
        // The session may have broken meanwhile.
      }
    }
    throw new IllegalStateException("Helix lost its connection");
  }

  @Override
  public void close() {
    closed.complete(true);
    try {
      thread.join(CLOSING);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(String name, InstanceType type) {
    try {
      var manager = new ZKHelixManager(CLUSTER, name, type, "" + session.server());
      try {
        if (!closed.isDone()) {
          manager.connect();
          connected.complete(manager);
          closed.join();
        }
      } finally {
        manager.disconnect();
      }
    } catch (Exception e) {
      connected.completeExceptionally(e);
      LOG.debug("A connection of Helix's ended badly", e);
    }
  }
}
