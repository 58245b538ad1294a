package org.quillhouse.trials.faults.nemesis;

import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.FaultContext;

/// Partitions that silently drop packets between the members of ZooKeeper. Each is done to all
/// three in turn, so that it hits the leader and the controller too. Whoever can reach two members
/// that can reach each other must be in Helix, and stay there.
final class ZooKeeperPartitions {
  /// Longer than a ZooKeeper session's timeout, so that any session that a cut will end has ended.
  private static final int STEADY_SECONDS = 12;

  private static final int REJOIN_SECONDS = 60;

  private final Machines machines;
  private final Recorder recorder;
  private final List<Node> zooKeeperHosts;

  ZooKeeperPartitions(FaultContext context, Machines machines) {
    this.machines = machines;
    recorder = context.recorder();
    zooKeeperHosts = machines.all().stream().filter(machines::runsZooKeeper).toList();
  }

  void run() {
    awaitJoined(machines.all());
    List<String> emptiedBefore = lastEmptyings();
    toEachInTurn(one -> machines.cut(one, machines.allBut(one)));
    toEachInTurn(one -> machines.cutOneWay(machines.allBut(one), one));
    // Its clients still reach it, and must find out that it is of no use.
    toEachInTurn(one -> machines.cut(one, othersOf(one.getFirst())));
    during(() -> zooKeeperHosts.forEach(it -> machines.cut(List.of(it), othersOf(it))), List.of());
    if (!lastEmptyings().equals(emptiedBefore)) {
      recorder.incident(Guarantee.HEALS, "a cut made a member of ZooKeeper throw its files away");
    }
  }

  private List<String> lastEmptyings() {
    return zooKeeperHosts.stream()
        .map(it -> machines.lastLogged(it, "Starting it again, empty"))
        .toList();
  }

  private void toEachInTurn(Consumer<List<Node>> cut) {
    for (Node host : zooKeeperHosts) {
      during(() -> cut.accept(List.of(host)), machines.allBut(List.of(host)));
    }
  }

  private List<Node> othersOf(Node host) {
    return zooKeeperHosts.stream().filter(other -> !other.equals(host)).toList();
  }

  private void during(Runnable cut, List<Node> majority) {
    cut.run();
    awaitJoined(majority);
    machines.heal();
    awaitJoined(machines.all());
  }

  private void awaitJoined(List<Node> nodes) {
    recorder.add(new HistoryEntry.Checked(Guarantee.HEALS, nodes.size()));
    long startMicros = recorder.nowMicros();
    long deadlineMicros = recorder.after(REJOIN_SECONDS);
    long steadySinceMicros = startMicros;
    while (recorder.nowMicros() - steadySinceMicros < STEADY_SECONDS * 1_000_000L) {
      List<String> out = nodes.stream().filter(it -> !isJoined(it)).map(Node::name).toList();
      if (!out.isEmpty()) {
        steadySinceMicros = recorder.nowMicros();
        if (steadySinceMicros > deadlineMicros) {
          recorder.incident(Guarantee.HEALS, out + " stayed out of Helix");
          return;
        }
      }
      recorder.sleep(0.5);
    }
    recorder.note(
        "%d nodes were in Helix for good after %.1f s"
            .formatted(nodes.size(), (steadySinceMicros - startMicros) / 1e6));
  }

  private boolean isJoined(Node node) {
    return machines.cluster().metric(node, "quillhouse_joined") == 1;
  }
}
