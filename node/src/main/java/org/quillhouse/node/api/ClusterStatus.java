package org.quillhouse.node.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.cluster.WitnessStatus;

/// The [NodeStatus] of all nodes, combined for `quillhouse status` and the cluster page. A shard
/// has a *copy* on each home that answers and is in sync (R11) under the newest placement that any
/// node knows. While another home is in sync, it must also have caught up after any pause or cut.
/// Only homes that all reach each other are counted, since no others can form a quorum.
///
/// @param healingObstacles why some node would not be replaced if it died now, in sentences
/// @param withoutWitnesses the nodes for which too few others run to be their witnesses (R18)
/// @param awaitsConfirm what waits for `quillhouse confirm` on any node, in sentences
public record ClusterStatus(
    List<NodeLine> nodes,
    List<RackLine> racks,
    int shards,
    List<ShortShard> shortShards,
    List<String> healingObstacles,
    List<String> withoutWitnesses,
    List<String> awaitsConfirm) {
  /// One node. `build` and `protocols` are empty if it is down.
  ///
  /// @param incompatibleWith the running nodes with which it has no protocol in common
  /// @param zooKeeperMismatch why it cannot use what is in ZooKeeper, or empty
  /// @param damage what is or was wrong with its disk, or empty
  public record NodeLine(
      String name,
      String rack,
      String url,
      String build,
      String protocols,
      boolean up,
      boolean ready,
      long homeOf,
      long fitFor,
      long waitsAsCopy,
      long laptops,
      long storiesLoaded,
      List<String> cannotReach,
      List<String> incompatibleWith,
      String zooKeeperMismatch,
      String damage,
      List<NodeStatus.Bucket> saves) {}

  public record RackLine(String name, long up, long nodes) {}

  public record ShortShard(int shard, int copies, List<String> missing) {}

  /// Puts together `views`, in which each node that answered is found by its name.
  public static ClusterStatus of(Collection<Member> members, Map<String, NodeStatus> views) {
    var newest = new TreeMap<Integer, NodeStatus.Shard>();
    views.values().stream()
        .flatMap(view -> view.shards().stream())
        .forEach(s -> newest.merge(s.shard(), s, (a, b) -> a.number() >= b.number() ? a : b));
    var shortShards = new ArrayList<ShortShard>();
    for (NodeStatus.Shard shard : newest.values()) {
      List<String> copies = connectedCopies(views, shard);
      List<String> missing = shard.homes().stream().filter(it -> !copies.contains(it)).toList();
      if (!missing.isEmpty()) {
        shortShards.add(new ShortShard(shard.shard(), Placement.HOMES - missing.size(), missing));
      }
    }
    List<NodeLine> nodes =
        members.stream().map(member -> lineOf(member, views, newest.values())).toList();
    return new ClusterStatus(
        nodes,
        racksOf(nodes),
        newest.size(),
        shortShards,
        HealingObstacles.in(views),
        NodeStatus.namesWith(WitnessStatus.IMPOSSIBLE, views.values()),
        views.values().stream()
            .flatMap(view -> Stream.ofNullable(view.awaitsConfirm()).flatMap(List::stream))
            .distinct()
            .sorted()
            .toList());
  }

  /// Whether every shard has three copies, all nodes can talk, and whichever of them died next
  /// would be replaced, so that a rack may be taken down.
  @JsonIgnore
  public boolean isHealthy() {
    return shards > 0
        && shortShards.isEmpty()
        && !isSplitByProtocol()
        && !hasZooKeeperMismatch()
        && healingObstacles.isEmpty();
  }

  public String table() {
    int name = widest(nodes.stream().map(NodeLine::name).toList(), "NODE");
    int rack = widest(nodes.stream().map(NodeLine::rack).toList(), "RACK");
    int url = widest(nodes.stream().map(NodeLine::url).toList(), "URL");
    int build = widest(nodes.stream().map(NodeLine::build).toList(), "BUILD");
    String format =
        "%%-%ds  %%-%ds  %%-%ds  %%-7s  %%7s  %%7s  %%7s  %%-%ds  %%s"
            .formatted(name, rack, url, build);
    var lines = new ArrayList<String>();
    lines.add(
        format.formatted(
            "NODE", "RACK", "URL", "STATE", "SHARDS", "LAPTOPS", "STORIES", "BUILD", ""));
    for (NodeLine node : nodes) {
      lines.add(
          format.formatted(
              node.name(),
              node.rack(),
              node.url(),
              node.ready() ? "up" : node.up() ? "CUT OFF" : "DOWN",
              node.fitFor() + "/" + node.homeOf(),
              node.up() ? node.laptops() : "-",
              node.up() ? node.storiesLoaded() : "-",
              node.up() ? node.build() : "-",
              remarksOn(node)));
    }
    lines.add("");
    racks.forEach(r -> lines.add("Rack %s: %d of %d nodes up.".formatted(r.name, r.up, r.nodes)));
    lines.addAll(shardLines());
    lines.addAll(adviceOnWaiting());
    if (isSplitByProtocol()) {
      lines.add(
          "Some nodes have NO PROTOCOL IN COMMON. Upgrade the older, or roll back the newer.");
    }
    if (hasZooKeeperMismatch()) {
      lines.add("Some nodes CANNOT READ ZOOKEEPER'S DATA, so no shard can move to them.");
    }
    if (!withoutWitnesses.isEmpty()) {
      lines.add(
          "Witnesses take two running nodes in each rack, so some shards have none on "
              + String.join(", ", withoutWitnesses)
              + ".");
      lines.add(
          "A power cut that costs a machine would leave those waiting for it, or for an operator.");
    }
    if (!healingObstacles.isEmpty()) {
      lines.add("A node that died now MIGHT NOT BE REPLACED:");
      healingObstacles.forEach(obstacle -> lines.add("  " + obstacle));
    }
    if (!awaitsConfirm.isEmpty()) {
      lines.add("After a restore or a rebuild, THIS WAITS FOR `quillhouse confirm --dir DIR`:");
      awaitsConfirm.forEach(waiting -> lines.add("  " + waiting));
    }
    return lines.stream().map(String::stripTrailing).collect(Collectors.joining("\n", "", "\n"));
  }

  private List<String> adviceOnWaiting() {
    List<String> waiting =
        nodes.stream().filter(node -> node.waitsAsCopy() > 0).map(NodeLine::name).toList();
    if (waiting.isEmpty()) {
      return List.of();
    }
    return List.of(
        "A node that may have an old disk waits until both other homes are up and have lost nothing.",
        "After a reboot one is enough, if the node has witnesses and both of them are up.",
        "To go on without them, name those that you KNOW were not put back from a snapshot or a backup:",
        "  quillhouse cluster recover --dir DIR --trust-copy " + String.join(" ", waiting));
  }

  private boolean isSplitByProtocol() {
    return nodes.stream().anyMatch(node -> !node.incompatibleWith().isEmpty());
  }

  private boolean hasZooKeeperMismatch() {
    return nodes.stream().anyMatch(node -> !node.zooKeeperMismatch().isEmpty());
  }

  private static String remarksOn(NodeLine node) {
    var remarks = new ArrayList<String>();
    if (!node.incompatibleWith().isEmpty()) {
      remarks.add(
          "speaks protocol %s, and so cannot talk to %s"
              .formatted(node.protocols(), String.join(", ", node.incompatibleWith())));
    }
    if (!node.zooKeeperMismatch().isEmpty()) {
      remarks.add(node.zooKeeperMismatch());
    }
    if (!node.damage().isEmpty()) {
      remarks.add(node.damage());
    }
    if (!node.cannotReach().isEmpty()) {
      remarks.add("cannot reach " + String.join(", ", node.cannotReach()));
    }
    if (node.waitsAsCopy() > 0) {
      remarks.add(
          "reboot or copied folder: waits for both other homes of %d shards"
              .formatted(node.waitsAsCopy()));
    }
    return String.join("; ", remarks);
  }

  private List<String> shardLines() {
    if (shards == 0) {
      return List.of("No node answers, so nothing is known of the shards.");
    }
    if (shortShards.isEmpty()) {
      return List.of("All " + shards + " shards have three copies.");
    }
    var lines =
        new ArrayList<>(
            List.of(shortShards.size() + " of " + shards + " shards are short of a copy:"));
    shortShards.stream()
        .sorted(Comparator.comparingInt(ShortShard::copies))
        .collect(
            Collectors.groupingBy(
                shard -> shard.missing().stream().sorted().toList(),
                LinkedHashMap::new,
                Collectors.mapping(shard -> String.valueOf(shard.shard()), Collectors.toList())))
        .forEach((missing, numbers) ->
            lines.add(
                "  %d lack %s%s: %s%s"
                    .formatted(
                        numbers.size(),
                        String.join(" and ", missing),
                        missing.size() > 1 ? ", and CANNOT SAVE" : "",
                        String.join(" ", numbers.subList(0, Math.min(12, numbers.size()))),
                        numbers.size() > 12 ? " ..." : "")));
    return lines;
  }

  private static NodeLine lineOf(
      Member member, Map<String, NodeStatus> views, Collection<NodeStatus.Shard> shards) {
    NodeStatus view = views.get(member.name());
    List<NodeStatus.Shard> own =
        shards.stream().filter(shard -> shard.homes().contains(member.name())).toList();
    List<String> incompatible = view == null ? List.of() : incompatibleWith(view, views.values());
    return new NodeLine(
        member.name(),
        member.rack(),
        member.url(),
        view == null ? "" : view.build(),
        view == null ? "" : view.protocols().toString(),
        view != null,
        view != null && view.ready(),
        own.size(),
        own.stream().filter(shard -> hasCopy(views, member.name(), shard)).count(),
        view == null ? 0 : view.shards().stream().filter(NodeStatus.Shard::copied).count(),
        view == null ? 0 : view.laptops(),
        view == null ? 0 : view.storiesLoaded(),
        // Nodes that are down are left out, since their own rows say so.
        view == null
            ? List.of()
            : view.unreachable().stream()
                .filter(other -> views.containsKey(other) && !incompatible.contains(other))
                .toList(),
        incompatible,
        view == null ? "" : view.membership().zooKeeperMismatch(),
        view == null ? "" : view.damage(),
        view == null ? List.of() : view.saves());
  }

  private static List<String> incompatibleWith(NodeStatus view, Collection<NodeStatus> others) {
    return others.stream()
        .filter(other -> view.protocols().newestSharedWith(other.protocols()).isEmpty())
        .map(NodeStatus::node)
        .sorted()
        .toList();
  }

  private static List<RackLine> racksOf(List<NodeLine> nodes) {
    return nodes.stream()
        .collect(Collectors.groupingBy(NodeLine::rack, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(rack ->
            new RackLine(
                rack.getKey(),
                rack.getValue().stream().filter(NodeLine::ready).count(),
                rack.getValue().size()))
        .toList();
  }

  /// The most homes with a copy that all reach each other.
  private static List<String> connectedCopies(
      Map<String, NodeStatus> views, NodeStatus.Shard shard) {
    List<NodeStatus> homes =
        shard.homes().stream().filter(it -> hasCopy(views, it, shard)).map(views::get).toList();
    return homes.stream()
        .map(first -> {
          var group = new ArrayList<>(List.of(first));
          for (NodeStatus home : homes) {
            // By name, since comparing two views would compare all their shards.
            boolean isFirst = home.node().equals(first.node());
            if (!isFirst && group.stream().allMatch(home::isInTouchWith)) {
              group.add(home);
            }
          }
          return group.stream().map(NodeStatus::node).toList();
        })
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private static boolean hasCopy(
      Map<String, NodeStatus> views, String node, NodeStatus.Shard newest) {
    return inSyncPart(views, node, newest)
        .filter(own ->
            !own.mayLag()
                || newest.homes().stream()
                    .allMatch(it -> it.equals(node) || inSyncPart(views, it, newest).isEmpty()))
        .isPresent();
  }

  private static Optional<NodeStatus.Shard> inSyncPart(
      Map<String, NodeStatus> views, String node, NodeStatus.Shard newest) {
    return Optional.ofNullable(views.get(node))
        .filter(view -> newest.shard() < view.shards().size())
        .map(view -> view.shards().get(newest.shard()))
        .filter(own -> own.number() == newest.number() && own.vouches());
  }

  private static int widest(List<String> cells, String heading) {
    return cells.stream().mapToInt(String::length).reduce(heading.length(), Math::max);
  }
}
