package org.quillhouse.node.membership.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeAddress;

/// One unbroken connection to one member of ZooKeeper, whose entries it reads and writes as JSON.
///
/// It is never resumed. ZooKeeper may have been wiped or rolled back during any break, however
/// short, and would not say so; starting afresh each time makes those the ordinary case. The
/// membership thread calls it, and every call blocks.
public final class ZooKeeperSession implements AutoCloseable {
  private static final int DIAL_MILLIS = 1_000;

  /// More than there are nodes, each of which may get in first once.
  private static final int MAX_TRIES = 100;

  private final NodeAddress server;
  private final CountDownLatch connected = new CountDownLatch(1);
  private final Runnable onBreak;
  private final Client client;
  private volatile boolean broken;

  private ZooKeeperSession(NodeAddress server, int timeoutMillis, Runnable onBreak)
      throws IOException {
    this.server = server;
    this.onBreak = onBreak;
    this.client = new Client(server.toString(), timeoutMillis, this::onState);
  }

  /// Empty if `server` is not there, or is not part of a majority.
  public static Optional<ZooKeeperSession> open(
      NodeAddress server, int timeoutMillis, Runnable onBreak) throws InterruptedException {
    ZooKeeperSession session;
    // ZooKeeper's client does not report a refused connection, so ask first.
    try (var probe = new Socket()) {
      probe.connect(new InetSocketAddress(server.host(), server.port()), DIAL_MILLIS);
      session = new ZooKeeperSession(server, timeoutMillis, onBreak);
    } catch (IOException _) {
      return Optional.empty();
    }
    boolean opened = false;
    try {
      opened = session.connected.await(timeoutMillis / 2, MILLISECONDS);
      return opened ? Optional.of(session) : Optional.empty();
    } finally {
      if (!opened) {
        session.close();
      }
    }
  }

  private void onState(WatchedEvent event) {
    switch (event.getState()) {
      case SyncConnected -> {}
      case SaslAuthenticated -> connected.countDown();
      default -> {
        if (connected.getCount() == 0) {
          broken = true;
          onBreak.run();
        }
      }
    }
  }

  public NodeAddress server() {
    return server;
  }

  /// How far ZooKeeper had got at its last answer.
  public long lastZxid() {
    return client.lastZxid();
  }

  public boolean isBroken() {
    return broken;
  }

  /// Tells `changed`, on ZooKeeper's thread, the path of each entry at or under `path` that
  /// changes.
  public void watch(String path, Consumer<String> changed)
      throws KeeperException, InterruptedException {
    client.addWatch(
        path,
        event -> Optional.ofNullable(event.getPath()).ifPresent(changed),
        AddWatchMode.PERSISTENT_RECURSIVE);
  }

  public boolean exists(String path) throws KeeperException, InterruptedException {
    return client.exists(path, false) != null;
  }

  public List<String> children(String path) throws KeeperException, InterruptedException {
    return client.getChildren(path, false);
  }

  public <T> Optional<T> read(String path, Class<T> type)
      throws KeeperException, InterruptedException {
    return read(path, type, new Stat());
  }

  private <T> Optional<T> read(String path, Class<T> type, Stat stat)
      throws KeeperException, InterruptedException {
    try {
      return Optional.of(Json.MAPPER.readValue(client.getData(path, false, stat), type));
    } catch (KeeperException.NoNodeException _) {
      return Optional.empty();
    }
  }

  /// Changes an entry by compare-and-set, and returns what it then holds. Throws if it keeps
  /// losing, so that the node goes on to another member: this one may not have what its leader has.
  public <T> T update(String path, Class<T> type, Function<Optional<T>, T> change)
      throws KeeperException, InterruptedException {
    for (int tries = 1; ; tries++) {
      var stat = new Stat();
      Optional<T> held = read(path, type, stat);
      T next = change.apply(held);
      try {
        if (held.isEmpty()) {
          create(path, next, CreateMode.PERSISTENT);
        } else if (!held.get().equals(next)) {
          client.setData(path, Json.MAPPER.writeValueAsBytes(next), stat.getVersion());
        }
        return next;
      } catch (KeeperException.NodeExistsException | KeeperException.BadVersionException e) {
        // Somebody else wrote first, so look again.
        if (tries == MAX_TRIES) {
          throw e;
        }
      }
    }
  }

  /// Makes an entry, unless there is one already.
  public boolean tryCreate(String path, Object value, CreateMode mode)
      throws KeeperException, InterruptedException {
    try {
      create(path, value, mode);
      return true;
    } catch (KeeperException.NodeExistsException _) {
      return false;
    }
  }

  private void create(String path, Object value, CreateMode mode)
      throws KeeperException, InterruptedException {
    // The server takes no request at all from a client that has not proved itself.
    client.create(path, Json.MAPPER.writeValueAsBytes(value), OPEN_ACL_UNSAFE, mode);
  }

  /// Deletes an entry, if there is one, and all below it.
  public void delete(String path) throws KeeperException, InterruptedException {
    if (exists(path)) {
      ZKUtil.deleteRecursive(client, path);
    }
  }

  /// Does not wait: closing a session with a server that is paused takes a whole timeout.
  @Override
  public void close() {
    Thread.ofPlatform().name("goodbye").daemon().start(this::closeClient);
  }

  private void closeClient() {
    try {
      client.close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("try") // It is ZooKeeper's `close` that may be interrupted.
  private static final class Client extends ZooKeeper {
    Client(String server, int timeoutMillis, Watcher watcher) throws IOException {
      super(server, timeoutMillis, watcher);
    }

    long lastZxid() {
      return cnxn.getLastZxid();
    }
  }
}
