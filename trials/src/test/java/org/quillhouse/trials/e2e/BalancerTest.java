package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LoadBalancer;
import org.quillhouse.trials.cluster.LocalCluster;

/// What the shipped `deploy/haproxy.cfg` tells a node about a PUT. The node here is a socket that
/// passes health checks, and answers no PUT.
@Timeout(120)
class BalancerTest {
  /// Less than the 30 s after which the balancer gives up on a node by itself.
  private static final int HANG_UP_MILLIS = 20_000;

  private final CompletableFuture<List<String>> headers = new CompletableFuture<>();
  private final CompletableFuture<Boolean> sawHangUp = new CompletableFuture<>();

  @Test
  void aNodeIsToldThatTheCallerOfAPutHasHungUp() throws Exception {
    assumeTrue(LoadBalancer.isInstalled(), "haproxy is not installed");
    try (var cluster = LocalCluster.brief(3).init();
        var node =
            new ServerSocket(portOf(cluster.node("n1")), 50, InetAddress.getLoopbackAddress());
        var balancer = new LoadBalancer(cluster)) {
      Thread.startVirtualThread(() -> accept(node));
      eventually(() ->
          assertThat(cluster.get(balancer.asNode(), "/ready").join().status()).isEqualTo(200));

      try (var script = new Socket(InetAddress.getLoopbackAddress(), portOf(balancer.asNode()))) {
        String put =
            "PUT /api/stories/a/text HTTP/1.1\r\nHost: desk\r\nContent-Length: 2\r\n\r\nA\n";
        script.getOutputStream().write(put.getBytes(US_ASCII));
        headers.get();
      }

      assertThat(sawHangUp.get()).as("the node saw the caller hang up").isTrue();
    }
  }

  private void accept(ServerSocket node) {
    try {
      while (true) {
        Socket socket = node.accept();
        Thread.startVirtualThread(() -> serve(socket));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      List<String> head = in.lines().takeWhile(it -> !it.isEmpty()).toList();
      if (head.isEmpty() || !head.getFirst().startsWith("PUT")) {
        String ok = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
        socket.getOutputStream().write(ok.getBytes(US_ASCII));
        return;
      }
      in.readLine();
      headers.complete(head);
      socket.setSoTimeout(HANG_UP_MILLIS);
      sawHangUp.complete(hasEnded(in));
    } catch (IOException | UncheckedIOException _) {
      // A health check may end with a reset.
    }
  }

  private static boolean hasEnded(BufferedReader in) {
    try {
      return in.read() < 0;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  private static int portOf(Node node) {
    return URI.create(node.url()).getPort();
  }
}
