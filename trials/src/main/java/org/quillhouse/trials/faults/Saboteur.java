package org.quillhouse.trials.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// Does each kind of fault to a working desk, and undoes it. One thread calls it.
///
/// It stays within what is promised: it takes away two disks at once only when the third has
/// everything, and gives a node an old disk only while some peer can notice.
final class Saboteur {
  private static final int LONG_CUT_SECONDS = 65;

  private final Scene scene;
  private final Machines machines;
  private final Desk desk;
  private final Recorder recorder;
  private final Random random;

  Saboteur(Scene scene, Machines machines) {
    this.scene = scene;
    this.machines = machines;
    desk = scene.desk();
    recorder = scene.recorder();
    random = scene.random();
  }

  /// Returns with the fault healed and every node listening.
  void inflict(Fault fault) {
    List<Node> homes = machines.cluster().homes(desk.stories().hot().id());
    Node victim = random.nextInt(4) == 0 ? scene.any(machines.all()) : scene.any(homes);
    List<Node> one = List.of(victim);
    List<List<Node>> racks = machines.racksFrom(victim);
    desk.robots().suspect(one);
    switch (fault) {
      case NONE -> scene.letRun(1);
      case KILL -> killForAWhile(one);
      case PAUSE -> {
        machines.pause(one);
        scene.letRun(1);
        machines.resume(one);
      }
      case ROLLING_RESTART -> homes.forEach(this::restartGently);
      case RACK_LOSS -> {
        desk.robots().suspect(racks.getFirst());
        killForAWhile(racks.getFirst());
      }
      case BLACKOUT -> new Blackout(scene, machines).after(machines::pause, racks);
      case FAILED_DISKS -> new Blackout(scene, machines).after(machines::failDisks, racks);
      case POWER_CUT -> new Blackout(scene, machines).byPowerCut(racks);
      case RACK_POWER_CUT -> {
        desk.robots().suspect(racks.getFirst());
        scene.letRun(0.25);
        machines.kill(racks.getFirst());
        machines.cutPower(racks.getFirst());
        machines.startAndAwait(racks.getFirst());
        scene.letRun(0.5);
      }
      case LAPTOPS_POWER_CUT -> new LaptopFaults(scene).cutPower();
      case LAPTOPS_KILLED, LAPTOPS_RESTORED, LAPTOPS_OFFLINE, CROWDED_GAP, BACK_TO_FRONT, FORGERY ->
          new LaptopFaults(scene).inflict(fault);
      case FAILED_DISK -> new DiskFaults(scene, machines).fail(victim);
      case STUCK_DISK -> new DiskFaults(scene, machines).stick(victim);
      case WIPED_DISK -> new DiskFaults(scene, machines).wipe(victim);
      case OLD_DISK -> new DiskFaults(scene, machines).rollBack(victim);
      case LONE_WITNESS -> new DiskFaults(scene, machines).wipeAWitness(victim, racks);
      case OLD_WITNESS -> new DiskFaults(scene, machines).rollBackAWitness(victim, racks);
      case TWO_DISKS_LOST -> new DiskFaults(scene, machines).loseTwo(homes);
      case DEAD_NODE -> new Moves(scene, machines).letItBeReplaced(victim);
      case NODE_SWAPPED -> new Moves(scene, machines).swap(victim);
      case NODE_CUT -> cutForAWhile(() -> machines.cut(one, machines.allBut(one)), scene.seconds());
      case BALANCER_CUT -> new CutBehindBalancer(scene, machines).run(racks);
      case ONE_WAY_CUT -> {
        cutForAWhile(() -> machines.mute(one, machines.allBut(one)), scene.seconds() / 2);
        cutForAWhile(() -> machines.mute(machines.allBut(one), one), scene.seconds() / 2);
      }
      case PARTIAL_CUT ->
          cutForAWhile(() -> machines.cut(racks.get(0), racks.get(1)), scene.seconds());
      case THREE_WAY_CUT ->
          cutForAWhile(
              () -> {
                machines.cut(racks.get(0), machines.allBut(racks.get(0)));
                machines.cut(racks.get(1), racks.get(2));
              },
              scene.seconds());
      case LONG_RACK_CUT ->
          cutForAWhile(
              () -> {
                machines.cut(racks.get(0), machines.allBut(racks.get(0)));
                machines.cutFromDesk(racks.get(0));
              },
              LONG_CUT_SECONDS);
      case DESK_CUT -> cutForAWhile(() -> machines.cutFromDesk(machines.all()), scene.seconds());
      case MIXED -> mix();
      case KEEPER_CUTS -> new KeeperCuts(scene, machines).run();
      case KEEPER_CUT_OFF -> new Moves(scene, machines).cutOffTheController();
      case HALF_EDIT -> new HalfEdit(scene, machines.cluster()).run();
      case LONG_MERGE -> new LongMerge(scene, machines).run();
      case ATTACK -> new AttackRound(scene, machines).run(homes);
      case FLOOD -> new Flood(scene, machines).run(victim, racks);
    }
  }

  private void killForAWhile(List<Node> nodes) {
    scene.letRun(0.25);
    machines.kill(nodes);
    scene.letRun(1);
    machines.startAndAwait(nodes);
  }

  private void restartGently(Node node) {
    desk.robots().suspect(List.of(node));
    machines.stop(node);
    machines.startAndAwait(List.of(node));
    machines.awaitReady(List.of(node));
    scene.letRun(0.25);
  }

  private void cutForAWhile(Runnable cut, double forSeconds) {
    scene.letRun(0.25);
    cut.run();
    recorder.sleep(forSeconds);
    machines.heal();
  }

  /// Kills, pauses and cuts, short and on top of each other, with no regard for any majority.
  private void mix() {
    var killed = new ArrayList<Node>();
    var paused = new ArrayList<Node>();
    for (long endMicros = recorder.after(3 * scene.seconds()); recorder.nowMicros() < endMicros; ) {
      var shuffled = new ArrayList<>(machines.allBut(killed));
      shuffled.removeAll(paused);
      Collections.shuffle(shuffled, random);
      List<Node> some = shuffled.stream().limit(1 + machines.all().size() / 10).toList();
      desk.robots().suspect(some);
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
        case 3 -> machines.mute(some, machines.allBut(some));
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
