package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A story with more authors than a stamp can name, pastes into pastes and backlogs goes through
/// logs, snapshots, ranges and a restore. `RealRoundTripTest` has the forms that only real
/// processes write.
@ParameterizedClass(name = "seed {0}")
@ValueSource(ints = {1, 2, 3, 4, 5, 6})
class CrowdedStoryTest {
  private static final String STORY = "count";

  private final UncheckedCluster cluster;
  private final OpenStory desk;
  private int users;

  CrowdedStoryTest(int seed) {
    cluster = new UncheckedCluster(6, 512 << 20, seed);
    desk = newLaptop(cluster.servers.getFirst()).open(STORY);
  }

  @Test
  void everyFormGivesBackWhatWasSaved() {
    for (int round = 0; round < 3; round++) {
      writeARound();
      List.copyOf(cluster.servers).forEach(cluster::restart);
      assertEveryNodeGivesIt("from logs");
    }
    cluster.wipe(aHome());
    assertEveryNodeGivesIt("copied by itself");

    String text = desk.replica().text();
    desk.close();
    cluster.pass(60_000);
    Server emptied = cluster.wipe(aHome());
    assertEveryNodeGives(text, "from snapshots and a range");
    assertThat(emptied.node.meter(Meter.RANGE_STORIES_TOTAL)).isPositive();

    cluster.restore(STORY, cluster.savedBatches(STORY), true);
    assertEveryNodeGives(text, "restored");
  }

  private void writeARound() {
    var random = cluster.random;
    for (int i = 0; i < 17; i++) {
      write(story -> story.insert(story.replica().length(), "12. "));
    }
    int start = desk.replica().length();
    write(story -> story.insert(start, words(random.nextInt(70_000, 200_000))));
    write(story -> story.insert(start, words(random.nextInt(9_000, 15_000))));
    write(story -> story.insert(start + random.nextInt(70_000), words(random.nextInt(2, 100_000))));
    write(story -> {
      for (int keys = random.nextInt(1, 3_000); keys > 0; keys--) {
        story.insert(random.nextInt(story.replica().length()), words(1));
      }
    });
  }

  private void write(Consumer<OpenStory> edits) {
    Laptop laptop = newLaptop(cluster.random.pick(cluster.servers));
    OpenStory story = laptop.open(STORY);
    edits.accept(story);
    cluster.millisUntil(
        () -> story.unsaved() == 0 && desk.replica().length() == story.replica().length());
    laptop.machine.offline();
  }

  private void assertEveryNodeGivesIt(String form) {
    assertEveryNodeGives(desk.replica().text(), form);
  }

  private void assertEveryNodeGives(String text, String form) {
    cluster.pass(5_000);
    for (Server server : cluster.servers) {
      if (server.isHomeOf(STORY)) {
        Replica stored =
            Replica.load(server.disk.read(DiskLayout.storyPrefix(STORY), DiskLayout::batches));
        assertThat(stored.text().equals(text)).as("a disk, %s", form).isTrue();
      }
      Laptop reader = newLaptop(server);
      assertThat(reader.open(STORY).replica().text().equals(text))
          .as("a download, %s", form)
          .isTrue();
      reader.machine.offline();
    }
  }

  private Laptop newLaptop(Server server) {
    return cluster.laptop("reporter" + users++, server, true);
  }

  private Server aHome() {
    return cluster.random.pick(cluster.servers.stream().filter(it -> it.isHomeOf(STORY)).toList());
  }

  private String words(int length) {
    return Character.toString('a' + users % 26).repeat(length);
  }
}
