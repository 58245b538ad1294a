package org.quillhouse.cli.cluster;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quillhouse.node.membership.MembershipReport;
import org.quillhouse.node.membership.Roster;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.FormerHomes;
import org.quillhouse.sync.node.cluster.ShardStatus;

/// The cluster at one moment, put together from the nodes that answered, of which there is at least
/// one.
///
/// @param reports by node name
record ClusterSnapshot(Map<String, MembershipReport> reports) {
  Roster roster() {
    return reports.values().stream()
        .map(MembershipReport::roster)
        .reduce(Roster::merge)
        .orElseThrow();
  }

  /// Those who certainly stay. A command that reserved a retirement may have handed it out to a
  /// silent node alone, so while there is one, every such retirement counts as made.
  List<Member> surelyStaying() {
    Roster roster = roster();
    if (roster.members().stream().allMatch(it -> answers(it.name()))) {
      return roster.staying();
    }
    return reports.values().stream()
        .map(MembershipReport::reserved)
        .reduce(roster, Roster::merge)
        .staying();
  }

  boolean answers(String node) {
    return reports.containsKey(node);
  }

  Shards shards() {
    return new Shards(reports.values().iterator().next().shards().size());
  }

  /// The newest placement of each shard.
  List<Placement> placements() {
    return MembershipReport.newestPlacements(reports.values());
  }

  boolean isComplete(String node, Placement placement) {
    MembershipReport report = reports.get(node);
    return report != null && report.isComplete(node, placement);
  }

  List<String> partialHomes(Placement placement) {
    return placement.names().stream().filter(home -> !isComplete(home, placement)).toList();
  }

  long copiedShardsOf(String node) {
    MembershipReport report = reports.get(node);
    return report == null ? 0 : report.shards().stream().filter(ShardStatus::copied).count();
  }

  long shardsStoredBy(String node) {
    MembershipReport report = reports.get(node);
    return report == null ? 0 : report.shards().stream().filter(ShardStatus::stored).count();
  }

  /// The homes of these shards that do not answer.
  List<String> silentHomes(List<Placement> placements) {
    return placements.stream()
        .flatMap(placement -> placement.names().stream())
        .filter(home -> !answers(home))
        .distinct()
        .sorted()
        .toList();
  }

  /// The other nodes that may have some of this shard. A retired node is gone for good, but one
  /// that is still retiring has not handed everything over.
  List<String> formerHomes(Placement placement) {
    return FormerHomes.of(
        placement,
        roster().members().stream().map(Member::name).toList(),
        node ->
            Optional.ofNullable(reports.get(node)).map(it -> it.shards().get(placement.shard())));
  }

  /// Why these shards may be stuck, as a suffix for a progress line. Empty if no reason is known.
  String obstacle(List<Placement> placements, String except) {
    List<String> silent =
        silentHomes(placements).stream().filter(it -> !it.equals(except)).toList();
    if (!silent.isEmpty()) {
      return "; no answer from " + String.join(", ", silent);
    }
    return reports.values().stream().anyMatch(MembershipReport::joined)
        ? ""
        : "; waiting for ZooKeeper";
  }
}
