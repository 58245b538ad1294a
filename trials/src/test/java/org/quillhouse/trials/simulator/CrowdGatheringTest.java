package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.pacing.CrowdNodes;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// A busy story's laptops start evenly spread over twelve nodes.
class CrowdGatheringTest {
  private static final int NODES = 12;

  private final UncheckedCluster cluster = new UncheckedCluster(NODES, 512 << 20);

  @ParameterizedTest
  @CsvSource({"240,3", "900,6"})
  void onlyAsManyNodesFollowItAsItsAudienceNeeds(int audience, int neededNodes) {
    List<Laptop> laptops =
        IntStream.range(0, audience)
            .mapToObj(i -> cluster.laptop("user" + i, cluster.servers.get(i % NODES), false))
            .toList();
    List<OpenStory> copies = laptops.stream().map(it -> it.open("tally")).toList();

    type(copies.getFirst(), 60);
    int links = laptops.stream().mapToInt(it -> it.links.size()).sum();
    type(copies.getFirst(), 10);

    Map<String, Long> byNode =
        laptops.stream()
            .collect(Collectors.groupingBy(it -> it.links.getLast(), Collectors.counting()));
    assertThat(byNode.values())
        .hasSize(neededNodes)
        .allMatch(it -> it <= CrowdNodes.LAPTOPS_A_NODE);
    assertThat(cluster.servers)
        .filteredOn(it -> it.node.meter(Meter.STORIES_LOADED) > 0)
        .hasSize(neededNodes);
    assertThat(laptops.stream().mapToInt(it -> it.links.size()).sum()).isEqualTo(links);
    assertThat(copies).allMatch(it -> it.replica().length() == 70);
  }

  private void type(OpenStory story, int seconds) {
    for (int second = 0; second < seconds; second++) {
      story.insert(0, "x");
      cluster.pass(1_000);
    }
  }
}
