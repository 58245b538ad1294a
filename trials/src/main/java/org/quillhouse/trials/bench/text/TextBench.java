package org.quillhouse.trials.bench.text;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.EditingTrace;
import org.quillhouse.node.config.Json;
import org.quillhouse.trials.cluster.Launcher;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// `quillhouse bench text`: one replica on one thread, each case in a JVM of its own.
@Command(name = "text", description = "Measures the CRDT alone: merges, loads, ties and sizes.")
public final class TextBench implements Callable<Integer> {
  private static final int MANY = 100_000;

  record Setup(String commit, String machines) {}

  record Report(
      Setup setup, long seed, double loadAverage, List<ResultRow> rows, List<String> skipped) {}

  @Option(
      names = "--traces",
      paramLabel = "DIR",
      description = "Holds automerge-paper.json.gz, from github.com/josephg/editing-traces.")
  @Nullable Path traces;

  @Option(
      names = "--yardstick",
      paramLabel = "DIR",
      description = "A kit that measures other libraries. It runs first, and its story is used.")
  @Nullable Path yardstickFolder;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--runs", description = "Warm runs of each case. Default: ${DEFAULT-VALUE}.")
  int runs = 9;

  @Option(names = "--json", description = "Prints one JSON object instead of a table.")
  boolean json;

  @Spec CommandSpec spec;

  private final List<ResultRow> rows = new ArrayList<>();
  private final List<String> skipped = new ArrayList<>();
  private @Nullable RivalResults rivalResults;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (runs < 1) {
      throw new ParameterException(spec.commandLine(), "--runs must be at least 1");
    }
    if (yardstickFolder == null) {
      skipped.add("the peers, and the targets that are relative to them: no --yardstick");
    } else if (traces == null) {
      throw new ParameterException(spec.commandLine(), "--yardstick needs --traces");
    } else {
      rivalResults = RivalResults.run(yardstickFolder, traces);
    }
    if (!json) {
      print(ResultRow.HEADING);
    }
    List<TypedSplice> keys = replay();
    bigStory(rivalResults == null ? BigStory.generate(seed) : rivalResults.story());
    hardOrders(keys);
    growth();
    double load = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
    if (json) {
      int cores = Runtime.getRuntime().availableProcessors();
      var setup = new Setup(Launcher.commit(), "one machine of " + cores + " cores");
      print(Json.MAPPER.writeValueAsString(new Report(setup, seed, load, rows, skipped)));
    } else {
      skipped.forEach(what -> print("Skipped " + what + "."));
      print("Seed %d, load average %.1f. Every text was checked.".formatted(seed, load));
    }
    return 0;
  }

  /// Times the trace if there is one, and returns 100,000 keystrokes, from it or made up.
  private List<TypedSplice> replay() throws IOException, InterruptedException {
    if (traces == null) {
      skipped.add("replay automerge-paper: no --traces");
      var random = new SplittableRandom(seed);
      return BigStory.keystrokes(random, new ProseGenerator(random), 0, MANY);
    }
    Path file = traces.resolve("automerge-paper.json.gz");
    EditingTrace trace = EditingTrace.read(file);
    add(
        time("replay automerge-paper", new BenchCase.Replay(file.toString(), trace.endContent()))
            .beside(bestRival("replay automerge-paper"))
            .timesFaster(4));
    return trace.transactions().stream()
        .flatMap(transaction -> transaction.patches().stream())
        .limit(MANY)
        .map(patch -> new TypedSplice(patch.at(), patch.deleted(), patch.inserted(), 0))
        .toList();
  }

  private void bigStory(BigStory story) throws IOException, InterruptedException {
    BenchCases.Reconnect reconnect = BenchCases.reconnect(story);
    add(
        time("40,000 offline edits into the big story, as one batch", reconnect.asBatch())
            .beside(bestRival("40,000 offline edits into the story, one update"))
            .timesFaster(5));
    add(
        time("the same, one by one", reconnect.oneByOne())
            .beside(bestRival("40,000 offline edits, separate updates"))
            .timesFaster(10));
    add(
        time("the big story into the reporter's replica", reconnect.intoReporter())
            .beside(bestRival("2M story into the laptop"))
            .timesFaster(3));
    CaseTiming live = CaseTiming.measure(reconnect.live(), runs);
    add(ResultRow.time("the same, a run at a time", live));
    CaseTiming load = CaseTiming.measure(reconnect.load(), runs);
    add(
        ResultRow.time("load the big story", load)
            .beside(bestRival("load the merged story"))
            .timesFaster(2));
    add(
        ResultRow.size("its size as one batch", "kB", reconnect.load().snapshot().length / 1e3)
            .beside(bestRival("saved merged story, gzipped")));
    add(
        ResultRow.size(
                "its size on the wire, as a node's pages", "kB", reconnect.pagesBytes() / 1e3)
            .beside(bestRival("saved merged story, gzipped"))
            .atMost(1500));
    add(
        ResultRow.size("its size in memory, loaded", "MB", load.retainedBytes() / 1e6)
            .beside(bestRival("memory after loading the merged story"))
            .atMost(16));
    add(
        ResultRow.size("its size in memory, received live", "MB", live.retainedBytes() / 1e6)
            .atMost(16));
  }

  private void hardOrders(List<TypedSplice> keys) throws IOException, InterruptedException {
    BenchCase.OneByOne tally = BenchCases.tally(seed);
    add(
        time("tally: 150 authors, 20 rounds of 20 keys in one gap", tally)
            .beside(bestRival("forward tally, 60,000 updates"))
            .timesFaster(10));
    add(
        time("the same on one stream, each name sent once", tally.onOneStream())
            .beside(bestRival("forward tally, 60,000 updates"))
            .timesFaster(10));
    add(
        time("10,000 authors in one gap", BenchCases.oneGap(10_000, seed))
            .beside(bestRival("10,000 at one gap")));
    add(time("100,000 authors in one gap", BenchCases.oneGap(MANY, seed)).atMost(200));
    add(
        time("100,000 edits in reverse order, one by one", BenchCases.reversed(keys))
            .beside(bestRival("100,000 reversed, one batch"))
            .atMost(200));
  }

  private void growth() throws IOException, InterruptedException {
    BenchCases.Typing small = BenchCases.typing(200_000, seed);
    BenchCases.Typing large = BenchCases.typing(20_000_000, seed);
    growth("40,000 keys typed in bursts", small.inBursts(), large.inBursts());
    growth("40,000 keys, each in a new place", small.scattered(), large.scattered());
  }

  private void growth(String name, BenchCase small, BenchCase large)
      throws IOException, InterruptedException {
    CaseTiming atSmall = CaseTiming.measure(small, runs);
    CaseTiming atLarge = CaseTiming.measure(large, runs);
    add(ResultRow.time(name + ", at 200,000 characters", atSmall));
    add(ResultRow.time("the same at 20M", atLarge));
    add(ResultRow.ratio("cost of an edit at 20M against 200,000", atLarge, atSmall).atMost(3));
  }

  private ResultRow time(String name, BenchCase benchCase)
      throws IOException, InterruptedException {
    return ResultRow.time(name, CaseTiming.measure(benchCase, runs));
  }

  private RivalResults.@Nullable Rival bestRival(String name) {
    return rivalResults == null ? null : rivalResults.best(name);
  }

  private void add(ResultRow row) {
    rows.add(row);
    if (!json) {
      print(row.line());
    }
  }

  private void print(String line) {
    spec.commandLine().getOut().println(line);
  }
}
