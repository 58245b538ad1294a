package org.quillhouse.node.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;

/// Where a node listens. It owns ten ports, of which `port` is the first: see the methods below.
///
/// @param host a name or an address, an IPv6 one without its brackets
public record NodeAddress(String host, int port) {
  public static final int PORTS = 10;

  public NodeAddress {
    if (port < 1 || port + PORTS > 65_536) {
      throw new IllegalArgumentException("the port must be from 1 to 65526, not " + port);
    }
  }

  /// Reads a member's `http(s)://HOST:PORT`.
  public static NodeAddress of(String url) {
    try {
      var uri = new URI(url);
      if (uri.getHost() != null && uri.getPort() >= 0 && uri.getRawPath().isEmpty()) {
        return new NodeAddress(uri.getHost().replace("[", "").replace("]", ""), uri.getPort());
      }
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("expected HOST:PORT in " + url, e);
    }
    throw new IllegalArgumentException("expected HOST:PORT in " + url);
  }

  /// For other nodes. The three after it are ZooKeeper's.
  public int peerPort() {
    return port + 1;
  }

  public String url(boolean tls) {
    return (tls ? "https://" : "http://") + this;
  }

  /// The host, if it is an address and not a name.
  public Optional<InetAddress> literal() {
    try {
      return Optional.of(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /// Decided without asking DNS, whose answer may differ on another machine.
  public boolean isLoopback() {
    return literal().map(InetAddress::isLoopbackAddress).orElse(host.equalsIgnoreCase("localhost"));
  }

  /// Where the node listens for `onPort`. A name is listened for on every interface, since a
  /// machine often resolves its own name to an address that others cannot reach.
  public InetSocketAddress listeningAt(int onPort) {
    InetAddress named = isLoopback() ? InetAddress.getLoopbackAddress() : null;
    return new InetSocketAddress(literal().orElse(named), onPort);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
