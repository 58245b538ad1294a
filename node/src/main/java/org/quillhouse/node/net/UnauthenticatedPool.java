package org.quillhouse.node.net;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;

/// A bounded set of a port's unauthenticated connections. When it is full, it evicts the oldest
/// connection of the origin that has the most. An origin is the user, if a request has had a token,
/// and otherwise the address.
///
/// So a flood evicts only its own connections. There is no limit for each address, since a load
/// balancer with the whole desk behind it would exceed one. One thread calls it, and any may ask
/// its size. An eviction costs O(origins).
public final class UnauthenticatedPool<T> {
  /// The most that the public port keeps.
  public static final int MAX_CLIENTS = 4096;

  /// The most that the port for other nodes keeps.
  public static final int MAX_PEERS = 256;

  private final int limit;
  private final Consumer<T> evict;
  private final Map<T, Object> origins = new HashMap<>();
  private final Map<Object, SequencedSet<T>> byOrigin = new LinkedHashMap<>();
  private volatile int size;

  public UnauthenticatedPool(int limit, Consumer<T> evict) {
    this.limit = limit;
    this.evict = evict;
  }

  public static InetAddress addressOf(Channel socket) {
    // A socket that is already broken may have no address, and is about to be removed.
    return socket.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getAddress()
        : InetAddress.getLoopbackAddress();
  }

  /// Adds it as the youngest, also if it is here already.
  public void add(T connection, Object origin) {
    remove(connection);
    if (size >= limit) {
      T oldest =
          Collections.max(byOrigin.values(), Comparator.comparingInt(SequencedSet::size))
              .getFirst();
      remove(oldest);
      evict.accept(oldest);
    }
    origins.put(connection, origin);
    byOrigin.computeIfAbsent(origin, _ -> new LinkedHashSet<>()).add(connection);
    size = origins.size();
  }

  public boolean remove(T connection) {
    Object origin = origins.remove(connection);
    if (origin == null) {
      return false;
    }
    SequencedSet<T> sameOrigin = Objects.requireNonNull(byOrigin.get(origin));
    sameOrigin.remove(connection);
    if (sameOrigin.isEmpty()) {
      byOrigin.remove(origin);
    }
    size = origins.size();
    return true;
  }

  public List<T> all() {
    return List.copyOf(origins.keySet());
  }

  public int size() {
    return size;
  }
}
