package org.quillhouse.node.net.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.DropCounters;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.Tls;
import org.quillhouse.node.net.Transport;
import org.quillhouse.node.net.UnauthenticatedPool;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Receiver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's second port, and its calls to other nodes' second ports. The core is given a caller
/// only once it has proved itself. Called on the core's thread, except for [#listen].
public final class PeerNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
  private static final int HANDSHAKE_MILLIS = 10_000;
  private static final int QUIET_MILLIS = 10_000;

  /// Few reads in a row, so that a shard being copied does not keep other nodes waiting.
  private static final int READS_IN_A_ROW = 2;

  private static final int MAX_READ_BYTES = 64 << 10;

  private final CoreLoop core;
  private final NodeConfig config;
  private final @Nullable Tls tls;
  private final DropCounters drops;

  private final HostResolver hostResolver;
  private final Gossip gossip = new Gossip();
  private final UnauthenticatedPool<PeerConnection> unproven =
      new UnauthenticatedPool<>(
          UnauthenticatedPool.MAX_PEERS, peer -> peer.drop(DropReason.CROWDED));
  private final Set<PeerConnection> open = new HashSet<>();
  private final Map<PeerConnection, PeerHandshake> handshakes = new HashMap<>();
  private @Nullable EventLoop bulkLoop;
  private long nextWarningMillis;
  private boolean sweeping;

  public PeerNetwork(CoreLoop core, NodeConfig config, @Nullable Tls tls, DropCounters drops) {
    this.core = core;
    this.config = config;
    this.tls = tls;
    this.drops = drops;

    this.hostResolver = new HostResolver(core);
  }

  /// Blocks until it has the port, and throws if it cannot have it.
  public void listen(Function<Connection, Receiver> accept) {
    NodeAddress address = config.address();
    Transport.listen(
        core.eventLoop(), address, address.peerPort(), socket -> onAccepted(socket, accept));
  }

  /// Has `reader` hear other nodes' gossip. A link on which it returns false is closed. It must be
  /// called before [#listen].
  public void readGossip(Predicate<byte[]> reader) {
    gossip.setReader(reader);
  }

  /// Replaces this node's gossip message, which every other node gets now or when it next connects.
  public void post(byte[] gossipMessage) {
    gossip.set(gossipMessage);
    open.stream().filter(PeerConnection::isEstablished).toList().forEach(gossip::tell);
  }

  /// Ends every link whose key has left the ring, and one of its own calls whose key no longer
  /// signs. Call it now and then, so that links are dialled anew one by one, and not all at the
  /// drop.
  ///
  /// @return whether no link has a key that has left the ring
  public boolean followRing() {
    KeyRing ring = config.secret().ring();
    var dropped = new ArrayList<>(handshakes.entrySet());
    dropped.removeIf(it -> ring.keys().contains(it.getValue().key()));
    dropped.stream().map(Map.Entry::getKey).toList().forEach(PeerConnection::hangUp);
    handshakes.entrySet().stream()
        .filter(it -> it.getValue().isOfCaller() && !it.getValue().key().equals(ring.signing()))
        .map(Map.Entry::getKey)
        .findFirst()
        .ifPresent(PeerConnection::hangUp);
    return dropped.isEmpty();
  }

  /// What waits to go to other nodes.
  public long queuedBytes() {
    return open.stream().mapToLong(PeerConnection::queuedBytes).sum();
  }

  /// Callers that have not yet proved to be nodes. Any thread may ask.
  public int unproven() {
    return unproven.size();
  }

  int links() {
    return open.size();
  }

  @Override
  public Connection dial(String url, Receiver receiver) {
    NodeAddress address;
    Channel socket;
    try {
      address = NodeAddress.of(url);
      socket = Transport.newSocket();
    } catch (IllegalArgumentException | ChannelException e) {
      warn("Cannot call " + url, e);
      return new FailedDial(core, receiver);
    }
    var peer = new PeerConnection(core, socket, gossip, drops, this::bulkLoop);
    peer.setReceiver(receiver);
    if (tls != null) {
      socket.pipeline().addLast(tls.toNode(address));
    }
    register(
        peer,
        new PeerHandshake(
            PeerHandshake.Side.CALLER, config.secret(), config.clusterId(), url, peer::onProven),
        url);
    hostResolver.resolve(address, host -> connect(peer, url, host, address.peerPort()));
    return peer;
  }

  private void connect(PeerConnection peer, String url, @Nullable InetAddress host, int port) {
    Channel socket = peer.channel();
    if (host == null) {
      socket.close();
      return;
    }
    // Calls come from the node's own address, so that a firewall can tell nodes on one machine
    // apart.
    InetSocketAddress from =
        config
            .address()
            .literal()
            .filter(own -> own.getClass() == host.getClass())
            .filter(own -> own.isLoopbackAddress() == host.isLoopbackAddress())
            .map(own -> new InetSocketAddress(own, 0))
            .orElse(null);
    socket
        .connect(new InetSocketAddress(host, port), from)
        .addListener(connected -> {
          if (connected.isSuccess()) {
            peer.onPickedUp();
            watchHandshake(socket, url);
          } else {
            socket.close();
          }
        });
  }

  private void onAccepted(Channel socket, Function<Connection, Receiver> accept) {
    var peer = new PeerConnection(core, socket, gossip, drops, this::bulkLoop);
    unproven.add(peer, UnauthenticatedPool.addressOf(socket));
    if (tls != null) {
      socket.pipeline().addLast(tls.fromNode());
    }
    Runnable whenProven =
        () -> {
          if (unproven.remove(peer)) {
            peer.onProven();
            core.guard(() -> peer.setReceiver(accept.apply(peer)));
          }
        };
    String who = "a caller at " + socket.remoteAddress();
    watchHandshake(socket, who);
    register(
        peer,
        new PeerHandshake(
            PeerHandshake.Side.LISTENER,
            config.secret(),
            config.clusterId(),
            config.self().url(),
            whenProven),
        who);
    if (!sweeping) {
      sweeping = true;
      sweep(unproven.all());
    }
  }

  /// Most nodes never need it.
  private EventLoop bulkLoop() {
    if (bulkLoop == null) {
      bulkLoop =
          new SingleThreadIoEventLoop(
              null, new DefaultThreadFactory("bulk-io", true), Transport.handlers());
    }
    return bulkLoop;
  }

  // One timer serves all callers, so a flood of them leaves nothing behind.
  private void sweep(List<PeerConnection> waiting) {
    core.schedule(
        HANDSHAKE_MILLIS / 2,
        () -> {
          waiting.stream()
              .filter(peer -> !peer.isProven())
              .forEach(peer -> peer.drop(DropReason.TOO_SLOW));
          sweeping = unproven.size() > 0;
          if (sweeping) {
            sweep(unproven.all());
          }
        });
  }

  private void register(PeerConnection peer, PeerHandshake handshake, String who) {
    Channel socket = peer.channel();
    Transport.tune(socket, MAX_READ_BYTES, READS_IN_A_ROW);
    socket.pipeline().addLast(handshake, peer.newDecoder(cause -> onError(who, cause)));
    open.add(peer);
    handshakes.put(peer, handshake);
    socket.closeFuture().addListener(_ -> forget(peer));
    core.eventLoop().register(socket);
  }

  /// Any thread, since a link for bulk closes on its own.
  private void forget(PeerConnection peer) {
    if (!core.eventLoop().inEventLoop()) {
      core.execute(() -> forget(peer));
      return;
    }
    open.remove(peer);
    handshakes.remove(peer);
    unproven.remove(peer);
  }

  // Only for a socket that has connected: one that never did fails its handshake too.
  private void watchHandshake(Channel socket, String who) {
    SslHandler secure = socket.pipeline().get(SslHandler.class);
    if (secure != null) {
      secure
          .handshakeFuture()
          .addListener(shaken -> {
            if (shaken.cause() instanceof SSLException refused
                && !(refused instanceof SslHandshakeTimeoutException)) {
              onUnproven(who, refused);
            }
          });
    }
  }

  // A reset or a refusal is everyday, and the core reports whom it cannot reach.
  private void onError(String who, Throwable cause) {
    if (Tls.isOverload(cause)) {
      drops.add(DropReason.CROWDED);
    } else if (cause instanceof DecoderException) {
      onUnproven(who, cause);
    }
  }

  private void onUnproven(String who, Throwable cause) {
    drops.add(DropReason.UNPROVEN);
    warn("Hung up on " + who, cause);
  }

  private void warn(String what, Throwable cause) {
    if (core.nowMillis() >= nextWarningMillis) {
      nextWarningMillis = core.nowMillis() + QUIET_MILLIS;

      Throwable root = cause;
      while (root.getCause() != null && root.getCause().getMessage() != null) {
        root = root.getCause();
      }
      // A TLS error may quote all that the other side sent.
      LOG.warn("{}: {}", what, String.valueOf(root.getMessage()).replaceAll(": [0-9a-f]{16,}", ""));
    }
  }
}
