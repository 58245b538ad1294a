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

  public LaptopOptions onlyThose() {
    return new LaptopOptions(token, servers, true, offline);
  }

  public LaptopOptions startingOffline() {
    return new LaptopOptions(token, servers, only, true);
  }
}
