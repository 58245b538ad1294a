package org.quillhouse.laptop;

import java.net.URI;
import java.net.URISyntaxException;
import org.quillhouse.sync.protocol.Protocol;

/// A node's `http(s)://HOST:PORT`, taken apart.
///
/// @param host a name or an address, an IPv6 one without its brackets
record ServerUrl(boolean tls, String host, int port) {
  static ServerUrl parse(String url) {
    String wrong = "a server is http(s)://HOST:PORT";
    try {
      var uri = new URI(url);
      boolean tls = "https".equals(uri.getScheme());
      if ((!tls && !"http".equals(uri.getScheme()))
          || uri.getHost() == null
          || uri.getPort() > 65_535) {
        throw new IllegalArgumentException(wrong);
      }
      int usualPort = tls ? 443 : 80;
      String host = uri.getHost().replace("[", "").replace("]", "");
      return new ServerUrl(tls, host, uri.getPort() < 0 ? usualPort : uri.getPort());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(wrong, e);
    }
  }

  URI socketUri() {
    return URI.create((tls ? "wss://" : "ws://") + authority() + Protocol.SOCKET_PATH);
  }

  @Override
  public String toString() {
    return (tls ? "https://" : "http://") + authority();
  }

  private String authority() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
