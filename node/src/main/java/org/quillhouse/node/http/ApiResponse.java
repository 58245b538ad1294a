package org.quillhouse.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;

/// An answer. Unless a header says otherwise, nobody may cache it.
///
/// @param gzipped the same body, compressed beforehand, for clients that accept that
/// @param isShared whether every caller gets the same arrays, so that a slow one costs no memory
public record ApiResponse(
    int status,
    String contentType,
    byte[] body,
    Map<String, String> headers,
    byte @Nullable [] gzipped,
    boolean isShared) {
  private static final Pattern ACCEPTS_GZIP =
      Pattern.compile("(?i)\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

  public static ApiResponse of(String contentType, byte[] body) {
    return new ApiResponse(200, contentType, body, Map.of(), null, false);
  }

  public static ApiResponse text(String text) {
    return text(text.getBytes(UTF_8));
  }

  public static ApiResponse text(byte[] utf8) {
    return of("text/plain; charset=utf-8", utf8);
  }

  public static ApiResponse json(Object value) {
    return of("application/json", Json.MAPPER.writeValueAsBytes(value));
  }

  public ApiResponse with(String header, String value) {
    var more = new LinkedHashMap<>(headers);
    more.put(header, value);
    return new ApiResponse(status, contentType, body, more, gzipped, isShared);
  }

  /// For an answer that the node keeps anyway.
  public ApiResponse shared() {
    return new ApiResponse(status, contentType, body, headers, gzipped, true);
  }

  public ApiResponse orGzipped(byte[] compressed) {
    return new ApiResponse(status, contentType, body, headers, compressed, isShared)
        .with("Vary", "Accept-Encoding");
  }

  /// What to send to a client whose `Accept-Encoding` header is this.
  ApiResponse encodedFor(String accepted) {
    return gzipped == null || !ACCEPTS_GZIP.matcher(accepted).find()
        ? this
        : new ApiResponse(status, contentType, gzipped, headers, null, isShared)
            .with("Content-Encoding", "gzip");
  }
}
