package org.quillhouse.trials;

import org.quillhouse.trials.bench.relay.RelayCommand;
import org.quillhouse.trials.cost.FuzzCommand;
import org.quillhouse.trials.faults.FaultsCommand;
import org.quillhouse.trials.model.ModelCommand;
import org.quillhouse.trials.planted.PlantCommand;
import org.quillhouse.trials.simulator.SimulateCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/// The subcommands of `quillhouse` that test and measure the system. The launcher sends these
/// subcommands here, so that the product's own command does not depend on them.
@Command(
    name = "quillhouse",
    description = "The simulator, fault runs and benchmarks.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      BenchCommand.class,
      FaultsCommand.class,
      FuzzCommand.class,
      DifferentialCommand.class,
      SimulateCommand.class,
      ModelCommand.class,
      PlantCommand.class,
      AotTraining.class,
      RelayCommand.class,
    })
public final class Trials {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  private Trials() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Trials()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }
}
