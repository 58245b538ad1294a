package org.quillhouse.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HttpCallerTest {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int LETTERS = 70;

  @AutoClose private final HttpCaller caller = new HttpCaller(null);
  @AutoClose private final ServerSocket node;
  private final String url;

  HttpCallerTest() throws IOException {
    node = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    url = "http://127.0.0.1:" + node.getLocalPort();
  }

  @Test
  void anAnswerMayTakeAnyTimeWhileSomeOfItKeepsComing() throws Exception {
    CompletableFuture<HttpAnswer> answer = ask();
    try (Socket line = beginAnswer()) {
      for (int i = 0; i < LETTERS; i++) {
        Thread.sleep(PATIENCE.dividedBy(30));
        line.getOutputStream().write('a');
      }

      assertThat(answer.join().text()).isEqualTo("a".repeat(LETTERS));
    }
  }

  @Test
  void oneThatFallsSilentIsCancelledAndItsNodeAskedLast() throws Exception {
    CompletableFuture<HttpAnswer> answer = ask();
    try (Socket line = beginAnswer()) {
      assertThat(answer.join().trouble()).isEqualTo(url + " did not answer");

      line.setSoTimeout(30_000);
      assertThat(line.getInputStream().readAllBytes()).as("up to the hang-up").isNotEmpty();
      assertThat(caller.bestFirst(List.of(url, "http://other.example"), it -> it)).endsWith(url);
    }
  }

  private CompletableFuture<HttpAnswer> ask() {
    return caller.send(HttpRequest.newBuilder(URI.create(url)).timeout(PATIENCE).build());
  }

  private Socket beginAnswer() throws IOException {
    Socket line = node.accept();
    String head = "HTTP/1.1 200 OK\r\nContent-Length: " + LETTERS + "\r\n\r\n";
    line.getOutputStream().write(head.getBytes(US_ASCII));
    return line;
  }
}
