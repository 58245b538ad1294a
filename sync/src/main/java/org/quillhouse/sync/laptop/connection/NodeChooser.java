package org.quillhouse.sync.laptop.connection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Member;

/// The URLs that a laptop may dial, and which of them it has lately had reason to doubt.
///
/// Machines fail by the rack, so doubt falls on a node's whole rack. The choice goes to the rack
/// doubted longest ago, then to the node doubted longest ago, then to a home, and then to chance,
/// which spreads a crowd. Choosing costs O(nodes).
///
/// A given URL that is no node's own is taken for a load balancer. It may be the only way in, and
/// may lead to another node each time, so load balancers get every second dial.
public final class NodeChooser {
  private static final long MEMORY_MILLIS = 30_000;
  private static final long NEVER = Long.MIN_VALUE;

  private final List<String> given;
  private final boolean only;
  private final RandomGenerator random;
  private final Map<String, Member> memberAt = new HashMap<>();
  private final Map<String, String> rackOfNode = new HashMap<>();
  private final Map<String, Long> urlDoubtedAt = new HashMap<>();
  private final Map<String, Long> rackDoubtedAt = new HashMap<>();
  private List<String> urls;
  private boolean isLoadBalancersTurn = true;

  public NodeChooser(List<String> given, boolean only, RandomGenerator random) {
    this.given = given;
    this.only = only;
    this.random = random;
    urls = given;
  }

  /// Where to start: the first URL given, unless that has just failed this laptop.
  String first(long nowMillis) {
    String first = given.getFirst();
    if (lately(urlDoubtedAt.get(first), nowMillis) != NEVER) {
      return Objects.requireNonNull(choose(List.of(), null, nowMillis));
    }
    isLoadBalancersTurn = false;
    return first;
  }

  /// `url` led to `node`. It may be a proxy's, and so differ from the node's own.
  void learn(List<Member> members, String url, String node) {
    learn(members);
    members.stream().filter(it -> it.name().equals(node)).forEach(it -> memberAt.put(url, it));
  }

  public void learn(List<Member> members) {
    rackOfNode.clear();
    var known = new LinkedHashSet<>(given);
    for (Member member : members) {
      memberAt.put(member.url(), member);
      rackOfNode.put(member.name(), member.rack());
      if (!only) {
        known.add(member.url());
      }
    }
    urls = List.copyOf(known);
    memberAt.keySet().retainAll(known);
    urlDoubtedAt.keySet().retainAll(known);
  }

  void doubt(String url, long atMillis) {
    urlDoubtedAt.merge(url, atMillis, Math::max);
    rackDoubtedAt.merge(rackOf(url), atMillis, Math::max);
  }

  void trust(String url) {
    urlDoubtedAt.remove(url);
    rackDoubtedAt.remove(rackOf(url));
    isLoadBalancersTurn = true;
  }

  /// The best URL, leaving out the node named `except`, and its rack if there is another; null if
  /// there is no other node.
  @Nullable String choose(List<String> homes, @Nullable String except, long nowMillis) {
    List<String> loadBalancers = urls.stream().filter(this::isLoadBalancer).toList();
    List<String> nodes =
        urls.stream().filter(url -> !isLoadBalancer(url) && !leadsTo(url, except)).toList();
    boolean byLoadBalancer = nodes.isEmpty() || (isLoadBalancersTurn && !loadBalancers.isEmpty());
    isLoadBalancersTurn = !byLoadBalancer;
    var best = new ArrayList<String>();
    Rank bestRank = null;
    for (String url : byLoadBalancer ? loadBalancers : nodes) {
      Member member = memberAt.get(url);
      var rank =
          new Rank(
              member != null && except != null && isSameRack(member.name(), except),
              lately(rackDoubtedAt.get(rackOf(url)), nowMillis),
              lately(urlDoubtedAt.get(url), nowMillis),
              member == null || !homes.contains(member.name()));
      if (bestRank == null || rank.beats(bestRank)) {
        bestRank = rank;
        best.clear();
      }
      if (rank.equals(bestRank)) {
        best.add(url);
      }
    }
    return best.isEmpty() ? null : best.get((int) (random.nextDouble() * best.size()));
  }

  /// The own URL of the node with this name, if it may be dialled and its rack is not in doubt.
  Optional<String> ifTrusted(String node, long nowMillis) {
    return urls.stream()
        .filter(url -> leadsTo(url, node) && !isLoadBalancer(url))
        .filter(url -> lately(rackDoubtedAt.get(rackOf(url)), nowMillis) == NEVER)
        .findFirst();
  }

  boolean isSameRack(String node, String other) {
    return node.equals(other) || rackOfNode.getOrDefault(node, "").equals(rackOfNode.get(other));
  }

  boolean leadsTo(String url, @Nullable String node) {
    Member member = memberAt.get(url);
    return member != null && member.name().equals(node);
  }

  private boolean isLoadBalancer(String url) {
    Member member = memberAt.get(url);
    return member == null || !member.url().equals(url);
  }

  private String rackOf(String url) {
    Member member = memberAt.get(url);
    return member == null ? url : member.rack();
  }

  private static long lately(@Nullable Long atMillis, long nowMillis) {
    return atMillis == null || nowMillis - atMillis > MEMORY_MILLIS ? NEVER : atMillis;
  }

  private record Rank(boolean sameRack, long rackDoubtedAt, long urlDoubtedAt, boolean guest) {
    boolean beats(Rank other) {
      if (sameRack != other.sameRack) {
        return !sameRack;
      }
      if (rackDoubtedAt != other.rackDoubtedAt) {
        return rackDoubtedAt < other.rackDoubtedAt;
      }
      if (urlDoubtedAt != other.urlDoubtedAt) {
        return urlDoubtedAt < other.urlDoubtedAt;
      }
      return !guest && other.guest;
    }
  }
}
