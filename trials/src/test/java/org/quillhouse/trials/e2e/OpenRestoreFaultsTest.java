package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.cluster.LocalCluster;

/// What a restored cluster serves though it cannot know that to be right, on real processes.
@Timeout(300)
final class OpenRestoreFaultsTest {
  @TempDir Path dir;

  @Test
  @KnownBug("the archived story, for a reader")
  void withoutTheOldFolderAStoryThatWasArchivedSinceIsNotServedBeforeConfirm() {
    try (var old = LostSiteTest.small().start()) {
      userOf(old, "editor").json("PUT", "/stories/ban/text", "The child is Ann.");
      backUp(old);
      ApiUser.command(old, "archive", "ban");
    }
    try (var fresh = LostSiteTest.small().init()) {
      restore(fresh);

      assertThat(userOf(fresh, "reader").status("/stories/ban/text"))
          .as("the archived story, for a reader")
          .isNotEqualTo(200);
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
  @KnownBug("the real cluster's text")
  void whatALaptopIsToldIsSavedIsNotInATrialRestoreAlone() {
    try (var real = LostSiteTest.small().start();
        var trial = LostSiteTest.small().init()) {
      try (var desk = new SignOffFixture(real, dir)) {
        desk.write("toll", "Dead: 1", Map.of());
      }
      backUp(real);
      restore(trial);

      try (var desk = new SignOffFixture(trial, dir)) {
        Story toll = desk.write("toll", "2", Map.of());

        assertThat(textOf(real, "toll")).as("the real cluster's text").isEqualTo(toll.text());
      }
    }
  }

  private void backUp(LocalCluster cluster) {
    ApiUser.command(cluster, "backup", dir.resolve("desk.backup").toString());
  }

  private void restore(LocalCluster fresh) {
    fresh.restore(dir.resolve("desk.backup")).orThrow();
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
