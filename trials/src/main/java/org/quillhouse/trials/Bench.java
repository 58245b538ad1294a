package org.quillhouse.trials;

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
    })
final class Bench {}
