package org.quillhouse.node.membership;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;

/// Asks other nodes which shards they have whole. A node that cannot read its store does so before
/// it gives that store up. It does not answer them meanwhile, so two such nodes never count on each
/// other. A call may take seconds.
public final class OtherHomes {
  private final NodeConfig config;
  private final NodeClient others;

  public OtherHomes(NodeConfig config, NodeClient others) {
    this.config = config;
    this.others = others;
  }

  /// Under which placements another node is a complete home. With no answer, under none.
  public CompletableFuture<Predicate<Placement>> completenessOf(Member member) {
    return others
        .get(member, ClusterRoutes.REPORT, MembershipReport.class)
        .thenApply(report ->
            placement -> report.filter(it -> it.isComplete(member.name(), placement)).isPresent());
  }

  /// Whether every shard that this node is or was lately a home of has two complete homes now.
  public boolean canRefill() {
    String self = config.self().name();
    var answers = new HashMap<String, CompletableFuture<Optional<MembershipReport>>>();
    for (Member member : new RosterFile(config).get().members()) {
      if (!member.name().equals(self)) {
        answers.put(
            member.name(), others.get(member, ClusterRoutes.REPORT, MembershipReport.class));
      }
    }
    Map<String, MembershipReport> reports = new HashMap<>();
    answers.forEach((name, answer) -> answer.join().ifPresent(it -> reports.put(name, it)));
    return !reports.isEmpty()
        && MembershipReport.newestPlacements(reports.values()).stream()
            .filter(placement -> placement.hasHome(self) || self.equals(placement.replaced()))
            .allMatch(placement ->
                reports.entrySet().stream()
                        .filter(it -> placement.hasHome(it.getKey()))
                        .filter(it -> it.getValue().isComplete(it.getKey(), placement))
                        .count()
                    >= 2);
  }
}
