package org.quillhouse.node.http;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.Node;

/// Writes a revocation or an archiving to the [GossipMap]. Like an edit, it is confirmed once it is
/// on disks in two racks.
public record AdminWriteQuorum(CoreLoop core, Node node, GossipMap orders) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /// Returns the nodes that have not confirmed, and will learn of it when they are back. Throws a
  /// 503 if fewer than two racks confirm within two seconds.
  public List<String> save(Map<String, GossipMap.Entry> order)
      throws InterruptedException, CoreBusyException {
    List<Member> members = core.ask(() -> node.isReady() ? node.members() : List.of());
    if (members.isEmpty()) {
      throw HttpProblem.notNow("This node is starting.");
    }
    List<String> names = members.stream().map(Member::name).toList();
    Set<String> holders = orders.put(order, it -> it.containsAll(names), TIMEOUT);
    long racks =
        members.stream()
            .filter(it -> holders.contains(it.name()))
            .map(Member::rack)
            .distinct()
            .count();
    if (racks < 2) {
      throw HttpProblem.notNow("The order is not yet on disks in two racks.");
    }
    return names.stream().filter(name -> !holders.contains(name)).toList();
  }
}
