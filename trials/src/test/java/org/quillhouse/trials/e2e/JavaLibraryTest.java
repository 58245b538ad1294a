package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// The Java client against real nodes, where a program's waits must all end.
@Timeout(300)
class JavaLibraryTest {
  private static final String STORY = "verdict";

  @TempDir Path scratch;

  @Test
  void afterARestoreItReturnsAScriptsEditAndTheWordsThatWereTypedAfterIt() throws Exception {
    String backup = scratch.resolve("desk.backup").toString();
    try (LocalCluster old = LocalCluster.brief(3).start();
        var pool = new LaptopPool()) {
      put(old, "The jury is back. Tally: 0");
      Launcher.run("backup", backup, "--dir", old.dir().toString()).orThrow();
      put(old, "The jury is back. Tally: 7");
      Story story = start(pool, old, "ana").open(STORY).join();
      story.insert("The jury is back".length(), " after six hours");
      awaitSaved(story);
    }

    try (LocalCluster fresh = LocalCluster.brief(3).init();
        var pool = new LaptopPool()) {
      fresh.restore(Path.of(backup)).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      Story story = start(pool, fresh, "ana").open(STORY).join();
      story.insert(0, "URGENT: ");
      awaitSaved(story);
      story.type("LATE: ");
      awaitSaved(story);

      String text = "URGENT: LATE: The jury is back after six hours. Tally: 7";
      assertThat(LaptopUsers.savedText(fresh, fresh.nodes().getLast(), STORY)).isEqualTo(text);
      eventually(() -> assertThat(story.text()).isEqualTo(text));
    }
  }

  @Test
  void onlyARestoreOfItsOwnDeskIsSentAStoryThatNobodyOpens() throws Exception {
    String backup = scratch.resolve("desk.backup").toString();
    String firstClusterId;
    try (LocalCluster old = LocalCluster.brief(3).start();
        var pool = new LaptopPool()) {
      firstClusterId = Files.readString(old.dir().resolve("desk.id"));
      // As in a folder from before there were ids.
      Files.delete(old.dir().resolve("desk.id"));
      put(old, "Verdict: ");
      Launcher.run("backup", backup, "--dir", old.dir().toString()).orThrow();
      Story story = start(pool, old, "ana").open(STORY).join();
      story.insert("Verdict: ".length(), "guilty");
      awaitSaved(story);
    }
    List<String> before = clusterFiles();

    try (LocalCluster unrelated = LocalCluster.brief(3).start();
        var pool = new LaptopPool()) {
      Story story = start(pool, unrelated, "ana").open("weather").join();
      story.type("Rain.");
      awaitSaved(story);
      assertThat(Files.readString(unrelated.dir().resolve("desk.id"))).isNotEqualTo(firstClusterId);
    }
    assertThat(clusterFiles()).hasSize(2).containsAll(before);

    try (LocalCluster fresh = LocalCluster.brief(3).init();
        var pool = new LaptopPool()) {
      fresh.restore(Path.of(backup)).orThrow();
      var options = LaptopOptions.of(fresh.token("ana", "reporter"), fresh.urls());
      assertThat(fresh.dir().resolve("desk.id")).hasContent(firstClusterId);
      Path config = fresh.nodes().getFirst().config();
      Files.delete(config.resolveSibling("desk.id"));
      assertThatThrownBy(() -> NodeConfig.read(config)).hasMessageContaining("desk.id is missing");
      Files.writeString(config.resolveSibling("desk.id"), firstClusterId);
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      pool.start(scratch.resolve("ana"), options).join();

      var node = fresh.nodes().getLast();
      eventually(
          () -> assertThat(LaptopUsers.savedText(fresh, node, STORY)).isEqualTo("Verdict: guilty"));
      var weather = fresh.request(node, "/api/stories/weather/text");
      eventually(() ->
          assertThat(fresh.send(weather.copy(), fresh.adminToken()).join().status())
              .isEqualTo(404));
    }
  }

  private List<String> clusterFiles() throws IOException {
    try (Stream<Path> files = Files.list(scratch.resolve("ana"))) {
      return files.map(Path::toString).filter(name -> name.endsWith(".cluster")).toList();
    }
  }

  @Test
  void aWaitEndsThoughTheListenerThrowsOrTheEditsAreRefused() throws Exception {
    var throwing =
        new LaptopListener() {
          @Override
          public void onSaved(String story, long edit) {
            throw new IllegalStateException("a bug in the program");
          }
        };
    try (LocalCluster cluster = LocalCluster.brief(3).start();
        var pool = new LaptopPool()) {
      var options = LaptopOptions.of(cluster.token("rui", "reader"), cluster.urls());
      Laptop laptop = pool.start(scratch.resolve("rui"), options, throwing).join();
      Story story = laptop.open(STORY).join();
      story.type("Guilty.");
      assertThatThrownBy(() -> awaitSaved(story)).hasMessageContaining("a reader may not edit");

      laptop.online();
      assertThatThrownBy(() -> awaitSaved(story)).hasMessageContaining("a reader may not edit");

      laptop.offline();
      laptop.renew(cluster.token("rui", "reporter"));
      var saved = story.saved();
      laptop.online();
      saved.get(60, TimeUnit.SECONDS);
    }
  }

  private Laptop start(LaptopPool pool, LocalCluster cluster, String user) {
    var options = LaptopOptions.of(cluster.token(user, "reporter"), cluster.urls());
    return pool.start(scratch.resolve(user), options).join();
  }

  private static void awaitSaved(Story story) throws Exception {
    story.saved().get(60, TimeUnit.SECONDS);
  }

  private static void put(LocalCluster cluster, String text) {
    String path = "/api/stories/" + STORY + "/text";
    String token = cluster.token("robot", "reporter");
    eventually(() ->
        assertThat(
                cluster
                    .send(cluster.putOver(cluster.nodes().getFirst(), path, text), token)
                    .join()
                    .status())
            .isEqualTo(200));
  }
}
