package org.quillhouse.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ConnectException;
import java.net.http.HttpHeaders;
import java.net.http.HttpTimeoutException;
import java.nio.channels.UnresolvedAddressException;
import java.security.cert.CertificateException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import tools.jackson.core.JacksonException;

/// What a node answered an [HttpCaller], or why it did not.
public final class HttpAnswer {
  private static final HttpHeaders NO_HEADERS = HttpHeaders.of(Map.of(), (_, _) -> true);

  /// For a request that was never sent.
  public static final HttpAnswer NONE = failed("the node", new HttpTimeoutException("not sent"));

  private record Problem(@Nullable String detail) {}

  private final String server;
  private final int status;
  private final HttpHeaders headers;
  private final byte[] body;
  private final @Nullable Exception failure;

  HttpAnswer(
      String server, int status, HttpHeaders headers, byte[] body, @Nullable Exception failure) {
    this.server = server;
    this.status = status;
    this.headers = headers;
    this.body = body;
    this.failure = failure;
  }

  static HttpAnswer failed(String server, Exception failure) {
    return new HttpAnswer(server, 0, NO_HEADERS, new byte[0], failure);
  }

  /// As in `https://a1.example:7400`.
  public String server() {
    return server;
  }

  /// It is 0 if no whole answer came.
  public int status() {
    return status;
  }

  public Optional<String> header(String name) {
    return headers.firstValue(name);
  }

  public String text() {
    return new String(body, UTF_8);
  }

  /// The body of a 200, or nothing.
  public Optional<byte[]> bytes() {
    return status == 200 ? Optional.of(body) : Optional.empty();
  }

  /// The JSON of a 200, or nothing.
  public <T> Optional<T> as(Class<T> type) {
    return status == 200 ? read(type) : Optional.empty();
  }

  public boolean isNotFound() {
    return status == 404;
  }

  /// For the operator, the reason of a 4xx.
  public Optional<String> refusalBy(String node) {
    return detail().filter(_ -> status / 100 == 4).map(it -> node + " refused it: " + it);
  }

  /// What its problem document says. A balancer's own refusal has none.
  public Optional<String> detail() {
    return read(Problem.class).map(Problem::detail);
  }

  /// For the operator, why this is not the answer that was wanted.
  public String trouble() {
    if (failure == null) {
      return server + " answered " + status + detail().map(it -> " (" + it + ")").orElse("");
    }
    return mistake().orElseGet(() -> server + " " + whatHappened());
  }

  /// What is wrong with a certificate or a URL, which no waiting will mend.
  public Optional<String> mistake() {
    if (anyCause(failure, CertificateException.class::isInstance)) {
      return Optional.of("cannot trust " + server + "; see --ca, or `ca` in cluster.json");
    }
    return anyCause(
            failure,
            it ->
                it instanceof SSLException && String.valueOf(it.getMessage()).contains("plaintext"))
        ? Optional.of(server + " does not speak TLS; try http://")
        : Optional.empty();
  }

  /// Why no answer came.
  public Optional<Exception> failure() {
    return Optional.ofNullable(failure);
  }

  private String whatHappened() {
    if (anyCause(failure, UnresolvedAddressException.class::isInstance)) {
      return "is not a known host";
    }
    if (anyCause(failure, HttpTimeoutException.class::isInstance)) {
      return "did not answer";
    }
    return anyCause(failure, ConnectException.class::isInstance)
        ? "refused the connection"
        : "closed the connection; check that its http:// or https:// is right";
  }

  private static boolean anyCause(@Nullable Throwable failure, Predicate<Throwable> test) {
    return failure != null && (test.test(failure) || anyCause(failure.getCause(), test));
  }

  private <T> Optional<T> read(Class<T> type) {
    try {
      return Optional.ofNullable(Json.readAnswer(body, type));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }
}
