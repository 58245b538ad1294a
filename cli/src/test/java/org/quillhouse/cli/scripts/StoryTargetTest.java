package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class StoryTargetTest {
  @Test
  @Timeout(60)
  void aNodeThatStopsInTheMiddleOfItsAnswerIsLeftForTheNext() throws Exception {
    try (ServerSocket stalled = nodeThatSends("Not");
        ServerSocket healthy = nodeThatSends("Not guilty")) {
      var target =
          StoryTarget.at(List.of(urlOf(stalled), urlOf(healthy)), null, "verdict", "token");

      assertThat(target.ask("text"))
          .get()
          .returns(200, StoryTarget.Answer::status)
          .returns("Not guilty", StoryTarget.Answer::body);
    }
  }

  /// It promises ten bytes, and keeps the connection open.
  private static ServerSocket nodeThatSends(String body) throws IOException {
    var server = new ServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    Thread.startVirtualThread(() -> {
      try (Socket caller = server.accept()) {
        var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          if (line.isEmpty()) {
            caller
                .getOutputStream()
                .write(("HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n" + body).getBytes(UTF_8));
          }
        }
      } catch (IOException _) {
        // The test is over.
      }
    });
    return server;
  }

  private static String urlOf(ServerSocket server) {
    return "http://127.0.0.1:" + server.getLocalPort();
  }
}
