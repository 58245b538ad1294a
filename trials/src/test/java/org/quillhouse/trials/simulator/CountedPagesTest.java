package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A node counts a story's packed pages as soon as it has them. Each edit has the story measured
/// afresh, so a count that jumps at one key was wrong before it.
class CountedPagesTest {
  private static final int MOST_BYTES_FOR_A_KEY = 4 << 10;

  /// No word comes twice, so its pages take about 200 kB.
  private static final String REPORT =
      new SplittableRandom(1)
          .longs(24_000)
          .mapToObj(Long::toHexString)
          .collect(Collectors.joining(" "));

  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);
  private final OpenStory story = cluster.laptop("ana", server(true), true).open("report");

  @Test
  void aHomeCountsThePagesThatItSealsAfterAPaste() {
    story.insert(0, REPORT);
    cluster.pass(2_000);

    assertThatAKeyFindsNothingUncounted(server(true));
  }

  @Test
  void aGuestCountsThePagesOfAPasteThatItIsStreamed() {
    cluster.laptop("ben", server(false), true).open("report");
    story.insert(0, REPORT);
    cluster.pass(2_000);

    assertThatAKeyFindsNothingUncounted(server(false));
  }

  @Test
  void aGuestCountsThePagesThatItDownloads() {
    story.insert(0, REPORT);
    cluster.pass(2_000);
    cluster.laptop("ben", server(false), true).open("report");
    cluster.pass(2_000);

    assertThatAKeyFindsNothingUncounted(server(false));
  }

  private void assertThatAKeyFindsNothingUncounted(Server server) {
    long countedBytes = server.node.heapBudget().storiesBytes();
    assertThat(countedBytes).isGreaterThan(REPORT.length());

    story.insert(0, "k");
    cluster.pass(1_000);

    assertThat(story.unsaved()).isZero();
    assertThat(server.node.heapBudget().storiesBytes() - countedBytes)
        .as("what one key adds to the count")
        .isLessThan(MOST_BYTES_FOR_A_KEY);
  }

  private Server server(boolean isHome) {
    return cluster.servers.stream()
        .filter(it -> it.isHomeOf("report") == isHome)
        .findFirst()
        .orElseThrow();
  }
}
