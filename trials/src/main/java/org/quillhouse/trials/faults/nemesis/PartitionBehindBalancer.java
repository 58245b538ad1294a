package org.quillhouse.trials.faults.nemesis;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.StoryPool;
import org.quillhouse.trials.faults.workload.BulkLaptops;
import org.quillhouse.trials.faults.workload.FaultContext;

/// A node is cut off from its peers, while people who can reach only the load balancer type on.
///
/// They must all be saving elsewhere within five seconds, while the cut lasts, and neither `/ready`
/// nor `status` may say that all is well. Then no rack can reach another, and the balancer must
/// still serve the pages.
final class PartitionBehindBalancer {
  private static final int LAPTOPS_A_NODE = 3;
  private static final int SECONDS = 5;

  /// How long the balancer takes to drop a node that is not ready, with a second to spare.
  private static final int DROP_SECONDS = 3;

  private final FaultContext context;
  private final Machines machines;
  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final Node balancer;

  PartitionBehindBalancer(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    cluster = machines.cluster();
    recorder = context.recorder();
    balancer = context.workload().balancer().orElseThrow();
  }

  void run(List<List<Node>> racks) {
    StoryPool stories = context.workload().stories();
    String story = stories.newId("balanced");
    List<String> typists =
        IntStream.range(0, LAPTOPS_A_NODE * machines.all().size())
            .mapToObj(_ -> stories.newId("typist"))
            .toList();
    try (BulkLaptops bulkLaptops = context.workload().bulkLaptops()) {
      for (String typist : typists) {
        bulkLaptops.start(typist, List.of(balancer));
        bulkLaptops.open(typist, story);
        bulkLaptops.type(typist, story, 0, "a");
      }
      bulkLaptops.awaitSaved();
      Node victim = cluster.node(bulkLaptops.nodeOf(typists.getFirst()));
      List<Node> one = List.of(victim);
      machines.cut(one, machines.allBut(one));
      long deadlineMicros = recorder.after(SECONDS);
      typists.forEach(typist -> bulkLaptops.type(typist, story, 0, "a"));
      expectBy(deadlineMicros, "everybody behind the balancer saves", bulkLaptops::isAllSaved);
      expectBy(deadlineMicros, victim.name() + " is not ready", () -> isNotReady(victim));
      Launcher.Result status = Launcher.run("status", "--dir=" + cluster.dir());
      expect("status fails", status.status() == 1);
      expect("status finds copies missing", status.stdout().contains("shards are short of a copy"));
      expect(
          "status shows that " + victim.name() + " is cut off",
          status
              .stdout()
              .lines()
              .anyMatch(line -> line.startsWith(victim.name() + " ") && line.contains("CUT OFF")));
      recorder.sleep(DROP_SECONDS);
      for (int i = 0; i < machines.all().size(); i++) {
        expect("the balancer serves a read", cluster.text(balancer, story).status() == 200);
      }

      cutAllRacksApart(racks);
      machines.heal();
      String typed = "a".repeat(2 * typists.size());
      bulkLaptops.check(
          Map.of(story, text -> Optional.of("it reads " + text).filter(_ -> !text.equals(typed))));
    }
  }

  private void cutAllRacksApart(List<List<Node>> racks) {
    racks.forEach(rack -> machines.cutOneWay(rack, machines.allBut(rack)));
    expectBy(
        recorder.after(SECONDS),
        "no node is ready",
        () -> machines.all().stream().allMatch(this::isNotReady));
    recorder.sleep(DROP_SECONDS);
    for (String path : List.of("/", "/cluster", "/api/cluster")) {
      expect("the balancer serves " + path, cluster.get(balancer, path).join().status() == 200);
    }
  }

  private boolean isNotReady(Node node) {
    return cluster.get(node, "/ready").join().status() == 503;
  }

  private void expectBy(long deadlineMicros, String what, BooleanSupplier isSo) {
    boolean seen = isSo.getAsBoolean();
    while (!seen && recorder.nowMicros() < deadlineMicros) {
      recorder.sleep(0.02);
      seen = isSo.getAsBoolean();
    }
    recorder.note(what + (seen ? "" : ": no"));
    expect(what, seen);
  }

  private void expect(String what, boolean isSo) {
    recorder.add(new HistoryEntry.Checked(Guarantee.NOT_TRAPPED, 1));
    if (!isSo) {
      recorder.incident(Guarantee.NOT_TRAPPED, "it is not true that " + what);
    }
  }
}
