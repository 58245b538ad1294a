package org.quillhouse.sync;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Says where each shard belongs. Nodes are grouped into numbered *triples*, of up to three nodes
/// in different racks, and a shard belongs on one triple. So a node replicates with two peers
/// however large the cluster is, and two lost disks share a shard only if they are in one triple.
///
/// Each shard has a fixed order of preference among the numbers, and takes the first nodes in that
/// order that are in different racks. That one rule covers a dead node, uneven racks and a fourth
/// rack: where a triple lacks a node, each of its shards borrows one from its own next choice. The
/// order does not depend on who is present, so a node that comes or goes moves only its own share.
///
/// @param numbers the triple of each node, which it keeps for life
public record Triples(Map<Member, Integer> numbers) {
  public Triples {
    numbers = Map.copyOf(numbers);
  }

  /// Makes each triple from the three racks with the most nodes left, so that few are incomplete.
  public static Triples of(Collection<Member> founders) {
    var left = new ArrayList<>(founders);
    left.sort(comparing(Member::name));
    var numbers = new HashMap<Member, Integer>();
    for (int number = 0; !left.isEmpty(); number++) {
      Map<String, List<Member>> racks = left.stream().collect(groupingBy(Member::rack));
      var fullestFirst =
          comparingInt((Member member) -> -racks.getOrDefault(member.rack(), List.of()).size());
      for (Member member : firstInThreeRacks(left.stream().sorted(fullestFirst))) {
        numbers.put(member, number);
        left.remove(member);
      }
    }
    return new Triples(numbers);
  }

  /// Puts `newcomer` in the first triple that has room for a node of its rack.
  public Triples with(Member newcomer) {
    int number = 0;
    while (!hasRoom(number, newcomer.rack())) {
      number++;
    }
    var more = new HashMap<>(numbers);
    more.put(newcomer, number);
    return new Triples(more);
  }

  /// Those of the nodes that are `present`, in the same triples.
  public Triples among(Collection<Member> present) {
    var fewer = new HashMap<>(numbers);
    fewer.keySet().retainAll(present);
    return new Triples(fewer);
  }

  public Map<String, Integer> byName() {
    var byName = new TreeMap<String, Integer>();
    numbers.forEach((member, number) -> byName.put(member.name(), number));
    return byName;
  }

  /// For each shard, the up to three nodes that it belongs on. It takes a step for each shard and
  /// triple, so keep the result.
  public List<List<Member>> homes(Shards shards) {
    Map<Integer, List<Member>> triples =
        numbers.keySet().stream().collect(groupingBy(numbers::get));
    int highest = triples.isEmpty() ? 0 : Collections.max(triples.keySet());
    List<List<Integer>> orders = orders(shards, highest);
    return IntStream.range(0, shards.count())
        .mapToObj(shard ->
            firstInThreeRacks(
                orders.get(shard).stream()
                    .flatMap(number ->
                        triples.getOrDefault(number, List.of()).stream()
                            .sorted(comparingLong(it -> Shards.hash(shard + "/" + it.name()))))))
        .toList();
  }

  /// Each shard's order of preference among the triples up to `highest`. It inserts one number
  /// after another, so a new one never reorders those before it. A new number comes first for an
  /// exact share of the shards, taken from the triples that have most, and has a random later place
  /// for the rest. Hashing the first choices too would give some of 100 triples twice their share.
  private static List<List<Integer>> orders(Shards shards, int highest) {
    var orders = new ArrayList<List<Integer>>();
    var firstChoiceOf = new ArrayList<Deque<Integer>>(List.of(new ArrayDeque<>()));
    for (int shard = 0; shard < shards.count(); shard++) {
      orders.add(new ArrayList<>(List.of(0)));
      firstChoiceOf.getFirst().add(shard);
    }
    for (int number = 1; number <= highest; number++) {
      var taken = new ArrayDeque<Integer>();
      while (taken.size() < shards.count() / (number + 1)) {
        taken.add(Collections.max(firstChoiceOf, comparingInt(Deque::size)).removeLast());
      }
      firstChoiceOf.add(taken);
      var isTaken = new HashSet<>(taken);
      for (int shard = 0; shard < shards.count(); shard++) {
        int later = 1 + Math.floorMod(Shards.hash(shard + "/" + number), number);
        orders.get(shard).add(isTaken.contains(shard) ? 0 : later, number);
      }
    }
    return orders;
  }

  private boolean hasRoom(int number, String rack) {
    List<String> racks =
        numbers.entrySet().stream()
            .filter(entry -> entry.getValue() == number)
            .map(entry -> entry.getKey().rack())
            .toList();
    return racks.size() < Placement.HOMES && !racks.contains(rack);
  }

  private static List<Member> firstInThreeRacks(Stream<Member> bestFirst) {
    var racks = new HashSet<String>();
    return bestFirst.filter(member -> racks.add(member.rack())).limit(Placement.HOMES).toList();
  }
}
