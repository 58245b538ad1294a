package org.quillhouse.sync;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TriplesTest {
  private static final Shards SHARDS = Shards.DEFAULT;

  @Test
  void threeHundredNodesHaveTenOrElevenShardsEachAndTwoPeers() {
    List<List<Member>> homes = Triples.of(racksOf(100, 100, 100)).homes(SHARDS);

    assertThat(shares(homes)).hasSize(300);
    assertThat(shares(homes).values()).containsOnly(10L, 11L);
    assertThat(homes.stream().map(Set::copyOf).distinct()).hasSize(100);
  }

  @Test
  void foundersInFourRacksMakeWholeTriples() {
    List<List<Member>> homes = Triples.of(racksOf(3, 3, 3, 3)).homes(SHARDS);

    assertThat(shares(homes).values()).hasSize(12).containsOnly(256L);
  }

  @Test
  void eachOfThreeUnevenRacksSharesItsCopyEvenly() {
    Map<Member, Long> shares = shares(Triples.of(racksOf(8, 4, 1)).homes(SHARDS));

    var expected = Map.of("r0", 128L, "r1", 256L, "r2", 1_024L);
    assertThat(shares)
        .allSatisfy((node, held) -> assertThat(held).isEqualTo(expected.get(node.rack())));
  }

  @Test
  void aDeadNodesShardsAreSpreadOverItsRack() {
    List<Member> alive = racksOf(10, 10, 10);
    Triples triples = Triples.of(alive);
    alive.remove(3);

    assertThat(shares(triples.among(alive).homes(SHARDS)).values()).allMatch(held -> held < 128);
  }

  @Test
  void aClusterThatGrowsNodeByNodeEndsInWholeTriples() {
    Triples triples = Triples.of(racksOf(1, 1, 1));
    for (Member member : racksOf(4, 4, 4)) {
      triples = triples.numbers().containsKey(member) ? triples : triples.with(member);
    }

    assertThat(triples).isEqualTo(Triples.of(racksOf(4, 4, 4)));
  }

  @Test
  void aNewNodeFillsThePlaceOfARetiredOne() {
    List<Member> staying = racksOf(3, 3, 3);
    Triples before = Triples.of(staying);
    Member retired = staying.remove(1);
    var newcomer = new Member("new", retired.rack(), "");

    assertThat(before.among(staying).with(newcomer).numbers().get(newcomer))
        .isEqualTo(before.numbers().get(retired));
  }

  @Test
  void whoeverComesOrGoesShardsStayInThreeRacksAndOnlyThatNodesShareMoves() {
    var random = new SplittableRandom(1);
    List<Member> members = racksOf(2, 1, 3);
    Triples triples = Triples.of(members);
    for (int step = 0; step < 100; step++) {
      List<List<Member>> before = triples.homes(SHARDS);
      boolean joins = members.size() == 6 || random.nextInt(3) > 0;
      // The first six stay, so there are always three racks.
      Member node =
          joins
              ? new Member("new" + step, "r" + random.nextInt(5), "")
              : members.remove(random.nextInt(6, members.size()));
      if (joins) {
        members.add(node);
      }
      triples = joins ? triples.with(node) : triples.among(members);

      List<List<Member>> after = triples.homes(SHARDS);
      for (int shard = 0; shard < SHARDS.count(); shard++) {
        var moved = new ArrayList<>((joins ? after : before).get(shard));
        moved.removeAll((joins ? before : after).get(shard));
        assertThat(moved).isSubsetOf(node);
        assertThat(after.get(shard).stream().map(Member::rack).distinct()).hasSize(3);
      }
    }
  }

  private static List<Member> racksOf(int... sizes) {
    var members = new ArrayList<Member>();
    for (int index = 0; index < sizes.length; index++) {
      String rack = "r" + index;
      IntStream.range(0, sizes[index])
          .forEach(i -> members.add(new Member(rack + "n" + i, rack, "")));
    }
    return members;
  }

  private static Map<Member, Long> shares(List<List<Member>> homes) {
    return homes.stream().flatMap(List::stream).collect(groupingBy(member -> member, counting()));
  }
}
