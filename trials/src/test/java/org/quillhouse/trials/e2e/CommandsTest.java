package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// What an operator's scripts rely on: the commands' output and exit status.
final class CommandsTest {
  private static final String THREE =
      "--node a,r1,127.0.0.1:7400 --node b,r2,127.0.0.2:7400 --node c,r3,localhost:7420";

  @TempDir Path dir;

  @Test
  void initDescribesTheClusterAndUsesTlsOnlyOffLoopback() throws IOException {
    assertThat(run("init --dir DIR/near " + THREE).orThrow()).isEmpty();
    run("init --dir DIR/far " + THREE + " --node d,r1,desk.example:7400").orThrow();
    run("init --dir DIR/open " + THREE + " --node d,r1,desk.example:7400 --plaintext").orThrow();

    JsonNode near = describe("near");
    assertThat(near.propertyNames()).containsExactly("nodes", "ca");
    assertThat(near.get("ca").isNull()).isTrue();
    JsonNode b = near.get("nodes").get(1);
    assertThat(b.propertyNames()).containsExactly("name", "rack", "url", "config", "data");
    assertThat(b.get("url").asString()).isEqualTo("http://127.0.0.2:7400");
    Path config = Path.of(b.get("config").asString());
    Path data = Path.of(b.get("data").asString());
    assertThat(config).isAbsolute().isRegularFile();
    assertThat(data).isAbsolute().isDirectory();
    assertThat(config.startsWith(data)).isFalse();
    assertThat(Files.getPosixFilePermissions(dir.resolve("near/cluster.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    assertThat(describe("far").at("/nodes/3/url").asString())
        .isEqualTo("https://desk.example:7400");
    assertThat(Path.of(describe("far").get("ca").asString())).content().contains("CERTIFICATE");
    assertThat(describe("open").at("/nodes/3/url").asString())
        .isEqualTo("http://desk.example:7400");
    assertFails(run("init --dir DIR/near " + THREE), "already holds a cluster");
  }

  @Test
  void initWarnsOfAMachineThatWouldHoldTwoCopiesOfAStory() throws IOException {
    String machines = " --plaintext --node a,r1,big:7400 b,r2,two:7400 c,r3,three:7400";

    assertThat(run("init --dir DIR/one" + machines + " d,r1,big:7410").stderr())
        .startsWith("Wrote");
    assertThat(run("init --dir DIR/two" + machines + " d,r2,big:7410").stderr())
        .startsWith("Warning: a and d are both on big but in different racks");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "frobnicate",
        "node",
        "up --dir DIR/x --nodes 2",
        "init --dir DIR/x --node a,r1,127.0.0.1:7400",
        "init --dir DIR/x " + THREE + " --node a,r1,127.0.0.1:7500",
        "init --dir DIR/x " + THREE + " --node d,r1,127.0.0.1:7409",
        "init --dir DIR/x " + THREE + " --node ../d,r1,127.0.0.1:7500",
        "init --dir DIR/x " + THREE + " --node d,r1,127.0.0.1",
        "token --dir DIR/x --user ana --role owner",
        "inspect DIR/x --story ../etc"
      })
  void wrongUsageHasStatusTwoAndChangesNothing(String command) {
    Launcher.Result result = run(command);

    assertThat(result.status()).isEqualTo(2);
    assertThat(result.stdout()).isEmpty();
    assertThat(result.stderr()).startsWith("quillhouse: ").doesNotContain("Exception");
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void tokensComeInTheOrderOfTheUsersWithNoNodeRunning() {
    assertFails(run("token --dir DIR --user ana --role wire"), "holds no cluster");
    run("init --dir DIR " + THREE).orThrow();
    assertThat(run("token --dir DIR --user ana").status()).as("with no role").isEqualTo(2);

    // Through a shell, since this JVM's own locale may be unable to spell the name.
    String script =
        "LC_ALL=C \"$0\" token --dir \"$1\" --user $'zo\\xc3\\xab' ana --user ben --role editor";
    String launcher = Launcher.root().resolve("quillhouse").toString();
    var claims =
        Launcher.run(new ProcessBuilder("bash", "-c", script, launcher, dir.toString()))
            .orThrow()
            .lines()
            .map(token ->
                new String(Base64.getUrlDecoder().decode(token.split("\\.", -1)[1]), UTF_8))
            .map(JsonMapper.shared()::readTree)
            .toList();

    assertThat(claims).map(c -> c.get("sub").asString()).containsExactly("zoë", "ana", "ben");
    assertThat(claims).map(c -> c.get("role").asString()).containsOnly("editor");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xmx48m", "-Xmx200m", "-XX:+UseSerialGC", "-Xmx1g\n-Xms1g"})
  void anOperatorsJvmOptionsWinOverOurs(String options) {
    for (String command : List.of("node", "laptops")) {
      var help = Launcher.quillhouse(List.of(options), List.of(command, "--help"));
      assertThat(Launcher.run(help).orThrow()).startsWith("Usage");
    }
  }

  @Test
  void whatTheJvmItselfSaysIsNotAResult() {
    var result = Launcher.run(Launcher.quillhouse(List.of("-Xmx1k"), List.of("laptops")));

    assertThat(result.stdout()).isEmpty();
    assertThat(result.stderr()).contains("heap");
  }

  @Test
  void aScriptThatCannotReadItsAuthoritySaysSoInOneLine() {
    for (String command : List.of("cat", "put", "tail")) {
      var arguments =
          List.of(command, "rates", "--server", "https://127.0.0.1:1", "--ca", "absent");
      var script = Launcher.quillhouse(List.of(Launcher.QUICK_START), arguments);
      script.environment().put("QUILLHOUSE_TOKEN", "a.b.c");
      assertFails(Launcher.run(script), "absent does not exist");
    }
  }

  @Test
  void aNodeThatCannotStartSaysWhyInOneLine() throws IOException {
    try (var cluster = LocalCluster.brief(3).init();
        var other = LocalCluster.brief(3).init()) {
      Node n1 = cluster.node("n1");
      Node n2 = cluster.node("n2");
      int port = URI.create(n1.url()).getPort();
      for (int taken : new int[] {port, port + 1}) {
        try (var _ = new ServerSocket(taken, 1, InetAddress.getLoopbackAddress())) {
          assertFails(run("node " + n1.config()), "port " + taken, "in use");
        }
      }

      cluster.start(n1);
      cluster.awaitStarted(n1);
      assertFails(run("node " + n1.config()), "in use by another process");
      cluster.stop(n1);
      assertThat(cluster.process(n1).exitValue()).isZero();

      Folders.replace(n2.data(), other.node("n2").data());
      assertFails(run("node " + n2.config()), "another cluster");
      Folders.replace(n2.data(), n1.data());
      assertFails(run("node " + n2.config()), "of n1, not of n2");

      assertFails(run("node DIR/absent.json"), "absent.json does not exist");
      String config = Files.readString(n1.config());
      Files.writeString(n1.config(), config.substring(0, config.length() / 2));
      assertFails(run("node " + n1.config()), "is not valid");
      Files.writeString(n1.config(), config.replace("\"secret\"", "\"secrte\""));
      assertFails(run("node " + n1.config()), "secret");
      Files.writeString(n1.config(), config.replace("http://", "ftp://"));
      assertFails(run("node " + n1.config()), "should start with http://");
    }
  }

  @Test
  void statusShowsWhatIsDownAndInspectReadsItsDiskWithoutChangingIt() throws Exception {
    String text = "\uFEFFZażółć 🗞\r\nno newline after this";
    try (var cluster = LocalCluster.brief(3).start();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      Node n2 = cluster.node("n2");
      users.startLaptop("ana", n2, "budget");
      users.appendAndSave("ana", "budget", text);
      users.agreedText("budget", List.of("ana"));
      eventually(() -> assertThat(cluster.metric(n2, "quillhouse_unwritten_bytes")).isZero());
      users.assertThreeCopies();
      assertThat(run("status --dir " + cluster.dir()).orThrow())
          .contains("Rack r2: 1 of 1 nodes up");

      cluster.kill(n2);
      Launcher.Result status = run("status --dir " + cluster.dir());
      assertThat(status.status()).isEqualTo(1);
      assertThat(status.stdout())
          .containsPattern("n2 +r2 +\\S+ +DOWN")
          .contains("Rack r2: 0 of 1 nodes up", "1024 lack n2");

      Map<Path, String> before = contents(n2.data());
      assertThat(run("inspect " + n2.data() + " --story budget"))
          .isEqualTo(new Launcher.Result(0, text, ""));
      assertThat(run("inspect " + n2.data() + " --story budge"))
          .isEqualTo(new Launcher.Result(1, "", "no copy\n"));
      assertThat(contents(n2.data())).isEqualTo(before);
      assertThat(run("inspect DIR/absent --story budget").stderr()).isEqualTo("no copy\n");
      assertThat(dir.resolve("absent")).doesNotExist();

      cluster.kill(cluster.nodes());
      assertThat(run("status --dir " + cluster.dir()).status()).isEqualTo(1);
    }
  }

  private Launcher.Result run(String command) {
    return Launcher.run(command.replace("DIR", dir.toString()).split(" ", -1));
  }

  private JsonNode describe(String folder) {
    return JsonMapper.shared().readTree(dir.resolve(folder).resolve("cluster.json"));
  }

  /// For a backup or a restore, which on a slow machine has told of its progress by then.
  static void assertFailsMidway(Launcher.Result result, String... reason) {
    String said = result.stderr().replaceFirst("^((Copied .*, and|Wrote) \\d+% of .*[.]\n)*", "");
    assertFails(new Launcher.Result(result.status(), result.stdout(), said), reason);
  }

  static void assertFails(Launcher.Result result, String... reason) {
    assertThat(result.stderr()).startsWith("quillhouse: ").hasLineCount(1).contains(reason);
    assertThat(result.stdout()).isEmpty();
    assertThat(result.status()).isEqualTo(1);
  }

  private static Map<Path, String> contents(Path folder) throws IOException {
    var contents = new TreeMap<Path, String>();
    try (var paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        String bytes = Files.isDirectory(path) ? "" : Files.readString(path, ISO_8859_1);
        contents.put(path, Files.getLastModifiedTime(path) + " " + Sha256.of(bytes));
      }
    }
    return contents;
  }
}
