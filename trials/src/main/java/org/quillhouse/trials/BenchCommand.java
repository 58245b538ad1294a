package org.quillhouse.trials;

import org.quillhouse.trials.bench.AgedClusterBench;
import org.quillhouse.trials.bench.BackupBench;
import org.quillhouse.trials.bench.BlackoutBench;
import org.quillhouse.trials.bench.BrowserBench;
import org.quillhouse.trials.bench.CapacityBench;
import org.quillhouse.trials.bench.CatchUpBench;
import org.quillhouse.trials.bench.DeliveryBench;
import org.quillhouse.trials.bench.DeskBench;
import org.quillhouse.trials.bench.DesksBench;
import org.quillhouse.trials.bench.DialsBench;
import org.quillhouse.trials.bench.ElectionNightBench;
import org.quillhouse.trials.bench.FailoverBench;
import org.quillhouse.trials.bench.HotStoryBench;
import org.quillhouse.trials.bench.ImportBench;
import org.quillhouse.trials.bench.InterferenceBench;
import org.quillhouse.trials.bench.OpenBench;
import org.quillhouse.trials.bench.OverloadBench;
import org.quillhouse.trials.bench.ReconnectBench;
import org.quillhouse.trials.bench.RefillBench;
import org.quillhouse.trials.bench.SaturationBench;
import org.quillhouse.trials.bench.SearchBench;
import org.quillhouse.trials.bench.SlowLinkBench;
import org.quillhouse.trials.bench.key.KeyBench;
import org.quillhouse.trials.bench.text.TextBench;
import org.quillhouse.trials.results.PageCommand;
import picocli.CommandLine.Command;

/// `quillhouse bench NAME`. Every benchmark takes a seed, checks its answers before it reports a
/// time, gives the worst run beside the median, and prints a table or, with `--json`, one object.
@Command(
    name = "bench",
    description = "Runs a benchmark.",
    synopsisSubcommandLabel = "NAME",
    subcommands = {
      TextBench.class,
      KeyBench.class,
      HotStoryBench.class,
      DeskBench.class,
      FailoverBench.class,
      ReconnectBench.class,
      OpenBench.class,
      SlowLinkBench.class,
      ElectionNightBench.class,
      DialsBench.class,
      CapacityBench.class,
      SaturationBench.class,
      AgedClusterBench.class,
      RefillBench.class,
      CatchUpBench.class,
      BlackoutBench.class,
      BackupBench.class,
      SearchBench.class,
      DesksBench.class,
      DeliveryBench.class,
      InterferenceBench.class,
      ImportBench.class,
      OverloadBench.class,
      BrowserBench.class,
      PageCommand.class,
    })
final class BenchCommand {}
