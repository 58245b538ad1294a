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
      String latest =
          desk.get(cluster.node("n1"), "/api/stories/budget/text")
              .body()
              .replaceAll("(?s).*carries on as (budget[.][0-9]+).*", "$1");
      boolean isWithout = without.stdout().strip().equals(latest);
      assertThat((isWithout ? without : with).orThrow().strip()).isEqualTo(latest);
      assertThat(textOf(cluster, latest)).isEqualTo(isWithout ? "No." : "Yes. No.");
      assertThat((isWithout ? with : without).stderr()).contains("--again");
    }
  }

  @Test
  void aRestoreRepeatsALaterArchivingSoCorrectionsComeBackInPlace() {
    Path backup = dir.resolve("backup");
    String next = correctASuccessorAfter(backup, /* changesAfterTheBackup= */ true);
    try (var restored = small().init()) {
      assertThat(startFrom(backup, restored))
          .contains(dir.resolve("old").toString())
          .doesNotContain("not found");

      assertThat(textOf(restored, next)).isEqualTo("He was guilty. The court rose. More follows.");
      bringCorrectionsBack(restored, next);
      assertThat(textOf(restored, next)).isEqualTo(CORRECTED + " More follows.");
      assertThat(restored.get(restored.node("n1"), ArchiveRoutes.PATH).join().body())
          .contains(next);
    }
  }

  @Test
  void withoutTheOldFolderARepeatedArchivingAdoptsWhatALaptopHasReturned() throws IOException {
    Path backup = dir.resolve("backup");
    String first = correctASuccessorAfter(backup, /* changesAfterTheBackup= */ false);
    Files.move(dir.resolve("old"), dir.resolve("lost"));
    // The archiving is also recorded beside the backup's first place.
    Path carriedAway = Files.move(backup, dir.resolve("carried-away"));
    Files.move(dir.resolve("backup.keys"), dir.resolve("carried-away.keys"));
    try (var restored = small().init()) {
      assertThat(startFrom(carriedAway, restored)).contains("repeat any `archive`");
      bringCorrectionsBack(restored, first);

      assertThat(run(restored, "archive budget").orThrow().strip()).isEqualTo(first);

      assertThat(textOf(restored, first)).isEqualTo(CORRECTED);
    }
  }

  /// Takes the backup, archives a story, and returns the id of its corrected successor.
  private String correctASuccessorAfter(Path backup, boolean changesAfterTheBackup) {
    try (var cluster = small().in(dir.resolve("old")).start();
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

  private static String startFrom(Path backup, LocalCluster restored) {
    Launcher.Result restore = restored.restore(backup);
    restore.orThrow();
    restored.nodes().forEach(restored::start);
    restored.awaitReady();
    return restore.stderr();
  }

  private void bringCorrectionsBack(LocalCluster restored, String successor) {
    try (var desk = new SignOffFixture(restored, dir)) {
      Story story = desk.laptopOf("ana", "editor").open(successor).join();
      eventually(() -> assertThat(textOf(restored, successor)).contains("not ", "adjourned"));
      SignOffFixture.awaitSaved(story);
    }
  }

  @Test
  void recoverRepeatsTheArchivingsAndThePurgeThatTheLastDiskMissed() {
    try (var cluster = small().start()) {
      Node survivor = cluster.node("n3");
      var eve = new ApiUser(cluster, cluster.node("n1"), cluster.token("eve", "editor"));
      for (String story : List.of("trial", "budget")) {
        eve.json("PUT", "/stories/" + story + "/text", "Jane Doe spoke.");
        eventually(() -> assertThat(cluster.localText(survivor, story).status()).isEqualTo(200));
      }
      cluster.kill(survivor);
      eve.replace("PUT", "/stories/trial/text", "A witness spoke.");
      String trial = run(cluster, "archive trial").orThrow().strip();
      String budget = run(cluster, "archive budget").orThrow().strip();
      assertThat(run(cluster, "purge trial --yes").stderr()).contains("the purge is in force");
      List<Node> lost = cluster.nodes().subList(0, 2);
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      cluster.nodes().forEach(cluster::start);
      cluster.nodes().forEach(cluster::awaitReady);

      eventually(() -> run(cluster, "cluster recover --keep-tokens").orThrow());

      assertThat(LaptopUsers.firstAnswer(cluster, survivor, "trial").status()).isEqualTo(410);
      assertThat(eve.status("/stories/budget/text")).isNotIn(200, 503);
      assertThat(textOf(cluster, trial)).isEqualTo("A witness spoke.");
      assertThat(textOf(cluster, budget)).isEqualTo("Jane Doe spoke.");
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
      var order = new ArchiveRoutes.Order("budget", "budget.5181", "budget");
      admin.order(ArchiveRoutes.PATH, order, 0, ArchiveRoutes.Outcome.class);
      eventually(() ->
          assertThat(cluster.get(survivor, ArchiveRoutes.PATH).join().body()).contains("budget"));
      List<Node> lost = cluster.nodes().subList(0, 2);
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      lost.forEach(cluster::start);
      lost.forEach(cluster::awaitReady);

      assertThat(run(cluster, "cluster recover --keep-tokens").stderr())
          .contains("budget.5181 is gone", "archive budget");

      assertThat(run(cluster, "archive budget").stderr())
          .as("for an id of another text")
          .contains("--again");
      String next = run(cluster, "archive budget --again").orThrow().strip();
      assertThat(textOf(cluster, next)).isEqualTo("Taxes rise.");
    }
  }

  @Test
  void aTextThatIsTooLongForOneUsersShareIsCarriedOnWhole() throws IOException {
    try (var cluster = small().init()) {
      String next = archiveAFullStory(cluster).orThrow().strip();

      assertThat(textOf(cluster, next).length()).isEqualTo(LONG_CHARACTERS);
      assertThat(
              cluster.get(cluster.node("n1"), "/api/stories/" + next + "/headline").join().body())
          .isEqualTo("Count goes on");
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
