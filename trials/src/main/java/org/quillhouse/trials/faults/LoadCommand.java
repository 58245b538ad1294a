package org.quillhouse.trials.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.nemesis.laptop.LaptopFaults;
import org.quillhouse.trials.faults.rig.Fault;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.Volumes;
import org.quillhouse.trials.faults.workload.FaultContext;
import org.quillhouse.trials.faults.workload.Workload;
import org.quillhouse.trials.faults.workload.WorkloadShape;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// `quillhouse faults load`: the load and the record, for a cluster whose faults come from outside.
///
/// To test fsync, cut the power of every node shortly before the load ends, and start them only
/// after it has. No laptop is then left to hide a loss by sending its edits again.
///
/// It ends by killing its laptops while they type, with nothing flushed. So cutting the power of
/// its own machine in the next seconds tests the laptops' fsync, and `--resume` then shows what
/// they kept.
///
/// Whoever has healed a fault creates the file `DIR/healed`. The load pauses as soon as every node
/// listens, and deletes the file when it has seen how long the copies took to match.
@Command(
    name = "load",
    description =
        "Puts a running cluster under the desk's load and records it, for `faults check`.")
final class LoadCommand implements Callable<Integer> {
  private static final int ROUND_SECONDS = 10;
  private static final String HEALED = "healed";

  @Spec private CommandSpec spec;
  @Mixin private WorkloadShape shape;

  @Option(names = "--cluster", required = true, description = "The folder that init wrote.")
  private Path clusterDir;

  @Option(names = "--dir", required = true, description = "For the record and the laptops.")
  private Path dir;

  @Option(
      names = "--seconds",
      description = "How long to type, once all are at work (default: 60).")
  private int seconds = 60;

  /// Also checks the five seconds. It is off because this command cannot know whether somebody
  /// else's faults have ended. Turn it on when they will have. There is no gain to measure.
  /// journal/runs/fault-runs.md describes these runs.
  @Option(
      names = "--settle",
      description = "All faults are healed by the end: check that the copies match within 5 s.")
  private boolean settle;

  /// Exposes a lost edit that its laptop would otherwise resend. It is off because it destroys part
  /// of the load. Turn it on when testing power cuts or lost disks. Its gain was not measured.
  /// journal/runs/fault-runs.md describes these runs.
  @Option(
      names = "--lose-laptops",
      description =
          "Every 10 s, destroy some laptops with their disks, so that they resend nothing.")
  private boolean loseLaptops;

  @Option(
      names = "--faults",
      split = ",",
      converter = FaultsCommand.FaultName.class,
      description =
          "Done in turn, one to a round: laptops-killed, laptops-restored, laptops-offline,"
              + " crowded-gap, back-to-front, forgery.")
  private List<Fault> faults = List.of();

  /// Judges edits from before a power cut of the load's own machine. It is off so that an old
  /// record is never mixed into a new run. Turn it on after such a cut. There is no gain to
  /// measure. See journal/runs/fault-runs.md.
  @Option(names = "--resume", description = "Goes on with the record and the laptops in --dir.")
  private boolean resume;

  @Override
  public Integer call() throws IOException {
    if (!faults.stream().allMatch(Fault::needsOnlyLaptops)) {
      throw new ParameterException(spec.commandLine(), "Harm to nodes must come from outside.");
    }
    Path record = Files.createDirectories(dir).resolve("record.jsonl.gz");
    try (var cluster = new ClusterDirectory(clusterDir);
        var recorder = new Recorder(resume ? record : Files.createFile(record));
        var workload = new Workload(cluster, null, shape, dir, Volumes.NONE, recorder)) {
      cluster.awaitReady();
      if (resume) {
        workload.reopen(record);
      } else {
        workload.open();
      }
      play(new FaultContext(workload, recorder, new Random(shape.seed()), ROUND_SECONDS));
      if (settle) {
        probeConvergence(workload, recorder, 0);
      }
      recorder.note("the load has ended");
    }
    return 0;
  }

  private void play(FaultContext context) throws IOException {
    Workload workload = context.workload();
    Recorder recorder = context.recorder();
    long endMicros = recorder.after(seconds);
    long lastQuietMicros = recorder.nowMicros();
    for (int round = 0; recorder.nowMicros() < endMicros; round++) {
      long nowMicros = recorder.nowMicros();
      recorder.add(new HistoryEntry.Round(nowMicros, "from " + nowMicros / 1_000_000 + " s"));
      long roundEndMicros = Math.min(endMicros, recorder.after(ROUND_SECONDS));
      if (loseLaptops && round > 0) {
        int group = round % workload.realGroupCount();
        workload.kill(group);
        workload.wipe(group);
        workload.start();
      }
      if (round < faults.size()) {
        new LaptopFaults(context).inflict(faults.get(round));
      }
      while (recorder.nowMicros() < roundEndMicros && !Files.exists(dir.resolve(HEALED))) {
        recorder.sleep(0.02);
      }
      if (Files.exists(dir.resolve(HEALED))) {
        probeConvergence(workload, recorder, lastQuietMicros);
        lastQuietMicros = recorder.nowMicros();
        Files.delete(dir.resolve(HEALED));
        workload.resume();
      }
    }
  }

  private static void probeConvergence(
      Workload workload, Recorder recorder, long editedSinceMicros) {
    ClusterDirectory cluster = workload.cluster();
    cluster.reload();
    cluster.nodes().forEach(cluster::awaitListening);
    workload.awaitReady();
    workload.pause();
    new ConvergenceProbe(cluster, workload, recorder, editedSinceMicros).run();
  }
}
