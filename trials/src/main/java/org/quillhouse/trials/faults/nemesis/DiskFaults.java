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

/// What befalls nodes' disks: they fail, are lost, or go back in time.
final class DiskFaults {
  private static final int QUIET_SECONDS = 5;

  /// A node gives a write a minute, and its leaving three seconds.
  private static final int STUCK_SECONDS = 75;

  private static final String LEFT = "Left the cluster";

  private final FaultContext context;
  private final Machines machines;
  private final Workload workload;
  private final Recorder recorder;

  DiskFaults(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    workload = context.desk();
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

  void wipeAWitness(Node victim, List<List<Node>> racks) {
    leaveOneWitness(victim, racks, machines::wipe);
  }

  /// The victim's rack-mates run throughout and remember how far it had got, so its old disk must
  /// be noticed. Unnoticed, this would be outside the promises.
  void rollBackAWitness(Node victim, List<List<Node>> racks) {
    backUp(victim);
    leaveOneWitness(victim, racks, this::restore);
  }

  /// One rack misses some edits. Of the two homes that have them, one freezes and one forgets. The
  /// two that then run agree with each other on old text, and must not serve it.
  private void leaveOneWitness(Node victim, List<List<Node>> racks, Consumer<Node> forget) {
    List<Node> behind = racks.get(1);
    List<Node> witnesses = racks.get(2);
    machines.kill(behind);
    context.letRun(0.5);
    machines.pause(witnesses);
    machines.kill(List.of(victim));
    forget.accept(victim);
    List<Node> returning = Stream.concat(Stream.of(victim), behind.stream()).toList();
    workload.robots().suspect(returning);
    machines.startAndAwait(returning);
    context.letRun(1);
    machines.resume(witnesses);
    context.letRun(1);
  }

  /// Two of the hot story's homes lose their disks, after a quiet in which the third got
  /// everything. Nobody can know that, so the story must say "not now" until an operator has it
  /// rebuilt.
  void loseTwo(List<Node> homes) {
    var lost = new ArrayList<>(homes);
    lost.remove(context.any(homes));
    workload.hush();
    workload.awaitErrands();
    recorder.sleep(QUIET_SECONDS);
    machines.kill(lost);
    lost.forEach(machines::wipe);
    workload.resume();
    workload.robots().suspect(lost);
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
    machines.operate("recover");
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
