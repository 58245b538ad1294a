package org.quillhouse.trials.faults;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.faults.nemesis.DurabilityAudit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse faults check`: the verdict on a record.
@Command(name = "check", description = "Holds a record against each promise.")
final class CheckCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The folder with the record.")
  private Path dir;

  @Option(
      names = "--cluster",
      description = "First add what this cluster holds in the end, as `faults load` needs.")
  private @Nullable Path clusterDir;

  @Override
  public Integer call() {
    try (var cluster = clusterDir == null ? null : new ClusterDirectory(clusterDir)) {
      return DurabilityAudit.conclude(dir.resolve("record.jsonl.gz"), cluster) ? 0 : 1;
    }
  }
}
