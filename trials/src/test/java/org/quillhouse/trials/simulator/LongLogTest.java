package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Promise 14: whenever a home is killed, it can load its stories again. A log is loaded as unsaved
/// edits, which take far more memory than the story does.
class LongLogTest {
  private static final int EDITS = 150_000;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 32 << 20);

  @Test
  void aHomeThatIsKilledAsItDownloadsManyEditsLoadsTheStoryAgain() {
    Server third = cluster.servers.getLast();
    OpenStory watched = cluster.laptop("ed", third, true).open("live");
    watched.insert(0, "x".repeat(200_000));
    cluster.millisUntil(() -> watched.unsaved() == 0);
    // The source's pages then do not fit behind this home's, which must seal its own.
    watched.insert(0, "y");
    cluster.millisUntil(() -> watched.unsaved() == 0);
    Runnable mend = cluster.cutOff(third);
    typeAllOver();

    mend.run();
    for (int waited = 0; third.node.meter(Meter.EDITS_SAVED_TOTAL) < 0.9 * EDITS; waited++) {
      assertThat(waited).as("the wait for the download").isLessThan(60_000);
      cluster.pass(1);
    }
    long logged = loggedEditsOn(third);
    Server restarted = cluster.restart(third);
    cluster.pass(20_000);

    assertThat(restarted.node.unloadableStories()).isEmpty();
    assertThat(readOn(restarted)).isInstanceOf(ReadResult.Found.class);
    assertThat(logged).isLessThan(EDITS / 4);
  }

  /// Release 0.4.0 could leave such a log. One other home is enough.
  @Test
  void aLogThatIsTooLongToLoadGivesWayToAnotherHomesSnapshot() {
    OpenStory typed = cluster.laptop("ed", cluster.servers.get(1), true).open("live");
    typed.insert(0, "x".repeat(200_000));
    cluster.millisUntil(() -> typed.unsaved() == 0);
    typeAllOver();
    typed.close();
    cluster.pass(30_000);
    Server third = cluster.servers.getLast();
    moveIntoTheLog(third);
    third = cluster.restart(third);
    cluster.pass(1_000);
    cluster.laptop("ben", third, true).open("weather").insert(0, "Fine.");
    third.node.statements().append(Names.attachedTo("weather", "sign-offs"), "release", _ -> {});
    cluster.cutOff(cluster.servers.getFirst());

    OpenStory story = cluster.laptop("ed", cluster.servers.get(1), true).open("live");
    story.insert(0, "z");

    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(10_000);
    assertThat(third.node.unloadableStories()).isEmpty();
  }

  private static void moveIntoTheLog(Server server) {
    List<Disk.Entry> entries = server.disk.read(DiskLayout.storyPrefix("live"));
    var changes = new ArrayList<Disk.Change>();
    for (Disk.Entry entry : entries) {
      if (DiskLayout.holdsEdits(entry.key())) {
        byte[] key = DiskLayout.batch("live", Section.LOG, changes.size() / 2);
        changes.addAll(List.of(new Disk.Delete(entry.key()), new Disk.Put(key, entry.value())));
      }
    }
    long digest = PackedStories.digestOf(server.disk, UncheckedCluster.SHARDS, "live");
    changes.add(
        new Disk.Put(
            DiskLayout.digestKey(UncheckedCluster.SHARDS, "live"),
            DiskLayout.digestValue(digest, StoryForm.LOGGED)));
    server.disk.apply(changes);
  }

  private void typeAllOver() {
    Laptop reporter = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory story = reporter.open("live");
    var random = new SplittableRandom(1);
    for (int i = 1; i <= EDITS; i++) {
      story.insert(random.nextInt(200_000), "b");
      if (i % 10_000 == 0) {
        cluster.millisUntil(() -> story.unsaved() == 0);
      }
    }
    cluster.pass(3_000);
  }

  private static long loggedEditsOn(Server server) {
    List<Disk.Entry> entries = server.disk.read(DiskLayout.storyPrefix("live"));
    return entries.stream()
        .filter(it -> DiskLayout.sectionOf(it.key()) == Section.LOG)
        .mapToLong(it -> Batch.countOf(it.value()))
        .sum();
  }

  private ReadResult<List<byte[]>> readOn(Server server) {
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    server.node.read("live", answers::add);
    cluster.millisUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }
}
