package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.archive.ArchiveRoutes;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.Json;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.node.ObjectNode;

/// `quillhouse archive` is run twice for one story: at once, or after something went wrong.
class RepeatedArchiveTest {
  private static final String CORRECTED = "He was not guilty. The court adjourned.";
  private static final int LONG_CHARACTERS = 5_000_000;

  @TempDir Path dir;

  @Test
  void twoCommandsAtOnceNeverBothWriteTheirText() {
    try (var cluster = small().start();
        var desk = new SignOffFixture(cluster, dir)) {
      desk.write("budget", "No.", Map.of());
      Story mallorys = desk.laptopOf("mallory", "reporter").open("budget").join();
      mallorys.insert(0, "Yes. ");
      SignOffFixture.awaitSaved(mallorys);

      List<CompletableFuture<Launcher.Result>> commands =
          Stream.of("archive budget --without mallory", "archive budget")
              .map(it ->
                  CompletableFuture.supplyAsync(
                      () -> run(cluster, it), Thread.ofPlatform().daemon()::start))
              .toList();

      Launcher.Result without = commands.getFirst().join();
      Launcher.Result with = commands.getLast().join();
      String expected = without.status() == 0 ? "No." : with.status() == 0 ? "Yes. No." : "";
      assertThat(textOf(cluster, "budget.5181")).isEqualTo(expected);
      assertThat(List.of(without, with)).anyMatch(it -> it.stderr().contains("--again"));
    }
  }

  @Test
  void correctionsInASuccessorComeBackWhenItsArchivingIsRepeatedAfterARestore() throws Exception {
    assertThat(successorAfterARestore(/* changesAfterTheBackup= */ false)).isEqualTo(CORRECTED);
  }

  @Test
  @KnownBug("the correction")
  void soTheyDoIfTheStoryHadChangedSinceTheBackup() throws Exception {
    assertThat(successorAfterARestore(/* changesAfterTheBackup= */ true))
        .as("the correction")
        .isEqualTo(CORRECTED);
  }

  @Test
  @KnownBug("the story in which it carries on")
  void soTheyDoIfTheLaptopReturnsFirst() {
    Path backup = dir.resolve("backup");
    String first = correctASuccessorAfter(backup, /* changesAfterTheBackup= */ false);
    try (var restored = small().init()) {
      startFrom(backup, restored);
      bringCorrectionsBack(restored, first);

      String next = run(restored, "archive budget").orThrow().strip();

      assertThat(textOf(restored, next))
          .as("the story in which it carries on")
          .isEqualTo(CORRECTED);
    }
  }

  private String successorAfterARestore(boolean changesAfterTheBackup) {
    Path backup = dir.resolve("backup");
    correctASuccessorAfter(backup, changesAfterTheBackup);
    try (var restored = small().init()) {
      startFrom(backup, restored);
      String next = run(restored, "archive budget").orThrow().strip();
      bringCorrectionsBack(restored, next);
      return textOf(restored, next);
    }
  }

  /// Takes the backup, archives a story, and returns the id of its corrected successor.
  private String correctASuccessorAfter(Path backup, boolean changesAfterTheBackup) {
    try (var cluster = small().start();
        var desk = new SignOffFixture(cluster, dir)) {
      desk.write("budget", "He was guilty. The court rose.", Map.of());
      run(cluster, "backup " + backup).orThrow();
      if (changesAfterTheBackup) {
        desk.write("budget", " More follows.", Map.of());
      }
      String next = run(cluster, "archive budget").orThrow().strip();
      Story story = desk.laptopOf("ana", "editor").open(next).join();
      story.delete(25, 29);
      story.insert(25, "adjourned");
      story.insert(7, "not ");
      SignOffFixture.awaitSaved(story);
      return next;
    }
  }

  private static void startFrom(Path backup, LocalCluster restored) {
    run(restored, "restore " + backup).orThrow();
    restored.nodes().forEach(restored::start);
    restored.awaitReady();
  }

  private void bringCorrectionsBack(LocalCluster restored, String successor) {
    try (var desk = new SignOffFixture(restored, dir)) {
      Story story = desk.laptopOf("ana", "editor").open(successor).join();
      eventually(() -> assertThat(textOf(restored, successor)).contains("not ", "adjourned"));
      SignOffFixture.awaitSaved(story);
    }
  }

  @Test
  void recoverNamesAnArchivedStoryWhoseSuccessorIsGone() {
    try (var cluster = small().start();
        var admin = new AdminClient(new ClusterFolder(cluster.dir()))) {
      try (var desk = new SignOffFixture(cluster, dir)) {
        desk.write("budget", "Taxes rise.", Map.of());
      }
      Node survivor = cluster.node("n3");
      eventually(() -> assertThat(cluster.localText(survivor, "budget").status()).isEqualTo(200));
      // The survivor has the order and not the new story, as if it had been down for the writing.
      var order = new ArchiveRoutes.Order("budget", "budget.5181");
      admin.order(ArchiveRoutes.PATH, order, 0, ArchiveRoutes.Outcome.class);
      eventually(() ->
          assertThat(cluster.get(survivor, ArchiveRoutes.PATH).join().body()).contains("budget"));
      List<Node> lost = cluster.nodes().subList(0, 2);
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      lost.forEach(cluster::start);
      lost.forEach(cluster::awaitReady);

      assertThat(run(cluster, "cluster recover").stderr())
          .contains("budget.5181 is gone", "archive budget");

      run(cluster, "archive budget").orThrow();
      assertThat(textOf(cluster, "budget.5181")).isEqualTo("Taxes rise.");
    }
  }

  @Test
  void aTextThatIsTooLongForOneUserIsCarriedOnOnceTheLimitIsRaised() throws IOException {
    try (var cluster = small().init()) {
      assertThat(archiveAFullStory(cluster).stderr()).contains("raise bytes_per_story");
      assertThat(cluster.get(cluster.node("n1"), "/api/stories/budget.5181/headline").join().body())
          .isEqualTo("Count goes on");

      cluster.kill(cluster.nodes());
      startWithLimit(cluster, 16);
      run(cluster, "archive budget").orThrow();

      assertThat(textOf(cluster, "budget.5181").length()).isEqualTo(LONG_CHARACTERS);
    }
  }

  @Test
  @KnownBug("the status of archive")
  void soItIsWithinTheLimitUnderWhichItWasWritten() throws IOException {
    try (var cluster = small().init()) {
      assertThat(archiveAFullStory(cluster).status()).as("the status of archive").isZero();
    }
  }

  private Launcher.Result archiveAFullStory(LocalCluster cluster) throws IOException {
    startWithLimit(cluster, 8);
    try (var desk = new SignOffFixture(cluster, dir)) {
      Story story = desk.write("budget", "x".repeat(100_000), Map.of("headline", "Count goes on"));
      while (story.length() < LONG_CHARACTERS) {
        story.insert(story.length(), "x".repeat(100_000));
        SignOffFixture.awaitSaved(story);
      }
    }
    return run(cluster, "archive budget");
  }

  private static void startWithLimit(LocalCluster cluster, int storyMegabytes) throws IOException {
    for (Node node : cluster.nodes()) {
      var config = (ObjectNode) Json.MAPPER.readTree(node.config());
      config.putObject("limits").put("bytes_per_story", storyMegabytes << 20);
      Files.writeString(node.config(), config.toString());
      cluster.start(node);
    }
    cluster.awaitReady();
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }

  private static String textOf(LocalCluster cluster, String story) {
    return LaptopUsers.savedText(cluster, cluster.node("n1"), story);
  }

  private static Launcher.Result run(LocalCluster cluster, String command) {
    var arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.add("--dir=" + cluster.dir());
    return Launcher.run(arguments.toArray(String[]::new));
  }
}
