package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.laptop.store.FolderIndex;
import org.quillhouse.trials.cluster.LocalCluster;

/// A command that follows a story goes on, or says why it cannot.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchersTest {
  private static final LocalCluster cluster = LocalCluster.brief(3).start();

  private final ApiUser ana =
      new ApiUser(cluster, cluster.node("n1"), cluster.token("ana", "editor"));
  private final String url = cluster.node("n1").url().toString();
  private final String ivo = cluster.token("ivo", "reporter");
  private final List<Process> started = new ArrayList<>();

  @TempDir Path scratch;

  @AfterEach
  void end() {
    started.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void tailSaysThatItsFolderHasFailed() throws Exception {
    Process tail = tail("toll");
    try (var folders = Files.newDirectoryStream(scratch, "quillhouse-script*")) {
      Files.move(folders.iterator().next(), scratch.resolve("cleaned"));
    }

    ana.json("PATCH", "/stories/toll/fields", "{'slug':'QUAKE'}");

    assertEnds(tail, "quillhouse: cannot write its copy");
  }

  @Test
  void tailSaysThatItHasLostAccess() throws Exception {
    Process tail = tail("source");

    ana.json("PUT", "/stories/source/access", "{'users':{'ana':'manage'}}");

    assertEnds(tail, "quillhouse: there is no such story");
  }

  @Test
  void aWatcherWhoIsPutBackOnTheListHearsOfChangesAgain() throws IOException {
    ana.json("PUT", "/stories/list/text", "Vera");
    Process host = start("laptops", "--dir", scratch.toString());
    var requests = new PrintWriter(host.outputWriter(UTF_8), true);
    BufferedReader lines = host.inputReader(UTF_8);
    String start =
        "{'id':1,'laptop':'ivo','do':'start','token':'%s','servers':['%s']}".formatted(ivo, url);
    String open = "{'id':2,'laptop':'ivo','do':'open','story':'list','watch':true}";
    requests.println(start.replace('\'', '"'));
    requests.println(open.replace('\'', '"'));
    awaitLine(lines, "\"length\"");
    Path copy = scratch.resolve("ivo").resolve(FolderIndex.fileOf("list"));
    eventually(() -> assertThat(copy).exists());
    ana.json("PUT", "/stories/list/access", "{'users':{'ana':'manage'}}");
    eventually(() -> assertThat(copy).doesNotExist());
    ana.share("list", "{'users':{'ana':'manage','ivo':'read'}}");

    requests.println(open.replace('\'', '"'));
    awaitLine(lines, "\"length\"");
    var put = cluster.putOver(cluster.node("n1"), "/api/stories/list/text", "Vera Oake");
    assertThat(cluster.send(put, cluster.token("ana", "editor")).join().status()).isEqualTo(200);

    assertThat(awaitLine(lines, "\"changed\"")).contains("Oake");
  }

  private static String awaitLine(BufferedReader lines, String part) {
    return lines.lines().filter(it -> it.contains(part)).findFirst().orElseThrow();
  }

  private Process tail(String story) throws IOException {
    ana.json("PUT", "/stories/" + story + "/text", "Dead: 12");
    Process tail = start("tail", story, "--server", url);
    awaitLine(tail.inputReader(UTF_8), "Dead: 12");
    return tail;
  }

  private static void assertEnds(Process tail, String message) throws Exception {
    assertThat(tail.waitFor(60, TimeUnit.SECONDS)).as("it has ended").isTrue();
    assertThat(tail.exitValue()).isOne();
    assertThat(tail.errorReader(UTF_8).readAllAsString()).contains(message).doesNotContain("\tat ");
  }

  private Process start(String... arguments) throws IOException {
    var command = new ProcessBuilder(System.getProperty("quillhouse.root") + "/quillhouse");
    command.command().addAll(List.of(arguments));
    command.environment().put("QUILLHOUSE_TOKEN", ivo);
    command.environment().put("QUILLHOUSE_JAVA_OPTS", "-Djava.io.tmpdir=" + scratch);
    started.add(command.start());
    return started.getLast();
  }
}
