package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;

/// Each crowd of 1,350 has a home of its own that chooses for it, among 30 nodes. All choose in the
/// same moment, and only then hear of each other's choices.
class CrowdChoicesTest {
  private static final int LAPTOPS = 1_350;

  private final List<Placement> placements =
      Placement.first(
          Shards.DEFAULT,
          IntStream.range(0, 30).mapToObj(i -> new Member("n" + i, "r" + i % 3, "")).toList());
  private long nowMillis;

  @Test
  void aCrowdThatHasTheClusterToItselfGetsFifteenNodes() {
    assertThat(settle(1, "desk")).singleElement().satisfies(it -> assertThat(it).hasSize(15));
  }

  @Test
  void tenGetNineEachAndNoNodeServesMoreThanFourBesideThoseOfWhichItIsAHome() {
    for (int names = 0; names < 20; names++) {
      List<List<String>> crowds = settle(10, names + "desk");

      assertThat(crowds).allSatisfy(it -> assertThat(it).hasSize(9));
      for (int i = 0; i < 30; i++) {
        String node = "n" + i;
        long all = crowds.stream().filter(it -> it.contains(node)).count();
        long asHome = crowds.stream().filter(it -> it.subList(0, 3).contains(node)).count();
        assertThat(all).isBetween(2L, Math.max(4, asHome));
      }
    }
  }

  @Test
  void aSmallerAudienceHasOnlyItsHomesWhileThereAreSeveralCrowds() {
    var node = new CrowdNodes(Shards.DEFAULT, shard -> placements.get(shard).names());
    node.onChosen("desk", List.of(0), 0);
    assertThat(node.of("match", 90, 0)).hasSize(9);

    node.onChosen("another desk", List.of(1), 0);

    assertThat(node.of("match", 90, 0))
        .isEqualTo(placements.get(Shards.DEFAULT.of("match")).names());
    assertThat(node.of("match", 90, 20_000)).hasSize(9);
  }

  private List<List<String>> settle(int crowds, String name) {
    List<CrowdNodes> homes =
        IntStream.range(0, crowds)
            .mapToObj(_ -> new CrowdNodes(Shards.DEFAULT, shard -> placements.get(shard).names()))
            .toList();
    List<List<String>> settled = chooseFor(8, homes, name);
    assertThat(chooseFor(30, homes, name)).isEqualTo(settled);
    return settled;
  }

  private List<List<String>> chooseFor(int seconds, List<CrowdNodes> homes, String name) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      var messages = new ArrayList<Runnable>();
      for (int i = 0; i < homes.size(); i++) {
        String story = name + i;
        homes
            .get(i)
            .choose(story, LAPTOPS, _ -> true, nowMillis)
            .ifPresent(shards ->
                messages.add(() -> homes.forEach(it -> it.onChosen(story, shards, nowMillis))));
      }
      messages.forEach(Runnable::run);
    }
    return IntStream.range(0, homes.size())
        .mapToObj(i -> homes.getFirst().of(name + i, LAPTOPS, nowMillis))
        .toList();
  }
}
