package org.quillhouse.trials.e2e;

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.ClusterFolder;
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
  @Tag("timed")
  void aNewClusterHasAllThatWasAcknowledgedAndTakesLaptopsUnsavedEdits() throws Exception {
    Path file = scratch.resolve("desk.backup");
    String signOff;
    try (LocalCluster old = LocalCluster.brief(3).start();
        var users = new LaptopUsers(old, scratch.resolve("laptops"))) {
      try (var wire = new SignOffFixture(old, scratch.resolve("editor"))) {
        wire.typeFromManyTabs("flash", 200);
        Story flash = wire.write("flash", "Guilty." + DRAFT, Map.of("headline", "Verdict"));
        signOff =
            wire.sign(old.node("n1"), "flash", SignOffFixture.approval("release", flash, 200, 207));
      }
      writeStories(old, users);
      backUpWhileBenTypes(old, users, file);
      assertThat(run("restore", old, file).stderr()).contains("in use");

      old.kill(old.node("n2"));
      Result failed = run("backup", old, scratch.resolve("partial"), "--timeout", "1s");
      assertThat(failed.stderr()).contains("no backup was made");
      assertThat(scratch).isDirectoryNotContaining("glob:**partial*");
      old.kill(old.nodes());
      assertThat(run("restore", old, file).stderr()).contains("has run before");
    }

    try (LocalCluster fresh = LocalCluster.brief(4).initOptions("--shards", "64").init();
        var users = new LaptopUsers(fresh, scratch.resolve("laptops"))) {
      byte[] whole = Files.readAllBytes(file);
      Path cut = Files.write(scratch.resolve("cut"), Arrays.copyOf(whole, whole.length - 1));
      assertThat(run("restore", fresh, cut).status()).isEqualTo(1);
      fresh.restore(file).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      Node node = fresh.node("n4");
      readAndKillWithoutLoadingTheDraft(fresh, node, signOff);

      assertThat(LaptopUsers.savedText(fresh, node, "long").equals(LONG)).isTrue();
      BRIEFS.forEach(id -> assertThat(LaptopUsers.savedText(fresh, node, id)).isEqualTo(id));
      String live = LaptopUsers.savedText(fresh, node, "live");
      assertThat(live).startsWith(typedBefore);
      assertThat(typed).startsWith(live);
      fresh
          .nodes()
          .forEach(it ->
              assertThat(
                      fresh.metric(it, "quillhouse_stories_repaired_total")
                          + fresh.metric(it, "quillhouse_range_stories_total"))
                  .isZero());

      users.startLaptop("ana", node, "verdict");
      users.startLaptop("ben", node, "live");
      assertThat(users.agreedText("verdict", List.of("ana"))).isEqualTo("Found not guilty.");
      assertThat(users.agreedText("live", List.of("ben"))).isEqualTo(typed);
    }
  }

  /// Nodes run from copies of their folders, so those that the operator keeps stay as they were.
  @Test
  void theFolderOfAClusterThatHasRunElsewhereTakesNoRestore() throws Exception {
    Path file = scratch.resolve("desk.backup");
    Path kept = scratch.resolve("kept");
    try (LocalCluster old = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      Launcher.run(new ProcessBuilder("cp", "-a", old.dir().toString(), kept.toString())).orThrow();
      old.nodes().forEach(old::start);
      old.awaitReady();
      run("backup", old, file).orThrow();
    }

    assertThat(Launcher.run("restore", file.toString(), "--dir", kept.toString()).stderr())
        .contains("made this backup");
    assertThat(kept.resolve("nodes/n1/node.json")).exists();
    try (LocalCluster fresh = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      fresh.restore(file).orThrow();
      // As if it had been interrupted before its last step.
      Path config = fresh.nodes().getLast().config();
      Files.move(config, Path.of(config + ".until-restored"));
      fresh.restore(file).orThrow();

      assertThat(run("restore", fresh, file).stderr()).contains("has had its restore");
      assertThat(fresh.nodes()).allMatch(node -> Files.exists(node.config()));
    }
  }

  @Test
  void norDoesItTakeAnotherDesksBackup() throws Exception {
    assertThat(restoreIntoAnUnrelatedFolder(/* isUsedToRevoke= */ true).stderr())
        .contains("has run before");
    assertThat(scratch.resolve("kept/nodes/n1/node.json")).exists();
  }

  @Test
  void ifNothingShowsThatItsNodesRanItsSecretIsStillNotKept() throws Exception {
    Result restore = restoreIntoAnUnrelatedFolder(/* isUsedToRevoke= */ false);

    long before = new ClusterFolder(scratch.resolve("used")).secret().issuer();
    long after = new ClusterFolder(scratch.resolve("kept")).secret().issuer();
    assertThat(restore.status() == 0 && after == before)
        .as("a restore that keeps the secret of a cluster that has run")
        .isFalse();
  }

  /// The operator keeps the folder `kept`, and its nodes run from the copy `used`.
  private Result restoreIntoAnUnrelatedFolder(boolean isUsedToRevoke) {
    Path file = scratch.resolve("desk.backup");
    String kept = scratch.resolve("kept").toString();
    try (LocalCluster desk = LocalCluster.brief(3).initOptions("--shards", "16").start()) {
      run("backup", desk, file).orThrow();
    }
    try (LocalCluster other =
        LocalCluster.brief(3).in(scratch.resolve("used")).initOptions("--shards", "16").init()) {
      other.token("mallory", "editor");
      Launcher.run(new ProcessBuilder("cp", "-a", other.dir().toString(), kept)).orThrow();
      other.nodes().forEach(other::start);
      other.awaitReady();
      Launcher.run("revoke", "mallory", "--dir", isUsedToRevoke ? kept : other.dir().toString())
          .orThrow();
    }
    return Launcher.run("restore", file.toString(), "--dir", kept);
  }

  @Test
  void noNodeCanStartWhileARestoreFirstReadsItsFile() throws Exception {
    Path pipe = scratch.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (LocalCluster fresh = LocalCluster.brief(3).init()) {
      var restoring = CompletableFuture.supplyAsync(() -> run("restore", fresh, pipe));

      try (var _ = Files.newOutputStream(pipe)) {
        assertThat(fresh.nodes()).noneMatch(node -> Files.exists(node.config()));
      }

      assertThat(restoring.join().status()).isEqualTo(1);
      assertThat(fresh.nodes()).allMatch(node -> Files.exists(node.config()));
    }
  }

  @Test
  void norWhileItOpensTheNodesDisks() throws Exception {
    try (LocalCluster fresh = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      Path stamp = fresh.node("n1").data().resolve("stamp.json");
      byte[] content = Files.readAllBytes(stamp);
      Files.delete(stamp);
      assertThat(new ProcessBuilder("mkfifo", stamp.toString()).start().waitFor()).isZero();
      var restoring =
          CompletableFuture.supplyAsync(() -> run("restore", fresh, scratch.resolve("missing")));

      try (var pipe = Files.newOutputStream(stamp)) {
        assertThat(fresh.nodes()).noneMatch(node -> Files.exists(node.config()));
        pipe.write(content);
      }

      assertThat(restoring.join().status()).isEqualTo(1);
      assertThat(fresh.nodes()).allMatch(node -> Files.exists(node.config()));
    }
  }

  /// If the second took the disks, the first would fail, and make the nodes startable under it.
  @Test
  void aSecondRestoreIsRefusedThoughTheFirstHasOpenedNoDiskYet() throws Exception {
    Path missing = scratch.resolve("missing");
    try (LocalCluster fresh = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      Path config = fresh.node("n1").config();
      Path hidden = Path.of(config + ".until-restored");
      byte[] content = Files.readAllBytes(config);
      Files.delete(config);
      assertThat(new ProcessBuilder("mkfifo", config.toString()).start().waitFor()).isZero();
      var first = CompletableFuture.supplyAsync(() -> run("restore", fresh, missing));
      Eventually.eventually(() -> assertThat(hidden).exists());

      Result second;
      try (var pipe = Files.newOutputStream(hidden)) {
        Files.delete(hidden);
        Files.write(hidden, content);
        second = run("restore", fresh, missing);
        pipe.write(content);
      }

      assertThat(first.join().status()).isEqualTo(1);
      assertThat(second.stderr()).contains("another restore");
      assertThat(fresh.nodes()).allMatch(node -> Files.exists(node.config()));
    }
  }

  private void readAndKillWithoutLoadingTheDraft(LocalCluster cluster, Node node, String signOff) {
    cluster.confirm();
    try (var wire = new SignOffFixture(cluster, scratch.resolve("wire"))) {
      assertThat(SignOffFixture.ids(wire.poll(node))).containsExactly(signOff);
      assertThat(wire.fetch(node, "flash", signOff, "text").body()).isEqualTo("Guilty.");
      String kill =
          wire.sign(node, "flash", SignOffFixture.request("kill").put("follows", signOff));
      assertThat(SignOffFixture.ids(wire.poll(node))).containsExactly(kill);
      assertThat(SignOffFixture.ids(wire.signOffs(node, "flash"))).containsExactly(signOff, kill);
    }
    for (Node each : cluster.nodes()) {
      assertThat(cluster.metric(each, "quillhouse_stories_bytes")).isLessThan(DRAFT.length() / 2.0);
    }
  }

  /// The briefs are saved while n1 is away, and it is back when n3 goes.
  private void writeStories(LocalCluster cluster, LaptopUsers users) throws InterruptedException {
    Node node = cluster.node("n2");
    users.startLaptop("ana", node, "verdict");
    users.startLaptop("ben", node, "long", "live");
    users.appendAndSave("ana", "verdict", "Found guilty.");
    users.laptops.call("ana", "offline");
    users.laptops.call("ana", "type", "story", "verdict", "after", "Found ", "text", "not ");
    cluster.kill(cluster.node("n1"));
    users.appendAndSave("ben", "long", LONG);
    for (String id : BRIEFS) {
      users.laptops.call("ben", "open", "story", id);
      users.appendAndSave("ben", id, id);
    }
    cluster.kill(cluster.node("n3"));
    cluster.start(cluster.node("n1"));
  }

  private void backUpWhileBenTypes(LocalCluster cluster, LaptopUsers users, Path file)
      throws InterruptedException, IOException {
    typedBefore = "Acknowledged.";
    typed = typedBefore;
    users.appendAndSave("ben", "live", typedBefore);
    var backup = CompletableFuture.supplyAsync(() -> run("backup", cluster, file));
    for (int key = 0; !backup.isDone() && key < 20_000; key++) {
      users.appendAndSave("ben", "live", LaptopUsers.key(key));
      typed += LaptopUsers.key(key);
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
