package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// One feed of the fault run's `flood`, when neither processors nor network are short.
class BulkUploadTest {
  @Test
  @KnownBug("until 10 MB are saved")
  void aFeedWhoseRateLimitNeedsUnderThreeSecondsIsSavedWithinFive() {
    var cluster = new UncheckedCluster(9, 512 << 20);
    Laptop feed = cluster.laptop("feed", cluster.servers.getFirst(), true);
    List<OpenStory> stories = IntStream.range(0, 32).mapToObj(i -> feed.open("s" + i)).toList();
    feed.machine.offline();
    for (int paste = 0; paste < 22; paste++) {
      stories.forEach(story -> story.insert(story.replica().length(), "Held ".repeat(3_000)));
    }
    cluster.pass(10_000);

    feed.machine.online();

    assertThat(cluster.millisUntil(() -> stories.stream().allMatch(it -> it.unsaved() == 0)))
        .as("the milliseconds until 10 MB are saved")
        .isLessThan(5_000);
  }
}
