package org.quillhouse.sync.node.pacing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;

/// Chooses the nodes that should serve a story's audience. Every node that follows a story pays for
/// each of its keys, so their number follows the audience, and not the size of the cluster.
///
/// They are the homes of the story's shard and of some others. Whole triples are taken because a
/// crowd's standbys are on the rest of each node's triple, which must follow the story anyway.
///
/// For less than a crowd, all nodes work out the same shards from the story's own. Crowds are too
/// few for chance to spread them evenly. So the home that counts a crowd chooses its triples by a
/// [CrowdBalance], and tells every node. For the node's thread.
public final class CrowdNodes {
  /// Following a story that 150 people type in costs a node about as much as writing it to so many.
  public static final int LAPTOPS_A_NODE = 110;

  /// Where crowds must share nodes, more nodes for each would leave a node as many laptops, and
  /// give it more stories to follow.
  private static final int LAPTOPS_A_SHARED_NODE = 180;

  /// Fewer would save little, and would leave three nodes to check fifty backlogs that come at
  /// once.
  public static final int LEAST_NODES = 9;

  /// A story is a *crowd* from so many laptops on all nodes together.
  public static final int CROWD_LAPTOPS = 256;

  private static final int REPEAT_MILLIS = 3_000;

  /// Long enough for another home to begin counting, and to repeat the same choice.
  private static final int KEPT_MILLIS = 15_000;

  /// @param shards the story's own is first
  private record Choice(List<Integer> shards, long toldAtMillis) {}

  private final Shards shards;
  private final IntFunction<List<String>> homesOf;
  private final Map<String, Choice> choices = new HashMap<>();

  /// @param homesOf gives a shard's homes, by its index
  public CrowdNodes(Shards shards, IntFunction<List<String>> homesOf) {
    this.shards = shards;
    this.homesOf = homesOf;
  }

  /// Empty for a crowd whose choice has not been heard yet. O(shards) in a cluster that is too
  /// small to leave any node out.
  public List<String> of(String story, int laptops, long nowMillis) {
    forgetOld(nowMillis);
    Choice choice = choices.get(story);
    if (choice == null && laptops >= CROWD_LAPTOPS) {
      return List.of();
    }
    return List.copyOf(
        CrowdBalance.nodesOf(choice == null ? byChance(story) : choice.shards(), homesOf));
  }

  /// The home that counts the story's audience has told of its choice.
  public void onChosen(String story, List<Integer> chosen, long nowMillis) {
    forgetOld(nowMillis);
    choices.put(story, new Choice(chosen, nowMillis));
  }

  /// For the home that counts the story's audience, each second. O(shards) for a crowd.
  ///
  /// @param laptops may be [AudienceCensus#UNKNOWN]
  /// @return the shards whose homes should serve it, if all nodes are to be told of them now
  public Optional<List<Integer>> choose(
      String story, int laptops, Predicate<String> isAnswering, long nowMillis) {
    forgetOld(nowMillis);
    Choice last = choices.get(story);
    boolean isUnknown = laptops == AudienceCensus.UNKNOWN;
    if (last == null
        ? laptops < CROWD_LAPTOPS
        : !isUnknown && laptops <= HomeAffinity.MAX_LAPTOPS_ON_HOME) {
      return Optional.empty();
    }
    List<Integer> chosen = last == null ? byChance(story) : last.shards();
    if (!isUnknown) {
      var all = new TreeMap<String, List<Integer>>();
      choices.forEach((each, choice) -> all.put(each, choice.shards()));
      all.put(story, chosen);
      var balance = new CrowdBalance(all, shards.count(), homesOf, isAnswering);
      int each =
          all.size() == 1 || balance.hasForEach(nodesFor(laptops, LAPTOPS_A_NODE))
              ? LAPTOPS_A_NODE
              : LAPTOPS_A_SHARED_NODE;
      // The margin keeps an audience that hovers at a limit from filling and emptying a triple.
      balance.resize(story, nodesFor(laptops, each), nodesFor(laptops + laptops / 5, each));
      chosen = balance.evenOut(story);
    }
    if (last != null
        && chosen.equals(last.shards())
        && nowMillis < last.toldAtMillis() + REPEAT_MILLIS) {
      return Optional.empty();
    }
    choices.put(story, new Choice(chosen, nowMillis));
    return Optional.of(chosen);
  }

  private static int nodesFor(int laptops, int each) {
    return Math.max(LEAST_NODES, Math.ceilDiv(laptops, each));
  }

  private void forgetOld(long nowMillis) {
    choices.values().removeIf(choice -> nowMillis >= choice.toldAtMillis() + KEPT_MILLIS);
  }

  /// A cluster with several crowds has no idle nodes that a smaller audience could put to use.
  private List<Integer> byChance(String story) {
    var chosen = new ArrayList<Integer>();
    var nodes = new LinkedHashSet<String>();
    int wanted = choices.size() > 1 ? Placement.HOMES : LEAST_NODES;
    for (int turn = 0; turn < shards.count() && nodes.size() < wanted; turn++) {
      int shard = shardAt(story, turn);
      if (nodes.addAll(homesOf.apply(shard))) {
        chosen.add(shard);
      }
    }
    return chosen;
  }

  /// Neighbouring shards are mostly on the same few triples, so this steps by the golden ratio. The
  /// step is odd, and so reaches every shard.
  private int shardAt(String story, int turn) {
    return (shards.of(story) + turn * ((int) (0.618 * shards.count()) | 1)) % shards.count();
  }
}
