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
/// and otherwise the address. Of a balancer's connections, those of the client with the most go
/// first: see [ClientAddress].
///
/// So a flood evicts only its own connections. There is no limit for each address, since a load
/// balancer with the whole cluster behind it would exceed one. One thread calls it, and any may ask
/// its size. An eviction costs O(origins + clients).
public final class UnauthenticatedPool<T> {
  /// The most that the public port keeps before their first request, and again after it.
  public static final int MAX_CLIENTS = 4096;

  /// The most that the port for other nodes keeps.
  public static final int MAX_PEERS = 256;

  private record Place(Object origin, String client) {}

  private static final class Origin<T> {
    final Map<String, SequencedSet<T>> byClient = new LinkedHashMap<>(2);
    int size;
  }

  private final int limit;
  private final Consumer<T> evict;
  private final Map<T, Place> places = new HashMap<>();
  private final Map<Object, Origin<T>> byOrigin = new LinkedHashMap<>();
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
    add(connection, origin, "");
  }

  /// The same, for one of the clients for whom `origin` asks.
  public void add(T connection, Object origin, String client) {
    remove(connection);
    if (size >= limit) {
      Origin<T> largest =
          Collections.max(byOrigin.values(), Comparator.comparingInt(it -> it.size));
      T oldest =
          Collections.max(largest.byClient.values(), Comparator.comparingInt(SequencedSet::size))
              .getFirst();
      remove(oldest);
      evict.accept(oldest);
    }
    places.put(connection, new Place(origin, client));
    Origin<T> own = byOrigin.computeIfAbsent(origin, _ -> new Origin<>());
    own.byClient.computeIfAbsent(client, _ -> new LinkedHashSet<>()).add(connection);
    own.size++;
    size = places.size();
  }

  public boolean remove(T connection) {
    Place place = places.remove(connection);
    if (place == null) {
      return false;
    }
    Origin<T> own = Objects.requireNonNull(byOrigin.get(place.origin()));
    own.byClient.computeIfPresent(
        place.client(), (_, same) -> same.remove(connection) && same.isEmpty() ? null : same);
    if (--own.size == 0) {
      byOrigin.remove(place.origin());
    }
    size = places.size();
    return true;
  }

  public List<T> all() {
    return List.copyOf(places.keySet());
  }

  public int size() {
    return size;
  }
}
