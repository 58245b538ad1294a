package org.quillhouse.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.ClientAddress;

/// A request as it arrived, before the [Router] has judged it.
///
/// @param isConnected whether the caller is still there, as far as this node knows
public record RawRequest(
    String method,
    String target,
    HttpHeaders headers,
    byte[] body,
    ClientAddress from,
    BooleanSupplier isConnected,
    long arrivedNanos) {
  @Nullable String authorization() {
    return headers.get(HttpHeaderNames.AUTHORIZATION);
  }

  boolean wantsPage() {
    return method.equals("GET") && headers.get(HttpHeaderNames.ACCEPT, "").contains("text/html");
  }

  RawRequest withTarget(String other) {
    return new RawRequest(method, other, headers, body, from, isConnected, arrivedNanos);
  }
}
