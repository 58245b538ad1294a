package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.cluster.LocalCluster;

/// What a restored cluster serves though it cannot know that to be right, on real processes.
@Timeout(300)
final class OpenRestoreFaultsTest {
  @TempDir Path dir;

  @Test
  void withoutTheOldFolderAStoryThatWasArchivedSinceIsNotServedBeforeConfirm() {
    String successor = archiveAfterABackup();
    try (var fresh = LostSiteTest.small().init()) {
      restore(fresh);

      assertThat(userOf(fresh, "reader").status("/stories/ban/text"))
          .as("the archived story, for a reader")
          .isNotEqualTo(200);
      assertThat(textOf(fresh, successor)).isEqualTo("The child is Ann.");
    }
  }

  @Test
  void norAreWordsThatWerePurgedSince() throws IOException {
    String successor;
    try (var old = LostSiteTest.small().start()) {
      userOf(old, "editor").json("PUT", "/stories/ban/text", "The child is Ann.");
      backUp(old);
      String first = ApiUser.command(old, "archive", "ban").strip();
      userOf(old, "editor").replace("PUT", "/stories/" + first + "/text", "A child was found.");
      successor = ApiUser.command(old, "archive", first).strip();
      ApiUser.command(old, "purge", "ban", "--yes");
      ApiUser.command(old, "purge", first, "--yes");
    }
    try (Stream<Path> files = Files.walk(dir)) {
      assertThat(files.filter(it -> it.toString().contains("/archivings/")))
          .isNotEmpty()
          .allSatisfy(it -> assertThat(it).content(ISO_8859_1).doesNotContain("is Ann"));
    }
    try (var fresh = LostSiteTest.small().init()) {
      restore(fresh);

      assertThat(userOf(fresh, "admin").status("/stories/ban/text")).isEqualTo(410);
      assertThat(textOf(fresh, successor)).isEqualTo("A child was found.");
    }
  }

  @Test
  void norWithACopyOfTheFolderFromBeforeTheArchiving() throws IOException {
    Path copy = dir.resolve("copy");
    try (var old = LostSiteTest.small().start()) {
      userOf(old, "editor").json("PUT", "/stories/ban/text", "The child is Ann.");
      backUp(old);
      copyFilesOf(old.dir(), copy);
      ApiUser.command(old, "archive", "ban");
    }
    try (var fresh = LostSiteTest.small().init()) {
      restore(fresh, "--old-dir=" + copy);

      assertThat(userOf(fresh, "reader").status("/stories/ban/text")).isNotIn(200, 503);
    }
  }

  /// This restore has the same bytes as one of a story that was never archived.
  @Test
  @KnownBug("the archived story, for a reader")
  void norFromABackupThatWasCarriedAwayBeforeTheArchiving(@TempDir Path safe) throws IOException {
    archiveAfterABackup();
    Files.move(dir.resolve("desk.backup"), safe.resolve("desk.backup"));
    dir = safe;
    try (var fresh = LostSiteTest.small().init()) {
      restore(fresh);

      assertThat(userOf(fresh, "reader").status("/stories/ban/text"))
          .as("the archived story, for a reader")
          .isNotEqualTo(200);
    }
  }

  /// Returns the successor's id. The old cluster's folder is then gone.
  private String archiveAfterABackup() {
    try (var old = LostSiteTest.small().start()) {
      userOf(old, "editor").json("PUT", "/stories/ban/text", "The child is Ann.");
      backUp(old);
      return ApiUser.command(old, "archive", "ban").strip();
    }
  }

  @Test
  @KnownBug("the text once the laptop is back")
  void aScriptThatRunsBeforeALaptopHasReturnedHasItsWordsOnce() {
    try (var old = LostSiteTest.small().start();
        var fresh = LostSiteTest.small().init()) {
      ApiUser robot = userOf(old, "editor");
      robot.json("PUT", "/stories/toll/text", "Dead: 12.");
      backUp(old);
      robot.replace("PUT", "/stories/toll/text", "Dead: 12. Hurt: 3.");
      try (var desk = new SignOffFixture(old, dir)) {
        desk.write("toll", " More follows.", Map.of());
      }
      old.kill(old.nodes());
      restore(fresh);
      userOf(fresh, "editor").replace("PUT", "/stories/toll/text", "Dead: 12. Hurt: 3.");

      try (var desk = new SignOffFixture(fresh, dir)) {
        desk.laptop.open("toll").join();
        eventually(() -> assertThat(textOf(fresh, "toll")).contains("More follows."));
      }

      assertThat(textOf(fresh, "toll"))
          .as("the text once the laptop is back")
          .containsOnlyOnce("Hurt: 3.");
    }
  }

  @Test
  void whatALaptopIsToldIsSavedIsNotInATrialRestoreAlone() {
    try (var real = LostSiteTest.small().start();
        var trial = LostSiteTest.small().init()) {
      try (var desk = new SignOffFixture(real, dir)) {
        desk.write("toll", "Dead: 1", Map.of());
      }
      backUp(real);
      restore(trial);

      var refusal = new CompletableFuture<String>();
      try (var pool = new LaptopPool()) {
        var listener =
            new LaptopListener() {
              @Override
              public void onRefused(String story, boolean retryable, String reason) {
                refusal.complete(reason);
              }
            };
        var options =
            LaptopOptions.of(trial.token("eve", "editor"), trial.urls()).startingOffline();
        Laptop eve = pool.start(dir.resolve("eve"), options, listener).join();
        Story toll = eve.open("toll").join();
        toll.insert(toll.length(), "2");
        CompletableFuture<?> saved = toll.saved();
        eve.online();

        CompletableFuture.anyOf(refusal, saved).join();
        assertThat(saved).as("the edit, at the trial").isNotDone();
        assertThat(refusal.join()).contains("quillhouse confirm");
      }
      assertThat(textOf(trial, "toll")).as("the trial's text").isEqualTo("Dead: 1");

      try (var desk = new SignOffFixture(real, dir)) {
        desk.laptop.open("toll").join();
        eventually(() -> assertThat(textOf(real, "toll")).isEqualTo("Dead: 12"));
      }

      trial.confirm();
      try (var desk = new SignOffFixture(trial, dir.resolve("tester"))) {
        desk.write("toll", "3", Map.of());
      }
    }
  }

  private void backUp(LocalCluster cluster) {
    ApiUser.command(cluster, "backup", dir.resolve("desk.backup").toString());
  }

  private static void copyFilesOf(Path folder, Path copy) throws IOException {
    Files.createDirectory(copy);
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
  }

  private void restore(LocalCluster fresh, String... options) {
    fresh.restore(dir.resolve("desk.backup"), options).orThrow();
    fresh.nodes().forEach(fresh::start);
    fresh.awaitReady();
  }

  private static String textOf(LocalCluster cluster, String story) {
    return LaptopUsers.savedText(cluster, cluster.node("n1"), story);
  }

  private static ApiUser userOf(LocalCluster cluster, String role) {
    return new ApiUser(cluster, cluster.node("n1"), cluster.token("a-" + role, role));
  }
}
