package org.quillhouse.cli.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.delivery.PushPermit;

@Timeout(120)
class WebhooksTest {
  private static final InetAddress SECOND_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  private final List<String> logins = new CopyOnWriteArrayList<>();
  private final HttpServer receiver;
  private volatile int status = 429;

  WebhooksTest() throws IOException {
    receiver =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.getRequestBody().readAllBytes();
                logins.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
                exchange.getResponseHeaders().add("Retry-After", "3");
                exchange.sendResponseHeaders(status, -1);
              }
            });
    receiver.start();
  }

  @AfterEach
  void stop() {
    receiver.stop(0);
  }

  @Test
  void aUrlsPasswordIsSentAndRetryAfterIsRead() throws InterruptedException {
    assertThat(post("times:p%40ss@", () -> true))
        .isEqualTo(new Outcome.Failed(Outcome.Fault.BUSY, "it answered 429", 3_000));
    assertThat(logins)
        .containsExactly(
            "Basic " + Base64.getEncoder().encodeToString("times:p@ss".getBytes(UTF_8)));
  }

  @Test
  void a504IsToldFromOtherTrouble() throws InterruptedException {
    status = 504;

    assertThat(post("", () -> true))
        .isEqualTo(new Outcome.Failed(Outcome.Fault.TIMED_OUT, "it answered 504", 3_000));
  }

  @Test
  void anItemWhosePermitHasRunOutIsNotSent() throws InterruptedException {
    assertThat(post("", () -> false)).isInstanceOf(Outcome.NotYet.class);
    assertThat(logins).isEmpty();
  }

  @Test
  void aServerThatTakesNoPostsKeepsNoneFromTheHostsOtherAddress()
      throws IOException, InterruptedException {
    status = 503;
    var names = new InMemoryDnsResolver();
    names.add("times.test", receiver.getAddress().getAddress(), SECOND_ADDRESS);
    var webhooks = new Webhooks(InstantSource.system(), names);
    HttpServer other = serveAtSecondAddress(HttpHandlers.of(204, new Headers(), ""));
    try {
      assertThat(postTo("times.test", webhooks)).isInstanceOf(Outcome.Failed.class);
      assertThat(postTo("times.test", webhooks)).isEqualTo(new Outcome.Taken());
    } finally {
      other.stop(0);
    }
  }

  @Test
  void postsFollowANameThatHasMoved() throws IOException, InterruptedException {
    status = 503;
    var names = new InMemoryDnsResolver();
    names.add("times.test", receiver.getAddress().getAddress());
    var webhooks = new Webhooks(InstantSource.system(), names);
    HttpServer other = serveAtSecondAddress(HttpHandlers.of(204, new Headers(), ""));
    try {
      assertThat(postTo("times.test", webhooks)).isInstanceOf(Outcome.Failed.class);
      names.add("times.test", SECOND_ADDRESS);
      assertThat(postTo("times.test", webhooks)).isEqualTo(new Outcome.Taken());
    } finally {
      other.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void a2xxIsEnoughThoughItsBodyNeverEndsOrIsCut(boolean isCut)
      throws IOException, InterruptedException {
    HttpServer other =
        serveAtSecondAddress(exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, 1_000);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
          if (isCut) {
            throw new IOException("the receiver has crashed");
          }
        });
    try {
      assertThat(postTo(SECOND_ADDRESS.getHostAddress(), new Webhooks(InstantSource.system())))
          .isEqualTo(new Outcome.Taken());
    } finally {
      other.stop(0);
    }
  }

  private HttpServer serveAtSecondAddress(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(SECOND_ADDRESS, receiver.getAddress().getPort()),
            0,
            "/",
            handler);
    server.start();
    return server;
  }

  private Outcome postTo(String host, Webhooks webhooks) throws InterruptedException {
    String url = "http://" + host + ":" + receiver.getAddress().getPort();
    return webhooks.post(
        new PushPermit.Target(url, "ninjs", "whsec_AAAA", false), "id", new byte[100], () -> true);
  }

  private Outcome post(String login, BooleanSupplier isPermitted) throws InterruptedException {
    String url = "http://" + login + "127.0.0.1:" + receiver.getAddress().getPort();
    return new Webhooks(InstantSource.system())
        .post(
            new PushPermit.Target(url, "ninjs", "whsec_AAAA", false),
            "id",
            new byte[100_000],
            isPermitted);
  }
}
