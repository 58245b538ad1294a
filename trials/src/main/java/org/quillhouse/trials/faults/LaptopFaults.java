package org.quillhouse.trials.faults;

import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/// What befalls laptops: they crash, lose power, come back from a backup, work offline or
/// misbehave.
final class LaptopFaults {
  private final Scene scene;
  private final Desk desk;
  private final Recorder recorder;
  private final Random random;

  LaptopFaults(Scene scene) {
    this.scene = scene;
    desk = scene.desk();
    recorder = scene.recorder();
    random = scene.random();
  }

  /// Does any fault that needs no hand on the nodes or on disks.
  void inflict(Fault fault) {
    switch (fault) {
      case LAPTOPS_KILLED -> kill(_ -> {});
      case LAPTOPS_RESTORED -> restore();
      case LAPTOPS_OFFLINE -> takeOffline();
      case CROWDED_GAP -> new CrowdedGap(scene).run();
      case BACK_TO_FRONT -> new BackToFront(scene).run();
      case FORGERY -> new Forger(scene).run();
      default -> throw new IllegalArgumentException(fault + " takes more than laptops");
    }
  }

  /// Twice: without warning, and after a second in which nodes were far ahead of the laptops'
  /// disks.
  void cutPower() {
    kill(desk::cutPower);
    int group = random.nextInt(desk.groupCount());
    recorder.note("stall the disk of laptop process " + group + ", and cut its power");
    desk.killStalled(group, 1);
    desk.cutPower(group);
    desk.startAndAwait();
    scene.letRun(0.5);
  }

  private void kill(IntConsumer whenDead) {
    int group = random.nextInt(desk.groupCount());
    scene.letRun(0.25);
    // Some die with edits that no node has, which only their own disks can bring back.
    desk.journalistsOf(group).stream()
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(one -> one.send("offline"));
    scene.letRun(0.25);
    recorder.note("kill -9 laptop process " + group);
    desk.kill(group);
    whenDead.accept(group);
    desk.startAndAwait();
    scene.letRun(0.5);
  }

  private void restore() {
    int group = random.nextInt(desk.groupCount());
    recorder.note("kill -9 laptop process " + group + ", and back up its disks");
    desk.kill(group);
    desk.backUp(group);
    desk.startAndAwait();
    scene.letRun(0.5);
    recorder.note("kill -9 laptop process " + group + ", and restore the backup");
    desk.kill(group);
    desk.restore(group);
    desk.startAndAwait();
    scene.letRun(0.5);
  }

  /// A fifth of the laptops go on offline, and one makes 40,000 edits to a full-size hot story.
  private void takeOffline() {
    var away = new ArrayList<>(desk.journalists());
    away.removeIf(_ -> random.nextInt(5) != 0);
    Journalist onTrain = scene.any(desk.hotWatchers());
    if (!away.contains(onTrain)) {
      away.add(onTrain);
    }
    recorder.note(away.size() + " laptops go offline");
    away.forEach(one -> one.send("offline"));
    long untilMicros = recorder.after(scene.seconds());
    onTrain.scatter(desk.stories().hot(), desk.shape().hotCharacters * 2 / 25, 1);
    recorder.sleepUntil(untilMicros);
    recorder.note("they come back");
    away.stream().map(one -> one.send("online")).toList().forEach(CompletableFuture::join);
  }
}
