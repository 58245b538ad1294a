package org.quillhouse.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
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
