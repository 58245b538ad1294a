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
/// @param longBody is sent in place of `body`
public record ApiResponse(
    int status,
    String contentType,
    byte[] body,
    Map<String, String> headers,
    byte @Nullable [] gzipped,
    boolean isShared,
    @Nullable LongBody longBody) {
  public static final String TEXT = "text/plain; charset=utf-8";
  public static final String HTML = "text/html; charset=utf-8";
  public static final String JSON = "application/json";

  private static final Pattern ACCEPTS_GZIP =
      Pattern.compile("(?i)\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

  public static ApiResponse of(String contentType, byte[] body) {
    return new ApiResponse(200, contentType, body, Map.of(), null, false, null);
  }

  public static ApiResponse of(String contentType, LongBody body) {
    return new ApiResponse(200, contentType, new byte[0], Map.of(), null, false, body);
  }

  public static ApiResponse text(String text) {
    return text(text.getBytes(UTF_8));
  }

  public static ApiResponse text(byte[] utf8) {
    return of(TEXT, utf8);
  }

  /// A fragment. If a browser opens it by itself, nothing in it may run or load.
  public static ApiResponse html(String html) {
    return of(HTML, html.getBytes(UTF_8)).inert();
  }

  public ApiResponse inert() {
    return with("Content-Security-Policy", "default-src 'none'; sandbox");
  }

  public static ApiResponse json(Object value) {
    return of(JSON, Json.MAPPER.writeValueAsBytes(value));
  }

  public ApiResponse with(String header, String value) {
    var more = new LinkedHashMap<>(headers);
    more.put(header, value);
    return new ApiResponse(status, contentType, body, more, gzipped, isShared, longBody);
  }

  /// Tells a caller that the copy which it has is this one.
  ApiResponse notModified() {
    return new ApiResponse(304, contentType, new byte[0], headers, null, false, null);
  }

  public ApiResponse withStatus(int other) {
    return new ApiResponse(other, contentType, body, headers, gzipped, isShared, longBody);
  }

  /// For an answer that the node keeps anyway.
  public ApiResponse shared() {
    return new ApiResponse(status, contentType, body, headers, gzipped, true, longBody);
  }

  public ApiResponse orGzipped(byte[] compressed) {
    return new ApiResponse(status, contentType, body, headers, compressed, isShared, longBody)
        .with("Vary", "Accept-Encoding");
  }

  /// What to send to a client whose `Accept-Encoding` header is this.
  ApiResponse encodedFor(String accepted) {
    return gzipped == null || !ACCEPTS_GZIP.matcher(accepted).find()
        ? this
        : new ApiResponse(status, contentType, gzipped, headers, null, isShared, longBody)
            .with("Content-Encoding", "gzip");
  }
}
