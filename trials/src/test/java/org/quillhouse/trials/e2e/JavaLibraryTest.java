package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// The Java client against real nodes, where a program's waits must all end.
@Timeout(300)
class JavaLibraryTest {
  private static final String STORY = "verdict";

  @TempDir Path scratch;

  @Test
  void aRestoreTakesAScriptsEditAndLeavesTheWordsThatWereTypedAfterIt() throws Exception {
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
      Launcher.run("restore", backup, "--dir", fresh.dir().toString()).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      put(fresh, "The jury is back. Tally: 7");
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
    var request =
        cluster
            .request(cluster.nodes().getFirst(), "/api/stories/" + STORY + "/text")
            .header("Content-Type", "text/plain")
            .PUT(BodyPublishers.ofString(text));
    String token = cluster.token("robot", "reporter");
    eventually(
        () -> assertThat(cluster.send(request.copy(), token).join().status()).isEqualTo(200));
  }
}
