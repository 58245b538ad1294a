package org.quillhouse.node.membership;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.sync.Member;

/// What a node that cannot read its store asks the others before it gives that store up. It does
/// not answer them meanwhile, so two such nodes never count on each other. A call may take seconds.
public final class OtherHomes {
  private final NodeConfig config;
  private final NodeClient others;

  public OtherHomes(NodeConfig config, NodeClient others) {
    this.config = config;
    this.others = others;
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
