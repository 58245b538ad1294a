package org.quillhouse.trials.faults.nemesis.laptop;

import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.quillhouse.trials.faults.rig.Fault;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.FaultContext;
import org.quillhouse.trials.faults.workload.Journalist;
import org.quillhouse.trials.faults.workload.Workload;

/// Faults of laptops: they crash, lose power, come back from a backup, work offline or misbehave.
public final class LaptopFaults {
  private final FaultContext context;
  private final Workload workload;
  private final Recorder recorder;
  private final Random random;

  public LaptopFaults(FaultContext context) {
    this.context = context;
    workload = context.workload();
    recorder = context.recorder();
    random = context.random();
  }

  /// Injects any fault that needs no control over the nodes or over disks.
  public void inflict(Fault fault) {
    switch (fault) {
      case LAPTOPS_KILLED -> kill(_ -> {});
      case LAPTOPS_RESTORED -> restore();
      case LAPTOPS_OFFLINE -> takeOffline();
      case CROWDED_GAP -> new InterleavingRace(context).run();
      case BACK_TO_FRONT -> new OutOfOrderSender(context).run();
      case FORGERY -> new EquivocatingLaptop(context).run();
      default -> throw new IllegalArgumentException(fault + " takes more than laptops");
    }
  }

  /// Twice: without warning, and after a second in which nodes were far ahead of the laptops'
  /// disks.
  public void cutPower() {
    kill(workload::cutPower);
    int group = random.nextInt(workload.realGroupCount());
    recorder.note("stall the disk of laptop process " + group + ", and cut its power");
    workload.killStalled(group, 1);
    workload.cutPower(group);
    workload.startAndAwait();
    context.letRun(0.5);
  }

  private void kill(IntConsumer whenDead) {
    int group = random.nextInt(workload.realGroupCount());
    context.letRun(0.25);
    // Some die with edits that no node has, which only their own disks can bring back.
    workload.journalistsOf(group).stream()
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(one -> one.send("offline"));
    context.letRun(0.25);
    recorder.note("kill -9 laptop process " + group);
    workload.kill(group);
    whenDead.accept(group);
    workload.startAndAwait();
    context.letRun(0.5);
  }

  private void restore() {
    int group = random.nextInt(workload.realGroupCount());
    recorder.note("kill -9 laptop process " + group + ", and back up its disks");
    workload.kill(group);
    workload.backUp(group);
    workload.startAndAwait();
    context.letRun(0.5);
    recorder.note("kill -9 laptop process " + group + ", and restore the backup");
    workload.kill(group);
    workload.restore(group);
    workload.startAndAwait();
    context.letRun(0.5);
  }

  /// A fifth of the laptops go on offline, and one makes 40,000 edits to a full-size hot story.
  private void takeOffline() {
    var away = new ArrayList<>(workload.journalists());
    away.removeIf(_ -> random.nextInt(5) != 0);
    Journalist onTrain = context.any(workload.hotWatchers());
    if (!away.contains(onTrain)) {
      away.add(onTrain);
    }
    recorder.note(away.size() + " laptops go offline");
    away.forEach(one -> one.send("offline"));
    long untilMicros = recorder.after(context.seconds());
    onTrain.scatter(workload.stories().hot(), workload.shape().offlineEdits(), 1);
    recorder.sleepUntil(untilMicros);
    recorder.note("they come back");
    away.stream().map(one -> one.send("online")).toList().forEach(CompletableFuture::join);
  }
}
