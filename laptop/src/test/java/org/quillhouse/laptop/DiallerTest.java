package org.quillhouse.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.Receiver;

class DiallerTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private Optional<InetAddress> published = Optional.of(LOOPBACK);
  private final HostAddresses addresses = new HostAddresses(_ -> published, Runnable::run);

  @Test
  void aServerThatWasFoundBeforeIsDialledWhileItsNameCannotBeLookedUp() throws Exception {
    var dialler = new Dialler(null, addresses);
    var loops = new MultiThreadIoEventLoopGroup(1, Dialler.ioHandlers());
    try (var node = new ServerSocket(0, 10, LOOPBACK)) {
      for (int dial = 0; dial < 2; dial++) {
        var outcome = new Outcome();
        String url = "http://desk.invalid:" + node.getLocalPort();
        loops.execute(() -> dialler.dial(loops.next(), url, outcome));

        assertThat(outcome.isPickedUp.get(1, TimeUnit.MINUTES)).as("dial %d", dial).isTrue();
        published = Optional.empty();
      }
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void aNameThatHasMovedIsFollowedFromTheNextDial() {
    InetAddress moved = InetAddress.ofLiteral("127.0.0.9");
    List<InetAddress> answers = new ArrayList<>();
    addresses.find("desk", found -> answers.add(found.orElseThrow()));

    published = Optional.of(moved);
    addresses.find("desk", found -> answers.add(found.orElseThrow()));
    addresses.find("desk", found -> answers.add(found.orElseThrow()));

    assertThat(answers).containsExactly(LOOPBACK, LOOPBACK, moved);
  }

  /// In a JVM of its own, which reads names from a file and remembers a failure for ever.
  @Test
  void aNameThatCouldNotBeFoundAtTheStartIsFoundAsSoonAsItIsPublished(@TempDir Path folder)
      throws Exception {
    Path hosts = Files.createFile(folder.resolve("hosts"));
    Process program =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + hosts,
                "-cp",
                System.getProperty("java.class.path"),
                StartedWithoutDns.class.getName(),
                hosts.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(program.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(output).contains("found: [false, false, true, true]");
  }

  static final class StartedWithoutDns {
    private StartedWithoutDns() {}

    static void main(String[] arguments) throws IOException {
      Security.setProperty("networkaddress.cache.negative.ttl", "-1");
      var addresses = new HostAddresses(Dialler::lookUp, Runnable::run);
      var found = new ArrayList<Boolean>();
      // Unlike DNS, such a file minds the case of a name.
      String entry = "127.0.0.1 desk.example Desk.example dEsk.example DEsk.example\n";
      for (int dial = 0; dial < 4; dial++) {
        Files.writeString(Path.of(arguments[0]), dial < 2 ? "" : entry);
        addresses.find("desk.example", address -> found.add(address.isPresent()));
      }
      System.out.println("found: " + found);
    }
  }

  private static final class Outcome implements Receiver {
    final CompletableFuture<Boolean> isPickedUp = new CompletableFuture<>();

    @Override
    public void onPickedUp() {
      isPickedUp.complete(true);
    }

    @Override
    public void onMessage(byte[] message) {}

    @Override
    public void onClosed() {
      isPickedUp.complete(false);
    }
  }
}
