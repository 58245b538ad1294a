package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.quillhouse.trials.e2e.CommandsTest.assertFails;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.TokenUser;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.PortBlock;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UpTest {
  @TempDir Path dir;

  private final List<PortBlock> ports = PortBlock.claimAdjacent(3);
  private final int port = ports.getFirst().first();
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void cleanUp() {
    // Left to stop by themselves, nodes would write in the folder while it is being deleted.
    for (ProcessHandle node : started.stream().flatMap(Process::children).toList()) {
      node.destroyForcibly();
      node.onExit().join();
    }
    started.forEach(Launcher::kill);
    ports.forEach(PortBlock::close);
  }

  @Test
  void oneCommandRunsAClusterThatOutlivesANodeAndKeepsItsStories() throws Exception {
    Process up = up();
    String link = up.inputReader(UTF_8).readLine();
    assertThat(link).startsWith("http://127.0.0.1:" + port + "/#token=");
    String second = up.inputReader(UTF_8).readLine();
    assertThat(second).startsWith("http://127.0.0.1:" + (port + 10) + "/#token=");
    assertThat(TokenUser.of(second.substring(second.indexOf('=') + 1))).isEqualTo("colleague");
    List<ProcessHandle> nodes = nodes();
    assertFails(Launcher.run(arguments().toArray(String[]::new)), "is up already");

    nodes.get(2).destroyForcibly();
    try (var cluster = new ClusterDirectory(dir.resolve("cluster"));
        var laptops = new LaptopsDriver(cluster, dir.resolve("laptops"))) {
      assertThat(cluster.nodes()).map(ClusterDirectory.Node::rack).doesNotHaveDuplicates();
      assertThat(cluster.urls()).endsWith("http://127.0.0.1:" + (port + 20));
      String token = link.substring(link.indexOf('=') + 1);
      laptops.call("ana", "start", "token", token, "servers", cluster.urls());
      laptops.call("ana", "open", "story", "first");
      laptops.call("ana", "type", "story", "first", "text", "Hello");
      laptops.awaitSaved("ana", "first", 1);

      int length = laptops.call("ana", "open", "story", "example-ferry").get("length").asInt();
      laptops.call("ana", "delete", "story", "example-ferry", "count", length);
      laptops.awaitSaved("ana", "example-ferry", 1);
    }
    eventually(() -> assertThat(dir.resolve("up.log")).content().contains("n3 has stopped"));

    up.toHandle().destroy();
    assertThat(up.waitFor()).isZero();
    assertThat(up.inputReader(UTF_8).lines()).isEmpty();
    assertThat(nodes).noneMatch(ProcessHandle::isAlive);

    Process again = up();
    assertThat(again.inputReader(UTF_8).readLine()).contains("#token=");
    try (var cluster = new ClusterDirectory(dir.resolve("cluster"))) {
      eventually(
          () -> assertThat(cluster.text(cluster.node("n3"), "first").body()).isEqualTo("Hello"));
      eventually(() ->
          assertThat(cluster.text(cluster.node("n1"), "example-ferry").body())
              .as("an example is not written again")
              .isEmpty());

      Launcher.kill(again);
      eventually(() -> assertThat(cluster.nodes()).noneMatch(cluster::isReady));
    }
  }

  /// A copy, a move to another disk and `chown -R` all break the seals, as a restore does (R16).
  @Test
  void inACopiedFolderItNamesTheCommandThatBringsItsStoriesBack() throws Exception {
    Process up = up();
    assertThat(up.inputReader(UTF_8).readLine()).contains("#token=");
    up.toHandle().destroy();
    assertThat(up.waitFor()).isZero();
    try (var cluster = new ClusterDirectory(dir.resolve("cluster"))) {
      for (ClusterDirectory.Node node : cluster.nodes()) {
        Files.delete(node.data().resolve("store/seal"));
      }

      assertThat(up().inputReader(UTF_8).readLine()).contains("#token=");

      String command = "cluster recover --dir " + dir.resolve("cluster") + " --trust-copy n1 n2 n3";
      eventually(() -> assertThat(dir.resolve("up.log")).content().contains(command));
      Launcher.run(
              "cluster",
              "recover",
              "--dir",
              dir.resolve("cluster").toString(),
              "--trust-copy",
              "n1",
              "n2",
              "n3")
          .orThrow();
      eventually(() ->
          assertThat(cluster.text(cluster.node("n2"), "example-ferry").status()).isEqualTo(200));
    }
  }

  @Test
  void aFirstSetUpThatWasStoppedIsBegunAgain() throws Exception {
    Process first = up();
    while (first.isAlive() && !Files.exists(dir.resolve("cluster/nodes"))) {
      Thread.sleep(1);
    }
    first.destroyForcibly().waitFor();

    assertThat(up().inputReader(UTF_8).readLine())
        .as(() -> contentOf(dir.resolve("up.log").toFile()))
        .contains("#token=");
  }

  @Test
  void itStaysUntilItIsStoppedEvenIfEveryNodeIsKilled() throws Exception {
    Process up = up();
    assertThat(up.inputReader(UTF_8).readLine()).contains("#token=");

    nodes().forEach(ProcessHandle::destroyForcibly);
    eventually(() ->
        assertThat(dir.resolve("up.log"))
            .content()
            .contains("n1 has stopped", "n2 has stopped", "n3 has stopped"));

    assertThat(up.waitFor(1, TimeUnit.SECONDS)).isFalse();
    up.toHandle().destroy();
    assertThat(up.waitFor()).isZero();
  }

  @Test
  void withAHostAColleagueJoinsOverTlsAndNeverInTheClear() throws IOException {
    Optional<String> host =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(it -> it instanceof Inet4Address && !it.isLoopbackAddress())
            .map(InetAddress::getHostAddress)
            .findFirst();
    assumeTrue(host.isPresent(), "this machine has no network");

    String link = up("--host", host.get()).inputReader(UTF_8).readLine();

    assertThat(link).startsWith("https://" + host.get() + ":" + port + "/#token=");
    assertThat(dir.resolve("up.log")).content().contains("ca.pem");
    try (var cluster = new ClusterDirectory(dir.resolve("cluster"))) {
      eventually(() ->
          assertThat(cluster.text(cluster.node("n2"), "example-ferry").status()).isEqualTo(200));
      var inTheClear = HttpRequest.newBuilder(URI.create("http://" + host.get() + ":" + port));
      assertThat(cluster.send(inTheClear, "none").join().status()).isNotEqualTo(200);
    }
  }

  @Test
  void aTakenPortIsNamedBeforeAnythingIsWritten() throws IOException {
    try (var _ = new ServerSocket(port + 10, 1, InetAddress.getLoopbackAddress())) {
      assertFails(Launcher.run(arguments().toArray(String[]::new)), "port " + (port + 10));
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aHostThatOthersCouldNotReachIsNamedBeforeAnythingIsWritten() {
    assertFails(
        Launcher.run(arguments("--host", "203.0.113.9").toArray(String[]::new)),
        "203.0.113.9 is not a name or address of this machine");
    assertThat(Launcher.run(arguments("--host", "0.0.0.0").toArray(String[]::new)).status())
        .isEqualTo(2);
    assertThat(dir).isEmptyDirectory();
  }

  private List<String> arguments(String... more) {
    var arguments =
        new ArrayList<>(
            List.of(
                "up", "--dir", dir.resolve("cluster").toString(), "--port", String.valueOf(port)));
    arguments.addAll(List.of(more));
    return arguments;
  }

  private Process up(String... more) {
    var builder = Launcher.quillhouse(List.of(Launcher.QUICK_START), arguments(more));
    started.add(Launcher.start(builder.redirectError(dir.resolve("up.log").toFile())));
    return started.getLast();
  }

  private List<ProcessHandle> nodes() throws IOException {
    var nodes = new ArrayList<ProcessHandle>();
    for (String name : List.of("n1", "n2", "n3")) {
      String pid = Files.readString(dir.resolve("cluster").resolve(name + ".pid")).strip();
      nodes.add(ProcessHandle.of(Long.parseLong(pid)).orElseThrow());
    }
    return nodes;
  }
}
