package org.quillhouse.node.orders;

import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.feature.ClusterView;

/// Finds the shards in which two homes may still be working on, unaware of an order. For any thread
/// but the core's.
public record UnawareShards(CoreLoop core, ClusterView node, Newcomers newcomers) {
  public interface Newcomers {
    /// Asks a node under which placements it is a complete home. With no answer, under none.
    CompletableFuture<Predicate<Placement>> completenessOf(Member member);
  }

  /// A shard's last former home counts until its newest is complete. By then two of the three
  /// earlier homes know of the move, so no two of them work on by themselves (R13).
  ///
  /// @param unconfirmed from [AdminWriteQuorum#save]
  public boolean existAmong(List<String> unconfirmed)
      throws InterruptedException, CoreBusyException {
    Predicate<List<String>> areUnaware =
        homes -> homes.stream().filter(unconfirmed::contains).count() >= 2;
    List<Placement> all = core.ask(node::shards).stream().map(ShardStatus::placement).toList();
    if (all.stream().map(Placement::names).anyMatch(areUnaware)) {
      return true;
    }
    List<Placement> moved = all.stream().filter(it -> areUnaware.test(it.namesBefore())).toList();
    var answers = new HashMap<String, CompletableFuture<Predicate<Placement>>>();
    for (Member member : core.ask(node::members)) {
      if (moved.stream().anyMatch(it -> it.newest().name().equals(member.name()))) {
        answers.put(member.name(), newcomers.completenessOf(member));
      }
    }
    return moved.stream()
        .anyMatch(it -> {
          var answer = answers.get(it.newest().name());
          return answer == null || !answer.join().test(it);
        });
  }
}
