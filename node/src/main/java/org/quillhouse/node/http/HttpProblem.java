package org.quillhouse.node.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import org.quillhouse.node.config.Json;
import tools.jackson.databind.node.ObjectNode;

/// Why a request is not answered as asked. It is sent as an RFC 9457 problem document.
public final class HttpProblem extends RuntimeException {
  private final int status;
  private final String detail;
  private final transient Map<String, Object> members;

  private record Document(String type, String title, int status, String detail) {}

  public HttpProblem(int status, String detail) {
    this(status, detail, Map.of());
  }

  /// @param members what the document has beside the usual four
  public HttpProblem(int status, String detail, Map<String, Object> members) {
    super(detail, null, false, false);
    this.members = members;
    this.status = status;
    this.detail = detail;
  }

  public static HttpProblem badRequest(String detail) {
    return new HttpProblem(400, detail);
  }

  public static HttpProblem notFound(String detail) {
    return new HttpProblem(404, detail);
  }

  /// A 503, which tells the client to retry, here or at another node.
  public static HttpProblem notNow(String detail) {
    return new HttpProblem(503, detail);
  }

  public int status() {
    return status;
  }

  public String detail() {
    return detail;
  }

  ApiResponse response() {
    String title = HttpResponseStatus.valueOf(status).reasonPhrase();
    ObjectNode document =
        Json.MAPPER.valueToTree(new Document("about:blank", title, status, detail));
    members.forEach(document::putPOJO);
    byte[] body = Json.MAPPER.writeValueAsBytes(document);
    Map<String, String> headers =
        switch (status) {
          case 401 -> Map.of("WWW-Authenticate", "Bearer");
          case 503 -> Map.of("Retry-After", "1");
          default -> Map.of();
        };
    return new ApiResponse(status, "application/problem+json", body, headers, null, false, null);
  }
}
