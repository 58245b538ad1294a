package org.quillhouse.node.net;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.HexFormat;
import java.util.List;

/// Where a request came from, by which callers without a token are told apart.
///
/// Anybody can write `X-Forwarded-For`, and a node does not know which peers are balancers. So
/// whatever is shared by address is first shared among peers, and then each peer's part among its
/// clients. A peer that makes clients up only divides its own part.
///
/// @param peer the other end of the socket
/// @param client whom the peer says that it is asking for, or "" if it names nobody
public record ClientAddress(String peer, String client) {
  /// One subscriber has a whole /64 of IPv6 addresses.
  private static final int IPV6_NETWORK_BYTES = 8;

  /// @param forwardedFor the `X-Forwarded-For` headers. A balancer adds its word at the very end.
  public static ClientAddress of(InetAddress peer, List<String> forwardedFor) {
    String last = forwardedFor.isEmpty() ? "" : forwardedFor.getLast();
    String client = last.substring(last.lastIndexOf(',') + 1).strip();
    try {
      return new ClientAddress(
          nameOf(peer), client.isEmpty() ? "" : nameOf(InetAddress.ofLiteral(client)));
    } catch (IllegalArgumentException _) {
      return new ClientAddress(nameOf(peer), "");
    }
  }

  private static String nameOf(InetAddress address) {
    return address instanceof Inet6Address
        ? HexFormat.of().formatHex(address.getAddress(), 0, IPV6_NETWORK_BYTES)
        : address.getHostAddress();
  }
}
