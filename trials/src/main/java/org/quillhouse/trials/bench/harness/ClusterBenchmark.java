package org.quillhouse.trials.bench.harness;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.PortBlock;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/// What every cluster benchmark does around its runs. It exits with 1, and prints no time, if an
/// answer was wrong. A missed target is a result, and exits with 0.
public abstract class ClusterBenchmark implements Callable<Integer> {
  @Mixin protected BenchOptions options = new BenchOptions();
  @Spec protected CommandSpec spec;

  private int nodes;
  private @Nullable Setup setup;

  /// Makes one run, of which only the leading part's figures count.
  public abstract void run(Testbed testbed, Measurements measurements);

  /// What a run that did not fail has shown.
  public String checked() {
    return "Every copy was equal, and nothing saved was lost.";
  }

  /// Makes all the runs.
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    return onCluster(barrier, options.nodes(), this::repeat);
  }

  public final List<Measurements> repeat(Testbed testbed) {
    var runs = new ArrayList<Measurements>();
    while (runs.size() < options.runs()) {
      runs.add(new Measurements());
      testbed.say(spec.name() + ": run " + runs.size() + " of " + options.runs());
      run(testbed, runs.getLast());
    }
    return runs;
  }

  public final <T> T onCluster(Barrier barrier, int size, Function<Testbed, T> work)
      throws IOException {
    return on(new Testbed(options, barrier, size, options.relay), work);
  }

  /// Closes `testbed` afterwards.
  protected final <T> T on(Testbed testbed, Function<Testbed, T> work) {
    nodes = testbed.cluster().nodes().size();
    setup = Setup.of(testbed);
    T result;
    try {
      result = work.apply(testbed);
    } catch (RuntimeException e) {
      testbed.abandon();
      throw e;
    }
    testbed.close();
    return result;
  }

  /// Starts them first, unless the operator runs the parts.
  private Barrier meetOtherParts(String here) {
    if (options.meet != null || options.processes <= 1) {
      return new Barrier(options.part, options.meet);
    }
    for (int part = 2; part <= options.processes; part++) {
      var arguments = new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
      arguments.addAll(List.of("--part", part + "/" + options.processes, "--meet", here));
      Launcher.start(
          Launcher.quillhouse(List.of(Launcher.inheritedJvmOptions()), arguments)
              .redirectError(ProcessBuilder.Redirect.INHERIT));
    }
    return new Barrier("1/" + options.processes, here);
  }

  @Override
  public Integer call() throws IOException {
    if (options.runs() < 1
        || options.seconds() < 1
        || options.warmUpSeconds() < 0
        || options.scale() <= 0) {
      throw new ParameterException(spec.commandLine(), "runs, seconds and scale must be positive");
    }
    try (var ports = PortBlock.claim();
        var barrier = meetOtherParts("127.0.0.1:" + ports.first())) {
      List<Measurements> runs = runAll(barrier);
      if (barrier.isLeader()) {
        Setup used =
            Objects.requireNonNullElseGet(setup, () -> Setup.withoutCluster(options, barrier));
        var report = BenchReport.of(spec.name(), used, options, nodes, runs);
        var out = spec.commandLine().getOut();
        out.println(
            options.json
                ? JsonMapper.shared().writeValueAsString(report)
                : report.table(checked()));
        out.flush();
      }
      return 0;
    } catch (BenchFailure | CompletionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      if (!(cause instanceof BenchFailure)) {
        throw e;
      }
      System.err.println("quillhouse bench " + spec.name() + " failed: " + cause.getMessage());
      return 1;
    }
  }
}
