package org.quillhouse.sync.node.cluster;

import static java.util.stream.Collectors.groupingBy;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.sync.Member;

/// The nodes that keep a fresh memory of how far a node's disk has got, so that they can tell it of
/// a rollback (R11). Each node has two in every rack, itself included, however large the cluster
/// is. Its fellow homes remember as much, and all other nodes have a memory that is up to 2 s old.
final class ProgressMonitors {
  private static final int IN_EACH_RACK = 2;

  private ProgressMonitors() {}

  /// The names of the members that `self` monitors.
  ///
  /// @param members in the same order on every node, and including `self`
  static Set<String> monitoredBy(Member self, List<Member> members) {
    Map<String, List<Member>> racks = members.stream().collect(groupingBy(Member::rack));
    List<Member> own = racks.getOrDefault(self.rack(), List.of(self));
    int place = own.indexOf(self);
    var names = new HashSet<String>();
    for (List<Member> rack : racks.values()) {
      for (int i = 0; i < rack.size(); i++) {
        if (Math.floorMod(place - i, own.size()) < IN_EACH_RACK) {
          names.add(rack.get(i).name());
        }
      }
    }
    return names;
  }
}
