package org.quillhouse.node.net.client;

/// Keeps a busy story's readers from filling their load balancer, which pays by the packet. Each
/// gets at most one write in 20 ms, about as often as its screen is drawn.
///
/// A laptop that has just spoken is waiting for an answer, and is not paced. Nor is the first write
/// after a pause, so a quiet story loses nothing. Called on the connection's I/O loop.
final class ProxyPacing {
  private static final long GAP_NANOS = 20_000_000;
  private static final long ANSWER_NANOS = 250_000_000;

  private long heardAtNanos;
  private long wroteAtNanos;

  ProxyPacing(long nowNanos) {
    heardAtNanos = nowNanos;
    wroteAtNanos = nowNanos;
  }

  void onHeard(long nowNanos) {
    heardAtNanos = nowNanos;
  }

  void onWrite(long nowNanos) {
    wroteAtNanos = nowNanos;
  }

  /// How long the next write must wait.
  long waitNanos(long nowNanos) {
    return nowNanos - heardAtNanos < ANSWER_NANOS
        ? 0
        : Math.max(0, wroteAtNanos + GAP_NANOS - nowNanos);
  }
}
