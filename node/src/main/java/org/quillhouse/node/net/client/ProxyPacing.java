package org.quillhouse.node.net.client;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;

/// Keeps a busy story's readers from filling their load balancer, with Nagle's algorithm.
///
/// A balancer pays by the packet, and the node cannot see its queue. With Nagle's algorithm a
/// connection has one small packet under way, and what is written meanwhile joins the next. That
/// costs nothing while the balancer keeps up, and batches exactly as much as is needed when it does
/// not. But a kernel that has lately sent data delays its acknowledgements, so the algorithm is off
/// for a laptop that has just spoken. Called on the connection's I/O loop.
final class ProxyPacing {
  private static final long QUIET_NANOS = 1_000_000_000;

  private final ChannelConfig socket;
  private long heardAtNanos = System.nanoTime();
  private boolean isPaced;

  ProxyPacing(ChannelConfig socket) {
    this.socket = socket;
  }

  void onHeard() {
    heardAtNanos = System.nanoTime();
    setPaced(false);
  }

  void beforeWrite() {
    if (!isPaced && System.nanoTime() - heardAtNanos > QUIET_NANOS) {
      setPaced(true);
    }
  }

  private void setPaced(boolean paced) {
    if (isPaced != paced) {
      isPaced = paced;
      try {
        socket.setOption(ChannelOption.TCP_NODELAY, !paced);
      } catch (ChannelException _) {
        // The socket has closed, which its loop will soon hear of.
      }
    }
  }
}
