package org.quillhouse.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.backup.ArchivingRecords;
import org.quillhouse.cli.backup.BackupOrigin;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.orders.AdminWriteQuorum;
import org.quillhouse.sync.Names;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `quillhouse archive`. [Archiver] has its steps.
@Command(
    name = "archive",
    description = "Sets a story aside for admins only, and carries its text on in a new story.")
public final class ArchiveCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin FolderOption dir;

  @Parameters(paramLabel = "STORY")
  String story;

  /// Takes a vandal's edits out of the text that goes on. It is off because archiving should
  /// otherwise keep every word. Use it when one user ruined the story. There is no gain to measure.
  /// See journal/decisions/archiving.md.
  @Option(names = "--without", paramLabel = "USER", description = "Leaves this user's edits out.")
  @Nullable String without;

  @Option(
      names = "--after",
      paramLabel = "VERSION",
      description = "Only those after this version, from `history --user`.")
  @Nullable String after;

  /// Shows the result before an order that cannot be taken back. It is off because the command
  /// would then do nothing. Use it before any `--without`. There is no gain to measure.
  /// journal/decisions/archiving.md describes the command.
  @Option(names = "--dry-run", description = "Prints the text that would go on. Changes nothing.")
  boolean dryRun;

  /// Corrects an archiving that kept the wrong text. It is off so that repeating a command that was
  /// cut short finishes it, and does not close the story in which people have carried on. Use it
  /// only if that story is wrong too. There is no gain to measure. See
  /// journal/bugs/wire-scripts-and-backups/operations-guide-was-untrue.md.
  @Option(names = "--again", description = "Carries an archived story on anew, in another story.")
  boolean again;

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (!Names.isValid(story)) {
      throw new ParameterException(spec.commandLine(), "a story's id is " + Names.RULE);
    }
    if (after != null && without == null) {
      throw new ParameterException(spec.commandLine(), "--after needs --without");
    }
    ClusterFolder folder = dir.folder();
    try (var admin = new AdminClient(folder)) {
      var cluster = new RemoteArchiveTarget(folder, admin);
      History draft = cluster.read(story);
      Version ofUser = keptOfUser(draft);
      Archiver.KeptSteps kept =
          (history, author) ->
              author.user().equals(without) ? ofUser.count(author) : history.count(author);
      if (dryRun) {
        String text = TextSnapshot.of(draft).textKeeping(Section.BODY, it -> kept.of(draft, it));
        System.out.writeBytes(text.getBytes(UTF_8));
        return 0;
      }
      var records = new ArchivingRecords(BackupOrigin.of(folder));
      records.requireWritable();
      String successor = new Archiver(cluster, records).archive(story, kept, again);
      if (again) {
        System.err.println(
            "Its earlier successors are archived too. What people wrote there is not carried on.");
      }
      System.err.println(story + " is archived, for admins only. It carries on as:");
      System.out.println(successor);
      if (!cluster.isEverywhere()) {
        throw new SetupException(
            AdminWriteQuorum.notEverywhere(cluster.unconfirmed())
                + (again ? " Leave out --again then." : ""));
      }
      if (!cluster.unconfirmed().isEmpty()) {
        System.err.println(
            "Will hear of it when they are back: " + String.join(", ", cluster.unconfirmed()));
      }
      return 0;
    }
  }

  /// The steps of the user in `--without` that stay.
  private Version keptOfUser(History history) {
    if (history.version().isEmpty()) {
      throw new SetupException("there is no story " + story);
    }
    if (without != null && history.authorsOf(without).isEmpty()) {
      throw new SetupException(without + " has not edited " + story);
    }
    return without == null || after == null
        ? Version.EMPTY
        : new UserCutPoints(history, without)
            .upTo(after)
            .orElseThrow(() -> new SetupException("`history --user` has no version " + after));
  }
}
