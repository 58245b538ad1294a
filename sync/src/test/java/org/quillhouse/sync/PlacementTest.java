package org.quillhouse.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private final List<Member> members =
      IntStream.range(0, 30).mapToObj(i -> new Member("n" + i, "rack" + i % 3, "")).toList();

  @Test
  void twoPlacementsWithOneNumberDoNotPassForEachOther() {
    Placement first = Placement.first(Shards.DEFAULT, members).getFirst();
    String leaving = first.names().getFirst();

    assertThat(first.replace(leaving, "a").fingerprint())
        .isNotEqualTo(first.replace(leaving, "b").fingerprint());
  }
}
