package org.quillhouse.sync.node.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.quillhouse.sync.Placement;

/// A shard's placement as the node `self` sees it, with what each keystroke asks worked out once.
///
/// @param slot that node's index among the homes, or -1
/// @param others the homes apart from that node
record Homes(String self, Placement placement, long fingerprint, int slot, List<String> others) {
  static Homes of(String self, Placement placement) {
    return new Homes(
        self,
        placement,
        placement.fingerprint(),
        placement.names().indexOf(self),
        placement.names().stream().filter(name -> !name.equals(self)).toList());
  }

  boolean isHome() {
    return slot >= 0;
  }

  boolean isNewest() {
    return self.equals(newest());
  }

  boolean wasLastReplaced() {
    return self.equals(placement.replaced());
  }

  boolean isLongGone() {
    return !isHome() && !wasLastReplaced();
  }

  String newest() {
    return placement.newest().name();
  }

  /// Who can witness this placement on this node's disk in the witnesses' place (R18). The replaced
  /// home is among them if the two could still answer a read together under the last placement.
  List<String> standInsForAMove() {
    return isLongGone()
        ? others
        : Stream.concat(others.stream(), Stream.ofNullable(placement.replaced()))
            .filter(name -> !name.equals(self))
            .toList();
  }

  int slotOf(String name) {
    List<Placement.Home> homes = placement.homes();
    for (int i = 0; i < homes.size(); i++) {
      if (homes.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }
}
