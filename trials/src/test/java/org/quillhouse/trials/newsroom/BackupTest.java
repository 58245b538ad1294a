package org.quillhouse.trials.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.Launcher.Result;
import org.quillhouse.trials.cluster.LocalCluster;

@Timeout(400)
class BackupTest {
  private static final String LONG = "The court rose at four. 判決 😀\n".repeat(20_000);
  private static final String DRAFT = " Notes.".repeat(400_000);
  private static final List<String> BRIEFS =
      IntStream.range(0, 40).mapToObj(i -> "brief-" + i).toList();

  @TempDir Path scratch;

  private String typedBefore = "";
  private String typed = "";

  @Test
  void aNewClusterHasAllThatWasAcknowledgedAndTakesLaptopsUnsavedEdits() throws Exception {
    Path file = scratch.resolve("desk.backup");
    String signOff;
    try (LocalCluster old = LocalCluster.brief(3).start();
        var desk = new Desk(old, scratch.resolve("laptops"))) {
      try (var wire = new WireDesk(old, scratch.resolve("editor"))) {
        wire.typeFromManyTabs("flash", 200);
        Story flash = wire.write("flash", "Guilty." + DRAFT, Map.of("headline", "Verdict"));
        signOff = wire.sign(old.node("n1"), "flash", WireDesk.approval("release", flash, 200, 207));
      }
      writeStories(old, desk);
      backUpWhileBenTypes(old, desk, file);
      assertThat(run("restore", old, file).stderr()).contains("in use");

      old.kill(old.node("n2"));
      Result failed = run("backup", old, scratch.resolve("partial"), "--timeout", "1s");
      assertThat(failed.stderr()).contains("no backup was made");
      assertThat(scratch).isDirectoryNotContaining("glob:**partial*");
      old.kill(old.nodes());
      assertThat(run("restore", old, file).stderr()).contains("has run before");
    }

    try (LocalCluster fresh = LocalCluster.brief(4).init();
        var desk = new Desk(fresh, scratch.resolve("laptops"))) {
      byte[] whole = Files.readAllBytes(file);
      Path cut = Files.write(scratch.resolve("cut"), Arrays.copyOf(whole, whole.length - 1));
      assertThat(run("restore", fresh, cut).status()).isEqualTo(1);
      run("restore", fresh, file).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      Node node = fresh.node("n4");
      readAndKillWithoutLoadingTheDraft(fresh, node, signOff);

      assertThat(Desk.savedText(fresh, node, "long").equals(LONG)).isTrue();
      BRIEFS.forEach(id -> assertThat(Desk.savedText(fresh, node, id)).isEqualTo(id));
      String live = Desk.savedText(fresh, node, "live");
      assertThat(live).startsWith(typedBefore);
      assertThat(typed).startsWith(live);
      fresh
          .nodes()
          .forEach(
              it -> assertThat(fresh.metric(it, "quillhouse_stories_repaired_total")).isZero());

      desk.seat("ana", node, "verdict");
      desk.seat("ben", node, "live");
      assertThat(desk.agreedText("verdict", List.of("ana"))).isEqualTo("Found not guilty.");
      assertThat(desk.agreedText("live", List.of("ben"))).isEqualTo(typed);
    }
  }

  private void readAndKillWithoutLoadingTheDraft(LocalCluster cluster, Node node, String signOff) {
    try (var wire = new WireDesk(cluster, scratch.resolve("wire"))) {
      assertThat(WireDesk.ids(wire.poll(node))).containsExactly(signOff);
      assertThat(wire.fetch(node, "flash", signOff, "text").body()).isEqualTo("Guilty.");
      String kill = wire.sign(node, "flash", WireDesk.request("kill").put("follows", signOff));
      assertThat(WireDesk.ids(wire.poll(node))).containsExactly(kill);
      assertThat(WireDesk.ids(wire.signOffs(node, "flash"))).containsExactly(signOff, kill);
    }
    for (Node each : cluster.nodes()) {
      assertThat(cluster.metric(each, "quillhouse_stories_bytes")).isLessThan(DRAFT.length() / 2.0);
    }
  }

  /// The briefs are saved while n1 is away, and it is back when n3 goes.
  private void writeStories(LocalCluster cluster, Desk desk) throws InterruptedException {
    Node node = cluster.node("n2");
    desk.seat("ana", node, "verdict");
    desk.seat("ben", node, "long", "live");
    desk.appendAndSave("ana", "verdict", "Found guilty.");
    desk.laptops.call("ana", "offline");
    desk.laptops.call("ana", "type", "story", "verdict", "after", "Found ", "text", "not ");
    cluster.kill(cluster.node("n1"));
    desk.appendAndSave("ben", "long", LONG);
    for (String id : BRIEFS) {
      desk.laptops.call("ben", "open", "story", id);
      desk.appendAndSave("ben", id, id);
    }
    cluster.kill(cluster.node("n3"));
    cluster.start(cluster.node("n1"));
  }

  private void backUpWhileBenTypes(LocalCluster cluster, Desk desk, Path file)
      throws InterruptedException, IOException {
    typedBefore = "Acknowledged.";
    typed = typedBefore;
    desk.appendAndSave("ben", "live", typedBefore);
    var backup = CompletableFuture.supplyAsync(() -> run("backup", cluster, file));
    for (int key = 0; !backup.isDone() && key < 20_000; key++) {
      desk.appendAndSave("ben", "live", Desk.key(key));
      typed += Desk.key(key);
    }
    backup.join().orThrow();
    assertThat(Files.size(file)).isPositive();
  }

  private static Result run(String command, LocalCluster cluster, Path file, String... options) {
    var arguments =
        new ArrayList<>(List.of(command, file.toString(), "--dir", cluster.dir().toString()));
    arguments.addAll(List.of(options));
    return Launcher.run(arguments.toArray(String[]::new));
  }
}
