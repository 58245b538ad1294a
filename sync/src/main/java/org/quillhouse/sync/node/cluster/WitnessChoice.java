package org.quillhouse.sync.node.cluster;

import static java.util.Comparator.comparingInt;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.quillhouse.sync.Member;

/// Chooses a node's [Witnesses], each pair in two racks other than its own. The choice affects only
/// which failures need no operator, and never an answer.
///
/// Three pairs are best, since they go by majority. Otherwise each set of homes that the node
/// belongs to needs a pair outside it, for when a fellow home is dead. Two racks are needed so that
/// a witness outlives any one rack. The node's own will not do, since a whole rack may be restored
/// from snapshots. Each pledge waits for every pair, so sets share a pair where they can.
///
/// @param members in the same order on every node, and including `self`
record WitnessChoice(Member self, List<Member> members, Predicate<String> isUp) {
  /// Adds to `list` a pair for each set of fellow homes that has none, and can have one.
  WitnessList extend(WitnessList list, List<List<String>> sets) {
    WitnessList extended = list;
    for (List<String> fellows : sets) {
      if (!extended.outlives(fellows)) {
        WitnessList before = extended;
        extended =
            withPairOutside(
                fellows, before, sets.stream().filter(it -> !before.outlives(it)).toList());
      }
    }
    return extended;
  }

  /// Three pairs that share no node, with as few fellow homes as can be.
  Optional<WitnessList> majority(List<List<String>> sets) {
    WitnessList list = WitnessList.EMPTY;
    for (int left = WitnessList.PAIRS_FOR_A_MAJORITY; left > 0 && !sets.isEmpty(); left--) {
      list = withPairOutside(list.names(), list, sets);
    }
    return Optional.of(list).filter(WitnessList::goesByMajority);
  }

  private WitnessList withPairOutside(
      List<String> unwanted, WitnessList list, List<List<String>> sets) {
    Map<String, Integer> shared = new HashMap<>();
    sets.forEach(homes -> homes.forEach(home -> shared.merge(home, 1, Integer::sum)));
    Map<String, Integer> place = placesInRacks(members);
    int own = place.getOrDefault(self.name(), 0);
    var racks = new HashSet<>(List.of(self.rack()));
    List<String> chosen =
        members.stream()
            .filter(member -> !member.equals(self) && isUp.test(member.name()))
            .filter(member -> !unwanted.contains(member.name()))
            .sorted(
                comparingInt((Member it) -> shared.getOrDefault(it.name(), 0))
                    // Each node begins after its own place, so that all share the work.
                    .thenComparingInt(it ->
                        Math.floorMod(place.getOrDefault(it.name(), 0) - own - 1, members.size())))
            .filter(member -> racks.add(member.rack()))
            .limit(WitnessList.PAIR)
            .map(Member::name)
            .sorted()
            .toList();
    return chosen.size() == WitnessList.PAIR ? list.with(chosen) : list;
  }

  private static Map<String, Integer> placesInRacks(List<Member> members) {
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Integer> places = new HashMap<>();
    members.forEach(it -> places.put(it.name(), counts.merge(it.rack(), 1, Integer::sum)));
    return places;
  }
}
