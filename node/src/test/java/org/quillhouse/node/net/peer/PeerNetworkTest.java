package org.quillhouse.node.net.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.DropCounters;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.RecordingReceiver;
import org.quillhouse.node.net.Tls;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.protocol.Protocol;

@Timeout(120)
final class PeerNetworkTest {
  @TempDir Path dir;

  private final List<Throwable> broken = new CopyOnWriteArrayList<>();
  private final CoreLoop core = new CoreLoop(broken::add);
  private final DropCounters drops = new DropCounters();
  private final RecordingReceiver caller = new RecordingReceiver();
  private final RecordingReceiver listener = new RecordingReceiver();
  private final CompletableFuture<Connection> accepted = new CompletableFuture<>();

  @AfterEach
  void stop() {
    assertThat(broken).isEmpty();
    core.stop();
  }

  @ParameterizedTest(name = "TLS: {0}")
  @ValueSource(booleans = {false, true})
  void messagesArriveWholeAndInOrderUpToTheClose(boolean tls) throws Exception {
    List<NodeConfig> nodes = TestConfigs.found(dir, tls);
    listen(nodes.get(1));
    var random = new Random(1);
    var messages = new ArrayList<byte[]>();
    for (int length : new int[] {0, 1, 70_000, 3, Protocol.MAX_NODE_MESSAGE_BYTES, 5}) {
      messages.add(new byte[length]);
      random.nextBytes(messages.getLast());
    }

    Connection call = dial(nodes.get(0), nodes.get(1).self().url());
    core.execute(() -> messages.forEach(call::send));
    for (byte[] message : messages) {
      assertThat(Arrays.equals(listener.messages.take(), message)).isTrue();
    }
    assertThat(core.ask(call::queuedBytes)).isZero();

    core.execute(() -> accepted.join().sendDeferred(new byte[] {7}));
    assertThat(caller.messages.take()).containsExactly(7);

    core.execute(() -> {
      call.sendDeferred(new byte[] {8});
      call.close();
      call.send(new byte[] {9});
    });
    listener.closed.get();
    assertThat(listener.messages).singleElement().isEqualTo(new byte[] {8});
    assertThat(core.ask(caller.closed::isDone)).as("who closes is not told of it").isFalse();
  }

  @Test
  void aBulkLinkThatClosesChangesNothingUnderTheCore() throws Exception {
    List<NodeConfig> nodes = TestConfigs.found(dir, false);
    listen(nodes.get(1));
    PeerNetwork network = network(nodes.get(0));
    var call = (PeerConnection) core.ask(() -> network.dial(nodes.get(1).self().url(), caller));
    core.execute(() -> {
      call.useForBulk();
      call.send(new byte[] {1});
    });
    listener.messages.take();
    var closed = new CompletableFuture<Boolean>();
    call.channel().closeFuture().addListener(_ -> closed.complete(core.eventLoop().inEventLoop()));

    int linksInTheSameTask =
        core.ask(() -> {
          call.channel().close();
          closed.join();
          return network.links();
        });

    assertThat(closed.get()).as("closed on the core").isFalse();
    assertThat(linksInTheSameTask).isOne();
    caller.closed.get();
    assertThat(core.ask(network::links)).isZero();
  }

  @Test
  void nothingIsHeardAfterGossipThatThisNodeCannotTake() throws Exception {
    List<NodeConfig> nodes = TestConfigs.found(dir, false);
    PeerNetwork behind = network(nodes.get(1));
    behind.readGossip(_ -> false);
    behind.listen(_ -> listener);
    PeerNetwork ahead = network(nodes.get(0));

    core.execute(() -> {
      Connection call = ahead.dial(nodes.get(1).self().url(), caller);
      var gossip = new Gossip();
      gossip.set(new byte[] {1});
      // In one packet, so that closing the socket is not enough.
      gossip.tell(call);
      call.send(new byte[] {7});
    });

    listener.closed.get();
    caller.closed.get();
    assertThat(listener.messages).isEmpty();
  }

  @Test
  void aNodeOfAnotherClusterIsNeitherHeardNorToldAnything() throws Exception {
    NodeConfig ours = TestConfigs.found(dir.resolve("ours"), false).get(1);
    listen(ours);

    assertTurnedAway(TestConfigs.found(dir.resolve("theirs"), false).get(0), ours.self().url());
  }

  @Test
  void aCallThatReachesTheWrongNodeFails() throws Exception {
    List<NodeConfig> nodes = TestConfigs.found(dir, false);
    listen(nodes.get(0));

    assertTurnedAway(nodes.get(1), nodes.get(0).self().url().replace("127.0.0.1", "localhost"));
  }

  @Test
  void aCertificateMustNameTheHostThatWasDialled() throws Exception {
    List<NodeConfig> nodes = TestConfigs.found(dir, true);
    NodeConfig n2 = nodes.get(1);
    listen(
        new NodeConfig(
            n2.clusterId(),
            n2.firstClusterId(),
            n2.self(),
            n2.shards(),
            n2.founders(),
            n2.founding(),
            n2.members(),
            n2.triples(),
            n2.zooKeeperHosts(),
            n2.data(),
            n2.secret(),
            nodes.get(2).tls(),
            n2.signIn(),
            n2.replaceAfter(),
            n2.restoresSnapshots(),
            n2.limits()));

    assertTurnedAway(nodes.get(0), n2.self().url());
  }

  @Test
  void aRefusedDialEndsAsACloseAndIsNotCountedAsADrop() throws Exception {
    List<NodeConfig> nodes = TestConfigs.found(dir, true);

    assertTurnedAway(nodes.get(0), nodes.get(1).self().url());
    assertThat(core.ask(() -> drops.count(DropReason.UNPROVEN))).isZero();
  }

  @Test
  void callsComeFromTheNodesOwnAddress() throws Exception {
    List<NodeConfig> nodes = TestConfigs.found(dir, false);
    var address = nodes.get(0).address();
    try (var port = new ServerSocket(address.peerPort(), 1, address.literal().orElseThrow())) {
      dial(nodes.get(2), nodes.get(0).self().url());

      try (var call = port.accept()) {
        assertThat(call.getInetAddress().getHostAddress()).isEqualTo("127.0.0.3");
      }
    }
  }

  private void assertTurnedAway(NodeConfig from, String url) throws Exception {
    Connection call = dial(from, url);
    core.execute(() -> call.send(new byte[] {1}));

    caller.closed.get();
    assertThat(accepted).isNotDone();
    assertThat(listener.messages).isEmpty();
  }

  private void listen(NodeConfig config) {
    network(config)
        .listen(connection -> {
          accepted.complete(connection);
          return listener;
        });
  }

  private Connection dial(NodeConfig from, String url) throws Exception {
    PeerNetwork network = network(from);
    return core.ask(() -> network.dial(url, caller));
  }

  private PeerNetwork network(NodeConfig config) {
    return new PeerNetwork(
        core, config, config.tls() == null ? null : new Tls(config.tls()), drops);
  }
}
