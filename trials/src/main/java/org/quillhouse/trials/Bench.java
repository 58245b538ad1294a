package org.quillhouse.trials;

import org.quillhouse.trials.bench.AgedBench;
import org.quillhouse.trials.bench.BesideBench;
import org.quillhouse.trials.bench.BrowserBench;
import org.quillhouse.trials.bench.CapacityBench;
import org.quillhouse.trials.bench.DeskBench;
import org.quillhouse.trials.bench.ElectionBench;
import org.quillhouse.trials.bench.FailoverBench;
import org.quillhouse.trials.bench.HotBench;
import org.quillhouse.trials.bench.OpenBench;
import org.quillhouse.trials.bench.OverloadBench;
import org.quillhouse.trials.bench.ReconnectBench;
import org.quillhouse.trials.bench.SearchBench;
import org.quillhouse.trials.bench.TrainBench;
import org.quillhouse.trials.text.TextBench;
import picocli.CommandLine.Command;

/// `quillhouse bench NAME`. Every benchmark takes a seed, checks its answers before it reports a
/// time, gives the worst run beside the median, and prints a table or, with `--json`, one object.
@Command(
    name = "bench",
    description = "Runs a benchmark.",
    synopsisSubcommandLabel = "NAME",
    subcommands = {
      TextBench.class,
      HotBench.class,
      DeskBench.class,
      FailoverBench.class,
      ReconnectBench.class,
      OpenBench.class,
      TrainBench.class,
      ElectionBench.class,
      CapacityBench.class,
      AgedBench.class,
      SearchBench.class,
      BesideBench.class,
      OverloadBench.class,
      BrowserBench.class,
    })
final class Bench {}
