package org.quillhouse.cli.delivery;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hc.client5.http.DnsResolver;

/// Gives a host's addresses with the one whose post failed most recently last. A server that takes
/// connections and no posts thus keeps nothing from the host's other servers. For any thread.
final class AddressOrder implements DnsResolver {
  private final DnsResolver names;
  private final Map<String, List<InetAddress>> failedByHost = new HashMap<>();

  AddressOrder(DnsResolver names) {
    this.names = names;
  }

  synchronized void noteFailure(String host, InetAddress address) {
    List<InetAddress> failed = failedByHost.computeIfAbsent(host, _ -> new ArrayList<>());
    failed.remove(address);
    failed.add(address);
  }

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    return inOrder(host, names.resolve(host));
  }

  @Override
  public String resolveCanonicalHostname(String host) throws UnknownHostException {
    return names.resolveCanonicalHostname(host);
  }

  private synchronized InetAddress[] inOrder(String host, InetAddress[] addresses) {
    List<InetAddress> failed = failedByHost.getOrDefault(host, new ArrayList<>());
    failed.retainAll(List.of(addresses));
    return Stream.of(addresses)
        .sorted(Comparator.comparingInt(failed::indexOf))
        .toArray(InetAddress[]::new);
  }
}
