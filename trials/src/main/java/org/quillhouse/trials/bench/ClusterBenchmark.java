package org.quillhouse.trials.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/// What every cluster benchmark does around its runs. It exits with 1, and prints no time, if an
/// answer was wrong. A missed target is a result, and exits with 0.
abstract class ClusterBenchmark implements Callable<Integer> {
  @Mixin BenchOptions options;
  @Spec CommandSpec spec;

  private int nodes;

  /// Makes one run, of which only the leading part's figures count.
  abstract void run(Rig rig, Figures figures);

  /// What a run that did not fail has shown.
  String checked() {
    return "Every copy was equal, and nothing saved was lost.";
  }

  /// Makes all the runs.
  List<Figures> runAll(Meeting meeting) throws IOException {
    return onCluster(meeting, options.nodes, this::repeat);
  }

  final List<Figures> repeat(Rig rig) {
    var runs = new ArrayList<Figures>();
    while (runs.size() < options.runs) {
      runs.add(new Figures());
      rig.say(spec.name() + ": run " + runs.size() + " of " + options.runs);
      run(rig, runs.getLast());
    }
    return runs;
  }

  final <T> T onCluster(Meeting meeting, int size, Function<Rig, T> work) throws IOException {
    var rig = new Rig(options, meeting, size);
    nodes = rig.cluster().nodes().size();
    T result;
    try {
      result = work.apply(rig);
    } catch (RuntimeException e) {
      rig.abandon();
      throw e;
    }
    rig.close();
    return result;
  }

  @Override
  public final Integer call() throws IOException {
    if (options.runs < 1
        || options.seconds < 1
        || options.warmUpSeconds < 0
        || options.scale <= 0) {
      throw new ParameterException(spec.commandLine(), "runs, seconds and scale must be positive");
    }
    try (var meeting = new Meeting(options.part, options.meet)) {
      List<Figures> runs = runAll(meeting);
      if (meeting.isLeader()) {
        var report = Report.of(spec.name(), options, nodes, runs);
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
