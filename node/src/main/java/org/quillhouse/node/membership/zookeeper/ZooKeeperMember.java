package org.quillhouse.node.membership.zookeeper;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.sync.Member;

/// An embedded ZooKeeper server, from one start to its stop, with a fixed list of fellow members.
/// It has threads of its own; the [ZooKeeperSupervisor]'s thread calls it, and any may ask how it
/// stands.
final class ZooKeeperMember extends QuorumPeerMain implements AutoCloseable {
  /// For clients, for a leader's followers, and for elections.
  private static final int PORTS = 3;

  private final FileTxnSnapLog files;
  private final Thread thread;
  private volatile @Nullable Exception failure;

  ZooKeeperMember(NodeConfig config, List<Member> zooKeeperHosts, Path folder)
      throws IOException, QuorumPeerConfig.ConfigException {
    checkPortsAreFree(config);
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("myid"), ZooKeeperSettings.serverId(config.self()) + "\n");
    var settings = new QuorumPeerConfig();
    settings.parseProperties(ZooKeeperSettings.member(config, zooKeeperHosts, folder));
    files = new DurableSnapLog(folder);
    thread = Thread.ofPlatform().name("zookeeper").daemon().unstarted(() -> run(settings));
  }

  /// ZooKeeper opens selectors and starts threads before it binds, and frees none if that fails. It
  /// binds the second port only once it is elected, and would then lead nobody.
  private static void checkPortsAreFree(NodeConfig config) throws IOException {
    NodeAddress clients = ZooKeeperSettings.clientAddress(config.self());
    for (int port = clients.port(); port < clients.port() + PORTS; port++) {
      try (var probe = new ServerSocket()) {
        probe.setReuseAddress(true);
        probe.bind(clients.listeningAt(port));
      } catch (BindException e) {
        throw new BindException("port " + port + ": " + e.getMessage());
      }
    }
  }

  void start() {
    // ZooKeeper answers some troubles by ending the process, which would end everybody's typing.
    ServiceUtils.setSystemExitProcedure(
        status -> failure = new IllegalStateException("it gave up with status " + status));
    thread.start();
  }

  private void run(QuorumPeerConfig settings) {
    try {
      runFromConfig(settings);
      failure = new IllegalStateException("it stopped");
    } catch (Exception e) {
      failure = e;
    }
  }

  @Nullable Exception failure() {
    return failure;
  }

  /// Whether it failed because it could not load its files.
  boolean isDamaged() {
    return failure instanceof RuntimeException e
        && e.getCause() instanceof IOException cause
        && !(cause instanceof SocketException);
  }

  /// Whether it is part of a majority, and takes clients.
  boolean isServing() {
    ZooKeeperServer server = quorumPeer == null ? null : quorumPeer.getActiveServer();
    return server != null && server.isRunning();
  }

  /// Its clients, and whoever else has dialled their port, while it serves.
  int connections() {
    ZooKeeperServer server = quorumPeer == null ? null : quorumPeer.getActiveServer();
    return server == null ? 0 : server.getNumAliveConnections();
  }

  /// Drops the election's connections, which are then dialled anew. After a silent cut, TCP's own
  /// back-off would keep them useless for tens of seconds.
  void redial() {
    QuorumCnxManager connections = quorumPeer == null ? null : quorumPeer.getQuorumCnxManager();
    if (connections != null && quorumPeer.getPeerState() == QuorumPeer.ServerState.LOOKING) {
      connections.softHalt();
    }
  }

  long acceptedEpoch() throws IOException {
    return quorumPeer == null ? 0 : quorumPeer.getAcceptedEpoch();
  }

  /// How far it has got, once it has loaded its files and has anything.
  OptionalLong lastZxid() {
    long zxid = quorumPeer instanceof Peer peer ? peer.lastZxid() : 0;
    return zxid > 0 ? OptionalLong.of(zxid) : OptionalLong.empty();
  }

  @Override
  protected QuorumPeer getQuorumPeer() throws SaslException {
    return new Peer(files);
  }

  private static final class Peer extends QuorumPeer {
    private final FileTxnSnapLog files;

    Peer(FileTxnSnapLog files) throws SaslException {
      this.files = files;
    }

    /// ZooKeeper's own has opened no file yet.
    @Override
    public void setTxnFactory(FileTxnSnapLog unused) {
      super.setTxnFactory(files);
    }

    /// A TLS connection counts only after its handshake. ZooKeeper's property for this limit is
    /// read before the port knows that it is secure, and does nothing.
    @Override
    public void setSecureCnxnFactory(@Nullable ServerCnxnFactory port) {
      if (port instanceof NettyServerCnxnFactory netty) {
        netty.setOutstandingHandshakeLimit(ZooKeeperSettings.MAX_CLIENTS / 2);
      }
      super.setSecureCnxnFactory(port);
    }

    /// It counts what is logged and not yet applied, which a leader may have acknowledged. The
    /// peer's own `getLastLoggedZxid` does not, and would load the files on the asker's thread.
    long lastZxid() {
      ZKDatabase data = getZkDb();
      return data != null && data.isInitialized()
          ? Math.max(data.getDataTreeLastProcessedZxid(), getTxnFactory().getLastLoggedZxid())
          : 0;
    }
  }

  @Override
  public void close() {
    try {
      // A server that is still starting may miss the first request.
      do {
        super.close();
      } while (!thread.join(Duration.ofSeconds(1)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
