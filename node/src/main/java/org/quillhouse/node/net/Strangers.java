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

/// The connections to a port that have not shown who they are, and which of them makes way when
/// there are too many: the oldest from the address that has the most.
///
/// So a flood pushes out only its own, and no address has a quota, which a load balancer with the
/// whole desk behind it would exceed. One thread calls it, and any may ask its size. Making way
/// looks at each address once.
final class Strangers<T> {
  private final int limit;
  private final Consumer<T> pushOut;
  private final Map<T, InetAddress> addresses = new HashMap<>();
  private final Map<InetAddress, SequencedSet<T>> byAddress = new LinkedHashMap<>();
  private volatile int size;

  Strangers(int limit, Consumer<T> pushOut) {
    this.limit = limit;
    this.pushOut = pushOut;
  }

  /// Adds it as the youngest, also if it is here already.
  void add(T stranger, Channel socket) {
    remove(stranger);
    if (size >= limit) {
      T oldest =
          Collections.max(byAddress.values(), Comparator.comparingInt(SequencedSet::size))
              .getFirst();
      remove(oldest);
      pushOut.accept(oldest);
    }
    // A socket that is already broken may have no address, and is about to be removed.
    InetAddress address =
        socket.remoteAddress() instanceof InetSocketAddress remote
            ? remote.getAddress()
            : InetAddress.getLoopbackAddress();
    addresses.put(stranger, address);
    byAddress.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(stranger);
    size = addresses.size();
  }

  boolean remove(T stranger) {
    InetAddress address = addresses.remove(stranger);
    if (address == null) {
      return false;
    }
    SequencedSet<T> fellows = Objects.requireNonNull(byAddress.get(address));
    fellows.remove(stranger);
    if (fellows.isEmpty()) {
      byAddress.remove(address);
    }
    size = addresses.size();
    return true;
  }

  List<T> all() {
    return List.copyOf(addresses.keySet());
  }

  int size() {
    return size;
  }
}
