package org.quillhouse.sync.node.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.protocol.ClusterReply.Load;

/// What each node, this one included, last said of its [Load]. It only steers laptops, so a stale
/// one costs time and nothing else. For the node's thread.
public final class NodeLoads {
  /// Time enough for all of a node's laptops to return to it.
  private static final int LATELY_MILLIS = 30_000;

  private final NodeContext context;
  private final Collection<Peer> peers;
  private final Map<String, Load> loads = new HashMap<>();
  private final Map<String, Long> slowAtMillis = new HashMap<>();

  /// @param peers a view that stays up to date
  NodeLoads(NodeContext context, Collection<Peer> peers) {
    this.context = context;
    this.peers = peers;
  }

  public Load of(String node) {
    return loads.getOrDefault(node, Load.WELL);
  }

  /// Whether the node lacks some of its share, or did lately.
  public boolean wasSlowLately(String node) {
    return slowAtMillis.containsKey(node);
  }

  public boolean wasAnySlowLately() {
    return !slowAtMillis.isEmpty();
  }

  /// The median of the other nodes' lags. It is huge if half of them have no room or do not answer,
  /// and after a blackout, when all are slow but not in the same seconds.
  public long othersLagMillis() {
    int[] lags =
        peers.stream()
            .filter(Peer::hasAddress)
            .mapToInt(this::lagMillisIfItHasRoom)
            .sorted()
            .toArray();
    return lags.length == 0 || context.jointStart().isRecent()
        ? Integer.MAX_VALUE
        : Math.max(Load.LEAST_LAG_MILLIS, lags[lags.length / 2]);
  }

  /// Called each second.
  public void sweep(Load own) {
    long now = context.clock().nowMillis();
    set(context.name(), own);
    loads.forEach((node, load) -> {
      if (!load.isWhole()) {
        slowAtMillis.put(node, now);
      }
    });
    slowAtMillis.values().removeIf(atMillis -> now - atMillis > LATELY_MILLIS);
  }

  private int lagMillisIfItHasRoom(Peer peer) {
    Load load = of(peer.name());
    return peer.isAnswering() && load.hasRoom() ? load.lagMillis() : Integer.MAX_VALUE;
  }

  void set(String node, Load load) {
    loads.put(node, load);
  }
}
