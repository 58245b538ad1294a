package org.quillhouse.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import org.quillhouse.node.config.Json;

/// An answer. Unless a header says otherwise, nobody may cache it.
public record Response(int status, String contentType, byte[] body, Map<String, String> headers) {
  public static Response of(String contentType, byte[] body) {
    return new Response(200, contentType, body, Map.of());
  }

  public static Response text(String text) {
    return of("text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public static Response json(Object value) {
    return of("application/json", Json.MAPPER.writeValueAsBytes(value));
  }

  public Response with(String header, String value) {
    var more = new LinkedHashMap<>(headers);
    more.put(header, value);
    return new Response(status, contentType, body, more);
  }
}
