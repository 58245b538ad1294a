package org.quillhouse.laptop;

import java.util.List;

/// How a laptop starts.
///
/// @param servers the `http(s)://HOST:PORT` of some nodes. The first is tried first.
/// @param only whether to keep to `servers`, and not go on to the nodes that they tell of
/// @param offline whether to stay unconnected until [Laptop#online]
public record LaptopOptions(String token, List<String> servers, boolean only, boolean offline) {
  /// @throws IllegalArgumentException if there is no server, or one is not a URL
  public LaptopOptions {
    servers = servers.stream().map(url -> ServerUrl.parse(url).toString()).toList();
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("a laptop needs at least one server");
    }
  }

  public static LaptopOptions of(String token, List<String> servers) {
    return new LaptopOptions(token, servers, false, false);
  }

  /// Keeps a laptop to its `servers`. It is off because a laptop that also knows the other nodes
  /// survives the loss of those (journal/decisions/failover.md). Turn it on to test one node, or
  /// where a firewall hides the others. No gain was measured.
  public LaptopOptions onlyThose() {
    return new LaptopOptions(token, servers, true, offline);
  }

  /// Lets a caller read and edit before anything is sent or received. It is off because nothing is
  /// saved until [Laptop#online]. Turn it on to stage offline work; a laptop with no network does
  /// not need it. There is no gain to measure. journal/decisions/laptop.md describes the laptop,
  /// but not this switch.
  public LaptopOptions startingOffline() {
    return new LaptopOptions(token, servers, only, true);
  }
}
