package org.quillhouse.trials.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.faults.check.Entry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `quillhouse faults load`: the load and the record, for a cluster whose faults come from outside.
///
/// To test fsync, cut the power of every node shortly before the load ends, and start them only
/// after it has. No laptop is then left to make good a loss.
@Command(
    name = "load",
    description =
        "Puts a running cluster under the desk's load and records it, for `faults check`.")
final class LoadCommand implements Callable<Integer> {
  private static final int ROUND_SECONDS = 10;

  @Mixin private DeskShape shape;

  @Option(names = "--cluster", required = true, description = "The folder that init wrote.")
  private Path clusterDir;

  @Option(names = "--dir", required = true, description = "A new folder for the record.")
  private Path dir;

  @Option(
      names = "--seconds",
      description = "How long to type, once all are at work (default: 60).")
  private int seconds = 60;

  @Option(
      names = "--settle",
      description = "All faults are healed by the end: check that the copies match within 5 s.")
  private boolean settle;

  @Option(
      names = "--lose-laptops",
      description =
          "Every 10 s, destroy some laptops with their disks, so that they resend nothing.")
  private boolean loseLaptops;

  @Override
  public Integer call() throws IOException {
    Path record = Files.createFile(Files.createDirectories(dir).resolve("record.jsonl"));
    try (var cluster = new ClusterDirectory(clusterDir);
        var recorder = new Recorder(record);
        var desk = new Desk(cluster, shape, dir, recorder)) {
      cluster.awaitReady();
      desk.open();
      long startMicros = recorder.nowMicros();
      for (int second = 0; second < seconds; second += ROUND_SECONDS) {
        recorder.add(new Entry.Round(recorder.nowMicros(), "from " + second + " s"));
        if (loseLaptops && second > 0) {
          int group = second / ROUND_SECONDS % desk.groupCount();
          desk.kill(group);
          desk.wipe(group);
          desk.start();
        }
        recorder.sleepUntil(startMicros + Math.min(seconds, second + ROUND_SECONDS) * 1_000_000L);
      }
      if (settle) {
        desk.awaitSeated();
        desk.hush();
        new RollCall(cluster, desk, recorder, 0).run();
      }
      recorder.note("the load has ended");
    }
    return 0;
  }
}
