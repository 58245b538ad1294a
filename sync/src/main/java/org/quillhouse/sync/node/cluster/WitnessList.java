package org.quillhouse.sync.node.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/// A node's [Witnesses], in pairs (R18). A pair has noted a write once either of its nodes has, and
/// speaks for the node's disk only if both do.
///
/// Three pairs that share no node go by *majority*: a write needs two, and so does clearing. In any
/// other list a write needs every pair, and any one clears. Either way, those that clear the node
/// include a pair that noted each write.
public record WitnessList(List<List<String>> pairs) {
  static final int PAIR = 2;
  static final int PAIRS_FOR_A_MAJORITY = 3;
  static final WitnessList EMPTY = new WitnessList(List.of());

  public WitnessList {
    pairs = List.copyOf(pairs);
  }

  /// The reverse of [#names].
  public static WitnessList of(List<String> names) {
    return new WitnessList(names.stream().gather(Gatherers.windowFixed(PAIR)).toList());
  }

  /// Whether the node is cleared if these witnesses find nothing missing.
  public boolean isClearedBy(Predicate<String> vouches) {
    return couldClear(pair -> pair.stream().allMatch(vouches));
  }

  /// Whether no write can be witnessed without these witnesses.
  public boolean isLostWithout(Predicate<String> isOut) {
    return isClearedBy(isOut);
  }

  /// Whether the pairs that pass `test` are enough to clear the node. A write is witnessed once
  /// those that lack it are not.
  boolean couldClear(Predicate<List<String>> test) {
    long passing = pairs.stream().filter(test).count();
    return passing > 1 || (passing == 1 && !goesByMajority());
  }

  boolean goesByMajority() {
    return pairs.size() == PAIRS_FOR_A_MAJORITY
        && Set.copyOf(names()).size() == PAIRS_FOR_A_MAJORITY * PAIR;
  }

  /// One pair after another, as the disk has them. A node can be in several.
  List<String> names() {
    return pairs.stream().flatMap(List::stream).toList();
  }

  /// The nodes of the fewest pairs that can witness a write.
  List<String> firstToAsk() {
    return goesByMajority() ? names().subList(0, 2 * PAIR) : names();
  }

  boolean isEmpty() {
    return pairs.isEmpty();
  }

  boolean contains(String node) {
    return pairs.stream().anyMatch(pair -> pair.contains(node));
  }

  /// Whether it can still clear the node after the loss of any one of these homes.
  boolean outlives(List<String> homes) {
    return goesByMajority() || !outside(homes).isEmpty();
  }

  /// The pairs that have none of these nodes.
  List<List<String>> outside(List<String> homes) {
    return pairs.stream().filter(pair -> Collections.disjoint(pair, homes)).toList();
  }

  WitnessList with(List<String> pair) {
    var more = new ArrayList<>(pairs);
    more.add(pair);
    return new WitnessList(more);
  }
}
