package org.quillhouse.sync.node.cluster;

import static java.util.Comparator.comparingInt;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quillhouse.sync.Member;

/// Chooses a node's [Witnesses]: two nodes, in two racks other than its own. The choice affects
/// only which failures need no operator, and never an answer.
///
/// Two racks are needed so that a witness outlives any one rack. The node's own will not do, since
/// a whole rack may be restored from snapshots. A node that shares few shards with it is best,
/// since a witness is needed just when a fellow home is dead.
final class WitnessChoice {
  private static final int COUNT = 2;

  private WitnessChoice() {}

  /// Returns two names in order, or none.
  ///
  /// @param members in the same order on every node, and including `self`
  /// @param fellowHomes the other homes of each shard that `self` is a home of
  static List<String> of(
      Member self, List<Member> members, List<List<String>> fellowHomes, Predicate<String> isUp) {
    Map<String, Integer> shared = new HashMap<>();
    fellowHomes.forEach(homes -> homes.forEach(home -> shared.merge(home, 1, Integer::sum)));
    Map<String, Integer> place = placesInRacks(members);
    int own = place.getOrDefault(self.name(), 0);
    var racks = new HashSet<>(List.of(self.rack()));
    List<String> chosen =
        members.stream()
            .filter(member -> !member.equals(self) && isUp.test(member.name()))
            // A node that shares every shard could never stand in for a home.
            .filter(member -> shared.getOrDefault(member.name(), 0) < fellowHomes.size())
            .sorted(
                comparingInt((Member it) -> shared.getOrDefault(it.name(), 0))
                    // Each node begins after its own place, so that all share the work.
                    .thenComparingInt(it ->
                        Math.floorMod(place.getOrDefault(it.name(), 0) - own - 1, members.size())))
            .filter(member -> racks.add(member.rack()))
            .limit(COUNT)
            .map(Member::name)
            .sorted()
            .toList();
    return chosen.size() == COUNT ? chosen : List.of();
  }

  private static Map<String, Integer> placesInRacks(List<Member> members) {
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Integer> places = new HashMap<>();
    members.forEach(it -> places.put(it.name(), counts.merge(it.rack(), 1, Integer::sum)));
    return places;
  }
}
