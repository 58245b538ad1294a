package org.quillhouse.cli;

import java.security.Security;
import org.quillhouse.cli.archive.ArchiveCommand;
import org.quillhouse.cli.archive.HistoryCommand;
import org.quillhouse.cli.archive.PurgeCommand;
import org.quillhouse.cli.backup.BackupCommand;
import org.quillhouse.cli.backup.GrepCommand;
import org.quillhouse.cli.backup.RestoreCommand;
import org.quillhouse.cli.cluster.ClusterCommand;
import org.quillhouse.cli.confirm.ConfirmCommand;
import org.quillhouse.cli.delivery.CustomerCommand;
import org.quillhouse.cli.delivery.DeliverCommand;
import org.quillhouse.cli.delivery.ProviderCommand;
import org.quillhouse.cli.keys.KeysCommand;
import org.quillhouse.cli.laptops.LaptopsCommand;
import org.quillhouse.cli.scripts.CatCommand;
import org.quillhouse.cli.scripts.ExportCommand;
import org.quillhouse.cli.scripts.ImportCommand;
import org.quillhouse.cli.scripts.PutCommand;
import org.quillhouse.cli.scripts.TailCommand;
import org.quillhouse.node.config.Build;
import org.quillhouse.node.config.SetupException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/// The `quillhouse` command. Results go to stdout and all else to stderr. The exit status is 0 when
/// done, 1 on failure and 2 for wrong usage.
@Command(
    name = "quillhouse",
    description = "A replicated text editor for a breaking-news desk.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UpCommand.class,
      InitCommand.class,
      NodeCommand.class,
      TokenCommand.class,
      RevokeCommand.class,
      KeysCommand.class,
      HistoryCommand.class,
      AuditCommand.class,
      TopicsCommand.class,
      ProviderCommand.class,
      CustomerCommand.class,
      DeliverCommand.class,
      ArchiveCommand.class,
      PurgeCommand.class,
      GrepCommand.class,
      StatusCommand.class,
      ClusterCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      ConfirmCommand.class,
      InspectCommand.class,
      CatCommand.class,
      PutCommand.class,
      TailCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      LaptopsCommand.class,
      ReplayCommand.class,
    })
public final class Quillhouse {
  /// Begins the one line that says why a command failed.
  static final String PREFIX = "quillhouse: ";

  /// What the launcher of a checkout adds, and a release lacks.
  private static final String[] CHECKOUT_COMMANDS = {
    "  build     Only builds.",
    "  test      Sets up what the tests need, and runs them all.",
    "  dist      Builds the release archive, and prints its path.",
    "  simulate  Runs whole clusters in one thread, with faults drawn from a seed.",
    "  model     Explores every state of a small model of the replication rules.",
    "  fuzz      Searches for valid edits that cost most time and memory per byte.",
    "  faults    Breaks a real cluster under load, and checks every promise.",
    "  bench     Runs a benchmark."
  };

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Shows the release and its commit.")
  boolean version;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  private Quillhouse() {}

  public static void main(String[] args) {
    // The JDK would remember a failed look-up for ten seconds after the network has returned.
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    var command = new CommandLine(new Quillhouse());
    command.getCommandSpec().version("quillhouse " + Build.CURRENT);
    if (System.getProperty("quillhouse.root") != null) {
      command
          .getCommandSpec()
          .usageMessage()
          .footerHeading("For working on Quillhouse:%n")
          .footer(CHECKOUT_COMMANDS);
    }
    return command
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((wrong, _) -> wrongUsage(wrong))
        .setExecutionExceptionHandler(Quillhouse::failed);
  }

  private static int wrongUsage(ParameterException wrong) {
    CommandLine command = wrong.getCommandLine();
    command.getErr().println(PREFIX + wrong.getMessage());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().print("Usage: " + command.getHelp().synopsis("Usage: ".length()));
    } else {
      command.usage(command.getErr());
    }
    command.getErr().flush();
    return CommandLine.ExitCode.USAGE;
  }

  private static int failed(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    if (!(failure instanceof SetupException)) {
      throw failure;
    }
    command.getErr().println(PREFIX + failure.getMessage());
    return CommandLine.ExitCode.SOFTWARE;
  }
}
