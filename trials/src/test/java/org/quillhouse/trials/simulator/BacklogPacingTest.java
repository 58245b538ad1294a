package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// No timer, window or limit makes colleagues wait for a returning reporter. Work takes no time
/// here, so this says nothing about the processors.
class BacklogPacingTest {
  @Test
  void aLargeBacklogKeepsNoColleaguesKeyWaiting() {
    var cluster = new UncheckedCluster(6, 512 << 20);
    List<OpenStory> typists =
        IntStream.range(0, 10)
            .mapToObj(i -> cluster.laptop("u" + i, cluster.servers.get(i % 6), false).open("hot"))
            .toList();
    typists.getFirst().insert(0, "The jury is out. ".repeat(12_000));
    cluster.pass(2_000);
    Laptop reporter = cluster.laptop("reporter", cluster.servers.getFirst(), false);
    OpenStory backlog = reporter.open("hot");
    reporter.machine.offline();
    var random = new SplittableRandom(1);
    for (int edits = 0; edits < 165_000; edits++) {
      backlog.insert(random.nextInt(backlog.replica().length()), "x");
    }
    cluster.pass(1_000);

    reporter.machine.online();
    for (int keys = 0; keys < 30; keys++) {
      typists.forEach(story -> story.insert(0, "k"));
      assertThat(cluster.millisUntil(() -> typists.stream().allMatch(it -> it.unsaved() == 0)))
          .isLessThan(100);
      cluster.pass(100);
    }

    assertThat(backlog.unsaved()).isZero();
    assertThat(typists).allMatch(it -> it.replica().length() == backlog.replica().length());
  }
}
