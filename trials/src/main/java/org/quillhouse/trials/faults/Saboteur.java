package org.quillhouse.trials.faults;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Promise;

/// Does each kind of fault to a working desk, and undoes it. One thread calls it.
///
/// It stays within what is promised: it takes away only one disk at a time, and never gives a node
/// an old disk while others are out of reach.
final class Saboteur {
  /// The cluster's wait before it replaces a dead node, which the longest cut must not reach.
  static final int REPLACE_AFTER_SECONDS = 90;

  private static final int LONG_CUT_SECONDS = 65;
  private static final int MOVE_TIMEOUT_SECONDS = 240;

  private final Machines machines;
  private final Desk desk;
  private final Recorder recorder;
  private final Random random;
  private final DeskShape shape;
  private final double seconds;

  /// Most faults last `seconds`.
  Saboteur(Machines machines, Desk desk, Recorder recorder, DeskShape shape, double seconds) {
    this.machines = machines;
    this.desk = desk;
    this.recorder = recorder;
    this.shape = shape;
    this.seconds = seconds;
    random = new Random(shape.seed);
  }

  /// Returns with the fault healed and every node ready.
  void inflict(Fault fault) {
    List<Node> homes = machines.cluster().homes(desk.stories().hot().id());
    Node victim = random.nextInt(4) == 0 ? any(machines.all()) : any(homes);
    List<Node> one = List.of(victim);
    List<List<Node>> racks = machines.racksFrom(victim);
    desk.robots().suspect(one);
    switch (fault) {
      case NONE -> hold();
      case KILL -> killForAWhile(one);
      case PAUSE -> {
        machines.pause(one);
        hold();
        machines.resume(one);
      }
      case ROLLING_RESTART -> homes.forEach(this::restartGently);
      case RACK_LOSS -> {
        desk.robots().suspect(racks.getFirst());
        killForAWhile(racks.getFirst());
      }
      case BLACKOUT -> blackout(racks);
      case LAPTOPS_KILLED -> killLaptops();
      case LAPTOPS_RESTORED -> restoreLaptops();
      case LAPTOPS_OFFLINE -> takeLaptopsOffline();
      case WIPED_DISK -> {
        recorder.sleep(seconds / 4);
        machines.kill(one);
        machines.wipe(victim);
        machines.startAndAwait(one);
        hold();
      }
      case OLD_DISK -> rollBack(victim);
      case LONE_WITNESS -> loneWitness(victim, racks);
      case DEAD_NODE -> letItBeReplaced(victim);
      case NODE_CUT -> cutForAWhile(() -> machines.cut(one, machines.allBut(one)), seconds);
      case ONE_WAY_CUT -> {
        cutForAWhile(() -> machines.mute(one, machines.allBut(one)), seconds / 2);
        cutForAWhile(() -> machines.mute(machines.allBut(one), one), seconds / 2);
      }
      case PARTIAL_CUT -> cutForAWhile(() -> machines.cut(racks.get(0), racks.get(1)), seconds);
      case THREE_WAY_CUT ->
          cutForAWhile(
              () -> {
                machines.cut(racks.get(0), machines.allBut(racks.get(0)));
                machines.cut(racks.get(1), racks.get(2));
              },
              seconds);
      case LONG_RACK_CUT ->
          cutForAWhile(
              () -> {
                machines.cut(racks.get(0), machines.allBut(racks.get(0)));
                machines.cutFromDesk(racks.get(0));
              },
              LONG_CUT_SECONDS);
      case DESK_CUT -> cutForAWhile(() -> machines.cutFromDesk(machines.all()), seconds);
      case MIXED -> mix();
    }
  }

  private void killForAWhile(List<Node> nodes) {
    recorder.sleep(seconds / 4);
    machines.kill(nodes);
    hold();
    machines.startAndAwait(nodes);
  }

  private void restartGently(Node node) {
    desk.robots().suspect(List.of(node));
    machines.stop(node);
    machines.startAndAwait(List.of(node));
    recorder.sleep(seconds / 4);
  }

  private void cutForAWhile(Runnable cut, double forSeconds) {
    recorder.sleep(seconds / 4);
    cut.run();
    recorder.sleep(forSeconds);
    machines.heal();
  }

  /// Two racks freeze, so that whatever is acknowledged from then on is on one disk only. Then
  /// everything dies. The disks are inspected, and the two racks that froze must show all that was
  /// saved, without the third and without any laptop.
  private void blackout(List<List<Node>> racks) {
    recorder.sleep(seconds / 2);
    Map<Story, List<Node>> sample = new ConcurrentHashMap<>();
    Stream.concat(
            Stream.of(desk.stories().hot()),
            desk.stories().editedSince(0).stream().limit(machines.all().size() - 1))
        .forEach(story -> sample.put(story, machines.cluster().homes(story.id())));
    long sinceMicros = recorder.after(-seconds);
    List<Node> frozen = machines.allBut(racks.getFirst());
    machines.pause(frozen);
    recorder.sleep(seconds / 2);
    machines.kill(machines.all());
    desk.killAll();
    Together.forEach(
        sample.keySet(),
        Runtime.getRuntime().availableProcessors(),
        story -> inspect(story, sample.getOrDefault(story, List.of())));
    machines.startAndAwait(frozen);
    List<String> recent = desk.stories().editedSince(sinceMicros).stream().map(Story::id).toList();
    recorder.note("reading %,d stories from two racks, with no laptop".formatted(recent.size()));
    new Audit(machines.cluster(), frozen, recorder).read(recent);
    machines.startAndAwait(racks.getFirst());
    desk.startAndAwait();
    recorder.sleep(seconds / 4);
  }

  private void inspect(Story story, List<Node> homes) {
    Map<String, String> texts = new ConcurrentHashMap<>();
    for (Node home : homes) {
      machines.cluster().inspect(home, story.id()).ifPresent(text -> texts.put(home.name(), text));
    }
    recorder.add(new Entry.Disks(story.id(), recorder.nowMicros(), texts));
  }

  private void killLaptops() {
    int group = random.nextInt(desk.groupCount());
    recorder.sleep(seconds / 4);
    // Some die with edits that no node has, which only their own disks can bring back.
    desk.journalistsOf(group).stream()
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(one -> one.send("offline"));
    recorder.sleep(seconds / 4);
    recorder.note("kill -9 laptop process " + group);
    desk.kill(group);
    desk.startAndAwait();
    recorder.sleep(seconds / 2);
  }

  private void restoreLaptops() {
    int group = random.nextInt(desk.groupCount());
    recorder.note("kill -9 laptop process " + group + ", and back up its disks");
    desk.kill(group);
    desk.backUp(group);
    desk.startAndAwait();
    recorder.sleep(seconds / 2);
    recorder.note("kill -9 laptop process " + group + ", and restore the backup");
    desk.kill(group);
    desk.restore(group);
    desk.startAndAwait();
    recorder.sleep(seconds / 2);
  }

  /// A fifth of the laptops go on offline, and one makes 40,000 edits to a full-size hot story.
  private void takeLaptopsOffline() {
    var away = new ArrayList<>(desk.journalists());
    away.removeIf(_ -> random.nextInt(5) != 0);
    Journalist onTrain =
        any(
            desk.journalists().stream()
                .filter(one -> one.seat().job() == Journalist.Job.HOT_WATCHER)
                .toList());
    if (!away.contains(onTrain)) {
      away.add(onTrain);
    }
    recorder.note(away.size() + " laptops go offline");
    away.forEach(one -> one.send("offline"));
    long untilMicros = recorder.after(seconds);
    onTrain.scatter(desk.stories().hot(), shape.hotCharacters * 2 / 25, 1);
    recorder.sleepUntil(untilMicros);
    recorder.note("they come back");
    away.stream().map(one -> one.send("online")).toList().forEach(CompletableFuture::join);
  }

  private void rollBack(Node victim) {
    List<Node> one = List.of(victim);
    Path backup = machines.cluster().dir().resolve("backup");
    machines.pause(one);
    machines.cluster().copyData(victim, backup);
    machines.resume(one);
    hold();
    machines.kill(one);
    recorder.note("give " + victim.name() + " the disk that it had then");
    machines.cluster().restoreData(victim, backup);
    machines.startAndAwait(one);
    hold();
  }

  /// One rack misses some edits. Of the two homes that have them, one freezes and one loses its
  /// disk. The two that then run agree with each other on old text, and must not serve it.
  private void loneWitness(Node victim, List<List<Node>> racks) {
    List<Node> behind = racks.get(1);
    List<Node> witnesses = racks.get(2);
    machines.kill(behind);
    recorder.sleep(seconds / 2);
    machines.pause(witnesses);
    machines.kill(List.of(victim));
    machines.wipe(victim);
    List<Node> returning = Stream.concat(Stream.of(victim), behind.stream()).toList();
    desk.robots().suspect(returning);
    machines.start(returning);
    machines.awaitListening(returning);
    hold();
    machines.resume(witnesses);
    machines.awaitReady(returning);
    hold();
  }

  /// A node stays dead until its shards have other homes in its rack, and then comes back for them.
  private void letItBeReplaced(Node victim) {
    List<String> probes =
        IntStream.range(0, 40 * machines.all().size())
            .mapToObj(i -> "probe-" + i)
            .filter(story -> machines.cluster().homes(story).contains(victim))
            .toList();
    machines.kill(List.of(victim));
    recorder.sleep(REPLACE_AFTER_SECONDS);
    awaitHomes(probes, victim, false);
    hold();
    machines.startAndAwait(List.of(victim));
    awaitHomes(probes, victim, true);
    hold();
  }

  private void awaitHomes(List<String> stories, Node node, boolean among) {
    long deadlineMicros = recorder.after(MOVE_TIMEOUT_SECONDS);
    for (String story : stories) {
      List<Node> homes = machines.cluster().homes(story);
      while (homes.contains(node) != among) {
        if (recorder.nowMicros() > deadlineMicros) {
          String problem = among ? " did not get its shards back" : " was not replaced";
          recorder.incident(Promise.HEALS, node.name() + problem);
          return;
        }
        recorder.sleep(0.5);
        homes = machines.cluster().homes(story);
      }
      if (homes.stream().map(Node::rack).distinct().count() != 3) {
        recorder.incident(Promise.HEALS, story + " is not in three racks: " + homes);
      }
    }
    recorder.note(node.name() + (among ? " has its shards back" : " has been replaced"));
  }

  /// Kills, pauses and cuts, short and on top of each other, with no regard for any majority.
  private void mix() {
    var killed = new ArrayList<Node>();
    var paused = new ArrayList<Node>();
    for (long endMicros = recorder.after(3 * seconds); recorder.nowMicros() < endMicros; ) {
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
    machines.awaitReady(machines.all());
  }

  private void revive(List<Node> killed, List<Node> paused) {
    machines.start(killed);
    machines.resume(paused);
    killed.clear();
    paused.clear();
  }

  private void hold() {
    recorder.sleep(seconds);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
