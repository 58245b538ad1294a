package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// Reporters who never stop typing, and an archive whose writer has gone home. A laptop would hide
/// a loss by sending its edits again; nobody can do that for the archive.
final class BackgroundTypists implements AutoCloseable {
  private static final int REPORTERS = 4;
  private static final int LIVE_STORIES = 16;
  private static final int ARCHIVED_STORIES = 48;
  private static final long KEY_MILLIS = 25;

  private static final class Story {
    final String writer;
    final StringBuilder text = new StringBuilder();
    long lastEdit;

    Story(String writer) {
      this.writer = writer;
    }
  }

  private final LocalCluster cluster;
  private final LaptopsDriver laptops;
  private final Map<String, Story> stories = new LinkedHashMap<>();
  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> typing;
  private int keys;

  BackgroundTypists(LocalCluster cluster, Path dir) throws InterruptedException {
    this.cluster = cluster;
    laptops = new LaptopsDriver(dir, cluster.ca(), List.of(Launcher.QUICK_START), _ -> {});
    String token = cluster.token("desk", "reporter");
    laptops.call("archivist", "start", "token", token, "servers", cluster.urls());
    for (int i = 0; i < ARCHIVED_STORIES; i++) {
      open("archivist", "archived-" + i);
      type("archived-" + i, "Filed as number " + i + ".");
    }
    awaitSaved();
    laptops.call("archivist", "stop");
    for (int i = 0; i < LIVE_STORIES; i++) {
      String reporter = "reporter-" + i % REPORTERS;
      if (i < REPORTERS) {
        String server = cluster.urls().get(i % cluster.urls().size());
        laptops.call(reporter, "start", "token", token, "servers", List.of(server));
      }
      open(reporter, "live-" + i);
      type("live-" + i, "Breaking: ");
    }
    typing = clock.scheduleWithFixedDelay(this::nextKey, 0, KEY_MILLIS, TimeUnit.MILLISECONDS);
  }

  /// Holds the typing, and checks that all of it is saved, and is on every one of its homes.
  synchronized void assertNothingIsLost() throws InterruptedException {
    assertStillTyping();
    awaitSaved();
    for (var story : stories.entrySet()) {
      String id = story.getKey();
      String text = story.getValue().text.toString();
      List<Node> homes = cluster.homes(id);
      assertThat(homes).extracting(Node::rack).as("racks of " + id).doesNotHaveDuplicates();
      for (Node home : homes) {
        ProcessWaits.until(
            home.name() + " to hold " + id, () -> cluster.localText(home, id).body().equals(text));
      }
      ProcessWaits.until(id + " to be readable", () -> isReadable(homes.getFirst(), id, text));
    }
  }

  /// The same while a home is missing. Each live story must first save one more key.
  synchronized void assertAllIsSavedAndReadableAt(Node node) throws InterruptedException {
    assertStillTyping();
    for (int i = 0; i < LIVE_STORIES; i++) {
      nextKey();
    }
    awaitSaved();
    stories.forEach((id, story) ->
        ProcessWaits.until(
            id + " to be readable", () -> isReadable(node, id, story.text.toString())));
  }

  private void assertStillTyping() {
    if (typing.isDone()) {
      throw new AssertionError("the typing stopped", typing.exceptionNow());
    }
  }

  /// "Not now" is an honest answer, and anything but the right text is not.
  private boolean isReadable(Node node, String id, String text) {
    var answer = cluster.text(node, id);
    if (answer.status() == 503) {
      return false;
    }
    assertThat(answer.body()).as(id).isEqualTo(text);
    return true;
  }

  private void open(String writer, String id) {
    laptops.call(writer, "open", "story", id);
    stories.put(id, new Story(writer));
  }

  private synchronized void nextKey() {
    type("live-" + keys % LIVE_STORIES, keys + " ");
    keys++;
  }

  private void type(String id, String text) {
    Story story = Objects.requireNonNull(stories.get(id));
    story.lastEdit =
        laptops.call(story.writer, "type", "story", id, "text", text).get("edit").asLong();
    story.text.append(text);
  }

  private void awaitSaved() throws InterruptedException {
    for (var story : stories.entrySet()) {
      laptops.awaitSaved(story.getValue().writer, story.getKey(), story.getValue().lastEdit);
    }
  }

  @Override
  public void close() {
    clock.shutdownNow();
    laptops.kill();
  }
}
