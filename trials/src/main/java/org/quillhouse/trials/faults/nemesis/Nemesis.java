package org.quillhouse.trials.faults.nemesis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.nemesis.laptop.InterruptedPaste;
import org.quillhouse.trials.faults.nemesis.laptop.LaptopFaults;
import org.quillhouse.trials.faults.rig.Fault;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.FaultContext;
import org.quillhouse.trials.faults.workload.Workload;

/// Injects each kind of [Fault] into a cluster under load, and heals it, as a nemesis does in
/// Jepsen. One thread calls it.
///
/// It stays within what is promised: it takes away two disks at once only when the third has
/// everything, and rolls a disk back only while some peer can detect it.
public final class Nemesis {
  private static final int LONG_CUT_SECONDS = 65;

  private final FaultContext context;
  private final Machines machines;
  private final Workload workload;
  private final Recorder recorder;
  private final Random random;

  public Nemesis(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    workload = context.workload();
    recorder = context.recorder();
    random = context.random();
  }

  /// Returns with the fault healed and every node listening.
  public void inflict(Fault fault) {
    List<Node> homes = machines.cluster().homes(workload.stories().hot().id());
    Node victim = random.nextInt(4) == 0 ? context.any(machines.all()) : context.any(homes);
    List<Node> one = List.of(victim);
    List<List<Node>> racks = machines.racksFrom(victim);
    workload.httpReaders().preferNodes(one);
    switch (fault) {
      case NONE -> context.letRun(1);
      case KILL -> killForAWhile(one);
      case PAUSE -> {
        machines.pause(one);
        context.letRun(1);
        machines.resume(one);
      }
      case ROLLING_RESTART -> homes.forEach(this::restartGently);
      case RACK_LOSS -> {
        workload.httpReaders().preferNodes(racks.getFirst());
        killForAWhile(racks.getFirst());
      }
      case BLACKOUT -> new TwoRackOutage(context, machines).after(machines::pause, racks);
      case FAILED_DISKS -> new TwoRackOutage(context, machines).after(machines::failDisks, racks);
      case POWER_CUT -> new TwoRackOutage(context, machines).byPowerCut(racks);
      case RACK_POWER_CUT -> {
        workload.httpReaders().preferNodes(racks.getFirst());
        context.letRun(0.25);
        machines.kill(racks.getFirst());
        machines.cutPower(racks.getFirst());
        machines.startAndAwait(racks.getFirst());
        context.letRun(0.5);
      }
      case LAPTOPS_POWER_CUT -> new LaptopFaults(context).cutPower();
      case LAPTOPS_KILLED, LAPTOPS_RESTORED, LAPTOPS_OFFLINE, CROWDED_GAP, BACK_TO_FRONT, FORGERY ->
          new LaptopFaults(context).inflict(fault);
      case FAILED_DISK -> new DiskFaults(context, machines).fail(victim);
      case STUCK_DISK -> new DiskFaults(context, machines).stick(victim);
      case WIPED_DISK -> new DiskFaults(context, machines).wipe(victim);
      case OLD_DISK -> new DiskFaults(context, machines).rollBack(victim);
      case LONE_WITNESS ->
          new DiskFaults(context, machines).wipeWithTheOtherVoterPaused(victim, racks);
      case OLD_WITNESS ->
          new DiskFaults(context, machines).rollBackWithTheOtherVoterPaused(victim, racks);
      case TWO_DISKS_LOST -> new DiskFaults(context, machines).loseTwo(homes);
      case DEAD_NODE -> new ShardMoveFaults(context, machines).letItBeReplaced(victim);
      case NODE_SWAPPED -> new ShardMoveFaults(context, machines).swap(victim);
      case NODE_CUT ->
          cutForAWhile(() -> machines.cut(one, machines.allBut(one)), context.seconds());
      case BALANCER_CUT -> new PartitionBehindBalancer(context, machines).run(racks);
      case ONE_WAY_CUT -> {
        cutForAWhile(() -> machines.cutOneWay(one, machines.allBut(one)), context.seconds() / 2);
        cutForAWhile(() -> machines.cutOneWay(machines.allBut(one), one), context.seconds() / 2);
      }
      case PARTIAL_CUT ->
          cutForAWhile(() -> machines.cut(racks.get(0), racks.get(1)), context.seconds());
      case THREE_WAY_CUT ->
          cutForAWhile(
              () -> {
                machines.cut(racks.get(0), machines.allBut(racks.get(0)));
                machines.cut(racks.get(1), racks.get(2));
              },
              context.seconds());
      case LONG_RACK_CUT ->
          cutForAWhile(
              () -> {
                machines.cut(racks.get(0), machines.allBut(racks.get(0)));
                machines.cutFromDesk(racks.get(0));
              },
              LONG_CUT_SECONDS);
      case DESK_CUT -> cutForAWhile(() -> machines.cutFromDesk(machines.all()), context.seconds());
      case MIXED -> mix();
      case KEEPER_CUTS -> new ZooKeeperPartitions(context, machines).run();
      case KEEPER_CUT_OFF -> new ShardMoveFaults(context, machines).cutOffTheController();
      case HALF_EDIT -> new InterruptedPaste(context, machines.cluster()).run();
      case LONG_MERGE -> new LongMerge(context, machines).run();
      case ATTACK -> new AttackRound(context, machines).run(homes);
      case SATURATION ->
          new SaturationRound(context, machines).run(racks.stream().map(context::any).toList());
      case FLOOD -> new OverloadFault(context, machines).run(victim, racks);
    }
  }

  private void killForAWhile(List<Node> nodes) {
    context.letRun(0.25);
    machines.kill(nodes);
    context.letRun(1);
    machines.startAndAwait(nodes);
  }

  private void restartGently(Node node) {
    workload.httpReaders().preferNodes(List.of(node));
    machines.stop(node);
    machines.startAndAwait(List.of(node));
    machines.awaitReady(List.of(node));
    context.letRun(0.25);
  }

  private void cutForAWhile(Runnable cut, double forSeconds) {
    context.letRun(0.25);
    cut.run();
    recorder.sleep(forSeconds);
    machines.heal();
  }

  /// Kills, pauses and cuts, short and on top of each other, with no regard for any majority.
  private void mix() {
    var killed = new ArrayList<Node>();
    var paused = new ArrayList<Node>();
    for (long endMicros = recorder.after(3 * context.seconds());
        recorder.nowMicros() < endMicros; ) {
      var shuffled = new ArrayList<>(machines.allBut(killed));
      shuffled.removeAll(paused);
      Collections.shuffle(shuffled, random);
      List<Node> some = shuffled.stream().limit(1 + machines.all().size() / 10).toList();
      workload.httpReaders().preferNodes(some);
      switch (some.isEmpty() ? 5 : random.nextInt(8)) {
        case 0 -> {
          machines.kill(some);
          killed.addAll(some);
        }
        case 1 -> {
          machines.pause(some);
          paused.addAll(some);
        }
        case 2 -> machines.cut(some, machines.allBut(some));
        case 3 -> machines.cutOneWay(some, machines.allBut(some));
        case 4 -> machines.cutFromDesk(some);
        case 5, 6 -> revive(killed, paused);
        default -> machines.heal();
      }
      recorder.sleep(0.2 + 2 * random.nextDouble());
    }
    revive(killed, paused);
    machines.heal();
    machines.awaitListening(machines.all());
  }

  private void revive(List<Node> killed, List<Node> paused) {
    machines.start(killed);
    machines.resume(paused);
    killed.clear();
    paused.clear();
  }
}
