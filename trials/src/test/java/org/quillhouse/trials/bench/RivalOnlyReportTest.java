package org.quillhouse.trials.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import picocli.CommandLine;
import picocli.CommandLine.Command;

final class RivalOnlyReportTest {
  /// Like `capacity --servers hocuspocus`, it starts no cluster.
  @Command(name = "rival")
  private static final class RivalOnly extends ClusterBenchmark {
    @Override
    public List<Measurements> runAll(Barrier barrier) {
      var run = new Measurements();
      run.add("Hocuspocus: held", "laptops", 1_250);
      return List.of(run);
    }

    @Override
    public void run(Testbed testbed, Measurements measurements) {
      throw new AssertionError("there is no cluster");
    }
  }

  @Test
  void aBenchmarkThatStartsNoClusterPrintsItsReport() {
    var out = new StringWriter();

    int status = new CommandLine(new RivalOnly()).setOut(new PrintWriter(out)).execute();

    assertThat(status).isZero();
    assertThat(out.toString()).contains("Hocuspocus: held", "1,250");
  }
}
