package org.quillhouse.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SearchLaneTest {
  @Test
  void aUserWhoFillsTheirQueueDelaysAnotherByOneAnswer() {
    var turns = new ArrayList<Runnable>();
    var answered = new ArrayList<String>();
    var lane = new SearchLane(turns::add);
    IntStream.range(0, 1_000).forEach(_ -> lane.tryAdd("greedy", () -> answered.add("greedy")));

    assertThat(lane.ownerOf("ana")).isNotEqualTo(lane.ownerOf("greedy"));
    assertThat(lane.tryAdd("ana", () -> answered.add("ana"))).isTrue();
    turns.forEach(Runnable::run);

    assertThat(answered).startsWith("greedy", "ana").hasSize(65);
  }
}
