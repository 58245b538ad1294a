package org.quillhouse.trials.faults;

import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/// What befalls laptops: they crash, come back from a backup, or work offline.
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

  void kill() {
    int group = random.nextInt(desk.groupCount());
    scene.letRun(0.25);
    // Some die with edits that no node has, which only their own disks can bring back.
    desk.journalistsOf(group).stream()
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(one -> one.send("offline"));
    scene.letRun(0.25);
    recorder.note("kill -9 laptop process " + group);
    desk.kill(group);
    desk.startAndAwait();
    scene.letRun(0.5);
  }

  void restore() {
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
  void takeOffline() {
    var away = new ArrayList<>(desk.journalists());
    away.removeIf(_ -> random.nextInt(5) != 0);
    Journalist onTrain =
        scene.any(
            desk.journalists().stream()
                .filter(one -> one.seat().job() == Journalist.Job.HOT_WATCHER)
                .toList());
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
