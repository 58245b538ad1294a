package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.List;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.OutageRun;
import org.quillhouse.trials.bench.load.OutageRun.Fault;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench failover`: how long edits wait while a node or a rack fails. See [OutageRun].
@Command(
    name = "failover",
    description = {
      "desk, while the busiest node fails and returns, and then a whole rack does (60 s).",
      "With --dir it types for --seconds, and the faults are yours to cause once it says",
      "\"measuring\". Bring every node back before the end."
    })
public final class FailoverBench extends ClusterBenchmark {
  @Option(
      names = "--fault",
      split = ",",
      description =
          "kill, pause or both (the default). With --dir, the one that you will cause, which"
              + " picks the target: also power, disk or partition.")
  List<Fault> faults = List.of(Fault.KILL, Fault.PAUSE);

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    if (options.dir == null ? !faults.stream().allMatch(Fault::isLocal) : faults.size() != 1) {
      throw new BenchFailure("--fault is kill or pause, or with --dir any one fault");
    }
    return super.runAll(barrier);
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    faults.forEach(fault -> new OutageRun(testbed, fault).run(measurements, null));
  }
}
