package org.quillhouse.cli.confirm;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.Prompt;
import org.quillhouse.node.config.ClusterFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `quillhouse confirm`. A cluster cannot know what a loss has taken, so a person decides.
@Command(
    name = "confirm",
    description =
        "After a restore or a rebuild, shows the access lists and customers' records that wait for an admin, asks, and puts them in force.")
public final class ConfirmCommand implements Runnable {
  @Spec CommandSpec spec;
  @Mixin FolderOption dir;

  /// For scripts; there is no gain to measure. It is off because it answers yes to questions that
  /// only a person can answer. Use it once you have read what the command shows without it. See
  /// journal/decisions/the-wire-waits-for-an-admin.md.
  @Option(names = "--yes", description = "Answers yes to every question.")
  boolean isAgreed;

  /// Keeps a made-up list from narrowing a story's; there is no gain to measure. It is off because
  /// the words of a laptop whose claim is true would come back to a wider list than they were
  /// written under. Use it only for a user whose claim you know to be false. See
  /// journal/decisions/access-from-before-a-loss.md.
  @Option(
      names = "--ignore-claims-by",
      paramLabel = "USER",
      description = "Sets aside the access lists that this user's laptop claims and cannot prove.")
  List<String> ignoredUsers = new ArrayList<>();

  /// What a command that may have lost saved edits tells its operator.
  public static String adviceFor(ClusterFolder folder) {
    return "Until you run `quillhouse confirm --dir %s`, customers get only holds and kills, and only admins can use a story that was ever restricted."
        .formatted(folder.path());
  }

  @Override
  public void run() {
    ClusterFolder folder = dir.folder();
    try (var admin = new AdminClient(folder)) {
      var prompt = new Prompt(System.in, spec.commandLine().getErr());
      new Confirmation(spec.commandLine().getOut(), it -> isAgreed || prompt.isYes(it))
          .decide(kinds(), kind -> kind.propose(admin, folder));
    }
  }

  private List<Waiting> kinds() {
    return List.of(new WaitingWire(), new WaitingAccessLists(Set.copyOf(ignoredUsers)));
  }
}
