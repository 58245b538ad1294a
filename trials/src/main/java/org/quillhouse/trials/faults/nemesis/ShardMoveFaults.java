package org.quillhouse.trials.faults.nemesis;

import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.FaultContext;

/// Changes to the cluster that make shards move while people type. Each needs a spare node in the
/// rack.
public final class ShardMoveFaults {
  /// The cluster's wait before it replaces a dead node, which the longest cut must not reach.
  public static final int REPLACE_AFTER_SECONDS = 90;

  private static final int MOVE_TIMEOUT_SECONDS = 240;

  private final FaultContext context;
  private final Machines machines;
  private final Recorder recorder;

  ShardMoveFaults(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    recorder = context.recorder();
  }

  /// A node stays dead until its shards have other homes in its rack, and then comes back for them.
  void letItBeReplaced(Node victim) {
    List<String> probes = storiesHomedOn(victim);
    machines.kill(List.of(victim));
    recorder.sleep(REPLACE_AFTER_SECONDS);
    awaitHomes(probes, victim, false);
    context.letRun(1);
    machines.startAndAwait(List.of(victim));
    awaitHomes(probes, victim, true);
    context.letRun(1);
  }

  /// The node that runs Helix's controller, and a member of ZooKeeper, is silently cut off from the
  /// others until they have replaced it. It goes on running, and is then let back.
  void cutOffTheController() {
    Node victim = machines.controller();
    List<String> probes = storiesHomedOn(victim);
    machines.cut(List.of(victim), machines.allBut(List.of(victim)));
    recorder.sleep(REPLACE_AFTER_SECONDS);
    awaitHomes(probes, victim, false);
    context.letRun(1);
    machines.heal();
    awaitHomes(probes, victim, true);
    context.letRun(1);
  }

  /// The operator retires a node, and adds a new one at its address.
  void swap(Node victim) {
    List<String> probes = storiesHomedOn(victim);
    new HandoverWatch(context, machines.cluster(), victim)
        .during(() -> machines.operate("retire", victim.name()));
    machines
        .cluster()
        .process(victim)
        .onExit()
        .orTimeout(MOVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    machines.cluster().reload();
    awaitHomes(probes, victim, false);
    String name = victim.name() + "b";
    String address = URI.create(victim.url()).getAuthority();
    var adding =
        CompletableFuture.runAsync(
            () -> machines.operate("add", "--node", name + "," + victim.rack() + "," + address),
            Thread::startVirtualThread);
    while (!adding.isDone()
        && machines.all().stream().noneMatch(node -> node.name().equals(name))) {
      recorder.sleep(0.5);
      machines.cluster().reload();
    }
    machines.startAndAwait(List.of(machines.cluster().node(name)));
    adding.join();
    context.letRun(1);
  }

  private List<String> storiesHomedOn(Node victim) {
    return IntStream.range(0, 40 * machines.all().size())
        .mapToObj(i -> "probe-" + i)
        .filter(story -> machines.cluster().homes(story).contains(victim))
        .toList();
  }

  private void awaitHomes(List<String> stories, Node node, boolean among) {
    recorder.add(new HistoryEntry.Checked(Guarantee.HEALS, stories.size()));
    long deadlineMicros = recorder.after(MOVE_TIMEOUT_SECONDS);
    List<Node> others = machines.allBut(List.of(node));
    for (String story : stories) {
      List<Node> homes = machines.cluster().homes(story, others);
      while (homes.contains(node) != among) {
        if (recorder.nowMicros() > deadlineMicros) {
          String problem = among ? " did not get its shards back" : " was not replaced";
          recorder.incident(Guarantee.HEALS, node.name() + problem);
          return;
        }
        recorder.sleep(0.5);
        homes = machines.cluster().homes(story, others);
      }
      if (homes.stream().map(Node::rack).distinct().count() != 3) {
        recorder.incident(Guarantee.HEALS, story + " is not in three racks: " + homes);
      }
    }
    recorder.note(node.name() + (among ? " has its shards back" : " has been replaced"));
  }
}
