package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.json.JsonMapper;

/// Stories that were restricted after the backup from which a cluster is restored.
@Timeout(300)
class RestoredRestrictionTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSuccessorsSignOffsStayClosedAndTheAuditBlamesNobodyForALostList(
      boolean hasKeys, @TempDir Path dir) throws IOException {
    Path backup = dir.resolve("backup");
    String successor;
    try (var old = small().in(dir.resolve("old")).start();
        var desk = new SignOffFixture(old, dir)) {
      ApiUser ana = editor(old, "ana");
      ana.json("PUT", "/stories/source/text", "A source says so.");
      ana.json("PUT", "/stories/rates/text", "Rates.");
      ana.json("PATCH", "/stories/rates/fields", "{'embargo':'2999-01-01T00:00:00Z'}");
      ApiUser.command(old, "backup", backup.toString());
      ana.json("PUT", "/stories/source/access", "{'users':{'ana':'manage','eve':'write'}}");
      desk.write("source", " It is Vera.", Map.of());
      ana.json("PUT", "/stories/rates/access", "{'users':{'ana':'manage'}}");

      successor = ApiUser.command(old, "archive", "rates").strip();
    }

    try (var restored = small().init()) {
      restored
          .restore(
              backup,
              "--receipt-keys="
                  + (hasKeys
                      ? dir.resolve("backup.keys")
                      : Files.createFile(dir.resolve("no.keys"))))
          .orThrow();
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      assertThat(restored.confirm()).contains(successor + ": ana (manage)");
      ApiUser ana = editor(restored, "ana");
      ApiUser mallory = editor(restored, "mallory");
      String path = "/stories/" + successor;
      String embargoed = ana.sign(successor, "release", null);

      assertThat(mallory.status(path + "/sign-offs/" + embargoed + "/text")).isEqualTo(404);
      assertThat(mallory.status(path + "/sign-offs")).isEqualTo(404);
      assertThat(ana.json(path + "/access").get("restricted").asBoolean()).isTrue();

      try (var desk = new SignOffFixture(restored, dir)) {
        desk.laptop.open("source").join().insert(0, "Truly: ");
        Eventually.eventually(() -> assertThat(restored.confirm()).contains("source: ana ("));
        Eventually.eventually(() ->
            assertThat(ana.send("GET", "/stories/source/text", "").body())
                .isEqualTo("Truly: A source says so. It is Vera."));
      }
      assertThat(mallory.status("/stories/source/text")).isEqualTo(404);
      assertThat(
              ApiUser.command(restored, "audit", "--story", "source")
                  .lines()
                  .map(JsonMapper.shared()::readTree)
                  .map(it -> it.get("user").asString() + " " + it.get("action").asString()))
          .contains("eve lost-list", "operator share")
          .doesNotContain("eve share")
          .filteredOn("ana share"::equals)
          .hasSize(hasKeys ? 1 : 0);
    }
  }

  @Test
  void oneWhoWasAddedSinceReturnsHisWordsOnlyAgainstReceiptsAndStaysOut(@TempDir Path dir)
      throws IOException {
    Path backup = dir.resolve("backup");
    try (var old = small().in(dir.resolve("old")).start();
        var desk = new SignOffFixture(old, dir)) {
      ApiUser ana = editor(old, "ana");
      ana.json("PUT", "/stories/source/text", "A source says so.");
      ana.share("source", "{'users':{'ana':'manage'}}");
      ApiUser.command(old, "backup", backup.toString());
      ana.share("source", "{'users':{'ana':'manage','ben':'write'}}");
      Story story = desk.laptopOf("ben", "reporter").open("source").join();
      story.insert(story.length(), " It is Vera.");
      SignOffFixture.awaitSaved(story);
    }

    Path noKeys = Files.createFile(dir.resolve("no.keys"));
    try (var restored = small().init()) {
      restored.restore(backup, "--receipt-keys=" + noKeys).orThrow();
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      try (var desk = new SignOffFixture(restored, dir)) {
        Story story = desk.laptopOf("ben", "reporter").open("source").join();

        Eventually.eventually(() -> assertThat(story.whyClosed()).isPresent());
        assertThat(story.whyClosed().orElseThrow()).contains("quillhouse confirm");
        assertThat(restored.confirm())
            .contains(
                "source: ana (manage)\n", "source: ben (write)\n", "cannot prove", "source: ben\n");
        assertThat(editor(restored, "ben").status("/stories/source/text")).isEqualTo(404);
        assertThat(textForAdmin(restored)).isEqualTo("A source says so.");
      }
    }

    try (var restored = small().init()) {
      restored.restore(backup).orThrow();
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      try (var desk = new SignOffFixture(restored, dir)) {
        desk.laptopOf("ben", "reporter");

        Eventually.eventually(
            () -> assertThat(textForAdmin(restored)).isEqualTo("A source says so. It is Vera."));
        assertThat(restored.confirm()).contains("source: ana (manage)\n", "source: ben (write)\n");
        assertThat(editor(restored, "ben").status("/stories/source/text")).isEqualTo(404);
      }
    }
  }

  @Test
  void anOutsiderCannotReturnTheRecordThatOnceOpenedAStoryToAll(@TempDir Path dir) {
    Path backup = dir.resolve("backup");
    try (var old = small().in(dir.resolve("old")).start();
        var desk = new SignOffFixture(old, dir)) {
      ApiUser ana = editor(old, "ana");
      ana.json("PUT", "/stories/source/text", "A source says so.");
      ana.share("source", "{'users':{'ana':'manage'}}");
      ApiUser.command(old, "backup", backup.toString());
      ana.share("source", "");
      Story story = desk.laptopOf("ben", "reporter").open("source").join();
      story.insert(0, "Who? ");
      SignOffFixture.awaitSaved(story);
    }

    try (var restored = small().init()) {
      restored.restore(backup).orThrow();
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      try (var desk = new SignOffFixture(restored, dir)) {
        desk.laptopOf("ben", "reporter");
        Eventually.eventually(
            () -> assertThat(textForAdmin(restored)).isEqualTo("Who? A source says so."));
        restored.confirm();
        assertThat(editor(restored, "ana").status("/stories/source/text")).isEqualTo(200);
        assertThat(editor(restored, "otto").status("/stories/source/text")).isEqualTo(404);
      }
    }
  }

  private static String textForAdmin(LocalCluster cluster) {
    return LaptopUsers.savedText(cluster, cluster.node("n1"), "source");
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }

  private static ApiUser editor(LocalCluster cluster, String name) {
    return new ApiUser(cluster, cluster.node("n1"), cluster.token(name, "editor"));
  }
}
