package org.quillhouse.trials.faults.nemesis;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.FaultContext;
import org.quillhouse.trials.faults.workload.HttpReaders;
import org.quillhouse.trials.faults.workload.Workload;

/// Faults of a node's disk: writes fail or hang, or the disk is wiped or rolled back.
final class DiskFaults {
  private static final int QUIET_SECONDS = 5;

  /// A node waits a minute for a write, and then takes up to three seconds to leave the cluster.
  private static final int STUCK_SECONDS = 75;

  private static final String LEFT = "Left the cluster";

  private final FaultContext context;
  private final Machines machines;
  private final Workload workload;
  private final Recorder recorder;

  DiskFaults(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    workload = context.workload();
    recorder = context.recorder();
  }

  /// Every write fails for a while, and then the node is restarted on what that left.
  void fail(Node victim) {
    List<Node> one = List.of(victim);
    context.letRun(0.25);
    machines.failDisks(one);
    context.letRun(1);
    machines.kill(one);
    machines.startAndAwait(one);
    context.letRun(1);
  }

  /// No write ever ends, so the node must take itself out of Helix and stop (R4).
  void stick(Node victim) {
    List<Node> one = List.of(victim);
    context.letRun(0.25);
    String leftBefore = machines.lastLogged(victim, LEFT);
    machines.stallDisk(victim);
    try {
      long deadlineMicros = recorder.after(STUCK_SECONDS);
      while (machines.lastLogged(victim, LEFT).equals(leftBefore)) {
        if (recorder.nowMicros() > deadlineMicros) {
          recorder.incident(Guarantee.HEALS, victim.name() + " stayed in Helix with a stuck disk");
          break;
        }
        recorder.sleep(0.2);
      }
    } finally {
      // A process cannot end while it waits for the disk.
      machines.releaseDisk(victim);
    }
    recorder.add(new HistoryEntry.Checked(Guarantee.HEALS, 1));
    if (!machines.awaitExit(victim)) {
      recorder.incident(Guarantee.HEALS, victim.name() + " went on after its disk was stuck");
    }
    machines.kill(one);
    machines.startAndAwait(one);
    context.letRun(1);
  }

  void wipe(Node victim) {
    List<Node> one = List.of(victim);
    context.letRun(0.25);
    machines.kill(one);
    machines.wipe(victim);
    machines.startAndAwait(one);
    context.letRun(1);
  }

  void rollBack(Node victim) {
    List<Node> one = List.of(victim);
    backUp(victim);
    context.letRun(1);
    machines.kill(one);
    restore(victim);
    machines.startAndAwait(one);
    context.letRun(1);
  }

  void wipeWithTheOtherVoterPaused(Node victim, List<List<Node>> racks) {
    pauseTheOnlyCurrentHome(victim, racks, machines::wipe);
  }

  /// The other nodes of the victim's rack run throughout and remember its progress, so they must
  /// detect the rollback. One that no peer could detect would be outside the promises.
  void rollBackWithTheOtherVoterPaused(Node victim, List<List<Node>> racks) {
    backUp(victim);
    pauseTheOnlyCurrentHome(victim, racks, this::restore);
  }

  /// One rack misses some edits. Of the two homes that have them, one is paused and the other loses
  /// them. The two homes that then run agree on stale text, and must not serve it.
  private void pauseTheOnlyCurrentHome(Node victim, List<List<Node>> racks, Consumer<Node> forget) {
    List<Node> behind = racks.get(1);
    List<Node> current = racks.get(2);
    machines.kill(behind);
    context.letRun(0.5);
    machines.pause(current);
    machines.kill(List.of(victim));
    forget.accept(victim);
    List<Node> returning = Stream.concat(Stream.of(victim), behind.stream()).toList();
    workload.httpReaders().preferNodes(returning);
    machines.startAndAwait(returning);
    context.letRun(1);
    machines.resume(current);
    context.letRun(1);
  }

  /// Two of the hot story's homes lose their disks, after a quiet period in which the third got
  /// everything. No node can know that, so reads must get 503 until an operator runs `cluster
  /// recover`.
  void loseTwo(List<Node> homes) {
    var lost = new ArrayList<>(homes);
    lost.remove(context.any(homes));
    workload.pause();
    workload.awaitBackgroundJobs();
    recorder.sleep(QUIET_SECONDS);
    machines.kill(lost);
    lost.forEach(machines::wipe);
    workload.resume();
    workload.httpReaders().preferNodes(lost);
    machines.startAndAwait(lost);
    machines.awaitReady(lost);
    context.letRun(1);
    for (Node home : homes) {
      int status =
          HttpReaders.read(machines.cluster(), home, workload.stories().hot().id(), recorder)
              .status();
      if (status != 503) {
        recorder.incident(
            Guarantee.FRESH_READS, home.name() + " said " + status + " with two disks lost");
      }
    }
    // The third home had heard of every revocation.
    machines.operate("recover", "--keep-tokens");
    machines.cluster().confirm();
    context.letRun(1);
  }

  private void backUp(Node node) {
    machines.pause(List.of(node));
    machines.cluster().copyData(node, backup());
    machines.resume(List.of(node));
  }

  private void restore(Node node) {
    recorder.note("give " + node.name() + " the disk that it had when it was paused");
    machines.restore(node, backup());
  }

  private Path backup() {
    return machines.cluster().dir().resolve("backup");
  }
}
