package org.quillhouse.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private final List<Member> members =
      IntStream.range(0, 30).mapToObj(i -> new Member("n" + i, "rack" + i % 3, "")).toList();

  @Test
  void everyShardHasAHomeInEachRack() {
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat(Placement.preferred(shard, members))
          .extracting(Member::rack)
          .containsExactlyInAnyOrder("rack0", "rack1", "rack2");
    }
  }

  @Test
  void aNewNodeTakesShardsOnlyForItself() {
    var grown = new ArrayList<>(members);
    var newcomer = new Member("n30", "rack1", "");
    grown.add(newcomer);

    for (int shard = 0; shard < Shards.COUNT; shard++) {
      var gained = new ArrayList<>(Placement.preferred(shard, grown));
      gained.removeAll(Placement.preferred(shard, members));
      assertThat(gained).isSubsetOf(newcomer);
    }
  }

  @Test
  void twoPlacementsWithOneNumberDoNotPassForEachOther() {
    Placement first = Placement.first(members).getFirst();
    String leaving = first.names().getFirst();

    assertThat(first.replace(leaving, "a").fingerprint())
        .isNotEqualTo(first.replace(leaving, "b").fingerprint());
  }
}
