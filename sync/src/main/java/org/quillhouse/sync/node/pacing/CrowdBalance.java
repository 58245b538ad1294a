package org.quillhouse.sync.node.pacing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.quillhouse.sync.Placement;

/// Evens out how many crowds the nodes serve, by changing the triples of one crowd. A triple is
/// named by one of its shards, and a crowd's first is its own, which stays.
///
/// A crowd leaves a triple only for one that serves at least two crowds fewer. Each change thus
/// lowers the sum of the squares of the nodes' loads, so the changes come to an end.
///
/// Several homes may choose in the same moment, and would all take the emptiest triple. So each
/// first works out what the crowds before its own, in the order of their ids, are about to do.
final class CrowdBalance {
  // What a crowd costs a node. A home also has its typists, and saves its keys.
  private static final int GUEST_COST = 2;
  private static final int HOME_COST = 3;

  private final SortedMap<String, List<Integer>> crowds;
  private final IntFunction<List<String>> homesOf;
  private final Predicate<String> isAnswering;
  private final List<Integer> triples = new ArrayList<>();
  private final Set<String> allNodes = new HashSet<>();

  /// O(shards). `crowds` is changed.
  CrowdBalance(
      SortedMap<String, List<Integer>> crowds,
      int shards,
      IntFunction<List<String>> homesOf,
      Predicate<String> isAnswering) {
    this.crowds = crowds;
    this.homesOf = homesOf;
    this.isAnswering = isAnswering;
    for (int shard = 0; shard < shards; shard++) {
      if (allNodes.addAll(homesOf.apply(shard))) {
        triples.add(shard);
      }
    }
  }

  static Set<String> nodesOf(List<Integer> shards, IntFunction<List<String>> homesOf) {
    var nodes = new LinkedHashSet<String>();
    shards.forEach(shard -> nodes.addAll(homesOf.apply(shard)));
    return nodes;
  }

  /// Whether every crowd could have so many nodes to itself.
  boolean hasForEach(int nodes) {
    return crowds.size() * nodes <= allNodes.size();
  }

  /// Gives the crowd at least `leastNodes` if there are so many, and no triple that it does not
  /// need for `enoughNodes`.
  void resize(String story, int leastNodes, int enoughNodes) {
    var others = new OtherCrowds(story);
    List<Integer> chosen = shardsOf(story);
    while (chosen.size() > 1 && size(others.withoutDearest(chosen)) >= enoughNodes) {
      chosen = others.withoutDearest(chosen);
    }
    for (int tries = 0; tries < triples.size() && size(chosen) < leastNodes; tries++) {
      chosen = others.withCheapest(chosen, _ -> true);
    }
    crowds.put(story, chosen);
  }

  /// The crowd's next triples. They are better whether or not the crowds before it change theirs.
  List<Integer> evenOut(String story) {
    List<Integer> present = shardsOf(story);
    var others = new OtherCrowds(story);
    if (others.best(present).equals(present)) {
      return present;
    }
    for (String earlier : List.copyOf(crowds.headMap(story).keySet())) {
      crowds.put(earlier, new OtherCrowds(earlier).best(shardsOf(earlier)));
    }
    List<Integer> next = new OtherCrowds(story).best(present);
    return others.isBetter(next, present) ? next : present;
  }

  private List<Integer> shardsOf(String story) {
    return crowds.getOrDefault(story, List.of());
  }

  private int size(List<Integer> shards) {
    return nodesOf(shards, homesOf).size();
  }

  /// What all crowds but one cost each node, and the choices for that one which follow from it.
  private final class OtherCrowds {
    private final Map<String, Integer> costs = new HashMap<>();
    private final Comparator<Integer> byCost =
        Comparator.comparingInt(shard -> costOf(homesOf.apply(shard)));

    OtherCrowds(String story) {
      crowds.forEach((other, shards) -> {
        if (!other.equals(story)) {
          List<String> homes = homesOf.apply(shards.getFirst());
          for (String node : nodesOf(shards, homesOf)) {
            costs.merge(node, homes.contains(node) ? HOME_COST : GUEST_COST, Integer::sum);
          }
        }
      });
    }

    List<Integer> best(List<Integer> chosen) {
      List<Integer> next = withCheapest(withoutDearest(chosen), isAnswering);
      return isBetter(next, chosen) ? best(next) : chosen;
    }

    boolean isBetter(List<Integer> next, List<Integer> present) {
      int gain = costOf(nodesOf(present, homesOf)) - costOf(nodesOf(next, homesOf));
      return size(next) == size(present) && gain >= Placement.HOMES * GUEST_COST;
    }

    List<Integer> withoutDearest(List<Integer> chosen) {
      var rest = new ArrayList<>(chosen);
      if (rest.size() > 1) {
        rest.remove(/* element */ Collections.max(rest.subList(1, rest.size()), byCost));
      }
      return rest;
    }

    List<Integer> withCheapest(List<Integer> chosen, Predicate<String> isFit) {
      Set<String> nodes = nodesOf(chosen, homesOf);
      var more = new ArrayList<>(chosen);
      triples.stream()
          .filter(shard -> !nodes.containsAll(homesOf.apply(shard)))
          .filter(shard -> homesOf.apply(shard).stream().allMatch(isFit))
          .min(byCost)
          .ifPresent(more::add);
      return more;
    }

    private int costOf(Collection<String> nodes) {
      return nodes.stream().mapToInt(node -> costs.getOrDefault(node, 0)).sum();
    }
  }
}
