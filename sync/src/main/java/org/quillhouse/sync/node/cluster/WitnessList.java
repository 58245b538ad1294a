package org.quillhouse.sync.node.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;

/// A node's [Witnesses], in pairs. Either node of a pair can note a write, and both together can
/// clear the node. So a write needs one node of every pair, and then any one pair is enough to
/// clear the node (R18).
public record WitnessList(List<List<String>> pairs) {
  static final int PAIR = 2;
  static final WitnessList EMPTY = new WitnessList(List.of());

  public WitnessList {
    pairs = List.copyOf(pairs);
  }

  /// The reverse of [#names].
  public static WitnessList of(List<String> names) {
    return new WitnessList(names.stream().gather(Gatherers.windowFixed(PAIR)).toList());
  }

  /// One pair after another, as the disk has them. A node can be in several.
  List<String> names() {
    return pairs.stream().flatMap(List::stream).toList();
  }

  boolean isEmpty() {
    return pairs.isEmpty();
  }

  boolean contains(String node) {
    return pairs.stream().anyMatch(pair -> pair.contains(node));
  }

  /// The pairs that outlive the loss of any of these nodes.
  List<List<String>> outside(List<String> homes) {
    return pairs.stream().filter(pair -> Collections.disjoint(pair, homes)).toList();
  }

  WitnessList with(List<String> pair) {
    var more = new ArrayList<>(pairs);
    more.add(pair);
    return new WitnessList(more);
  }
}
