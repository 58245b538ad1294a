package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.DurationConverter;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.node.backup.FollowRoutes;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.text.Checksum;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// Copies every story out of a running cluster, with all that was acknowledged before it began. It
/// holds the ids of a few shards and a few megabytes of stories at a time. It goes on with a rack
/// down, and fails rather than leave a story out.
@Command(name = "backup", description = "Copies a running cluster's stories and history to a file.")
public final class BackupCommand implements Callable<Integer> {
  private static final int LEAST_BYTES_TO_MERGE = 256 << 10;

  @Spec CommandSpec spec;
  @Mixin FolderOption dir;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long to wait for a shard that cannot be read (2m).")
  Duration timeout = Duration.ofMinutes(2);

  /// Cuts what a lost site loses from hours to about a second. It is off because the command then
  /// never ends. Use it on a machine at another site. See journal/decisions/following-backup.md.
  @Option(names = "--follow", description = "Keeps the folder FILE up to date until it is stopped.")
  boolean follows;

  /// Ends the alert for a follower that has been stopped for good. It is off because a follower
  /// that has died must alert until somebody acts. See journal/decisions/late-stories.md.
  @Option(names = "--unfollow", description = "Has the cluster expect no follower. Takes no FILE.")
  boolean unfollows;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "Replaced only by a complete backup.")
  @Nullable Path file;

  @Override
  public Integer call() throws InterruptedException {
    if (unfollows ? file != null || follows : file == null) {
      throw new ParameterException(spec.commandLine(), "give either FILE or --unfollow");
    }
    if (file != null) {
      return backUp(file);
    }
    try (var admin = new AdminClient(dir.folder())) {
      admin.order(FollowRoutes.LAG, new FollowRoutes.Following(false), 0, FollowRoutes.Lag.class);
    }
    System.out.println("The cluster expects no follower until one runs again.");
    return 0;
  }

  private int backUp(Path path) throws InterruptedException {
    var folder = dir.folder();
    Instant began = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    try (var admin = new AdminClient(folder)) {
      if (follows) {
        follow(path, folder, admin);
        return 0;
      }
      var run = new BackupRun(new ShardSources(admin), timeout);
      BackupFile.deleteOldDrafts(path);
      BackupRun.Written written = run.writeTo(path, BackupOrigin.of(folder));
      ReceiptKeysFile.write(ReceiptKeysFile.beside(written.path()), folder.secret().receiptKeys());
      notePlace(written.path(), BackupOrigin.of(folder));
      if (!written.damaged().isEmpty()) {
        System.err.printf(
            "quillhouse: no home gives a sound copy of %s. %s has all else, and %s is as it was%n",
            String.join(", ", written.damaged()), written.path(), path);
        return 1;
      }
      RestoreTrail.clear(path, BackupOrigin.of(folder));
      System.out.printf(
          "%s has %s, with all that was saved before %s.%n",
          path, Plurals.stories(written.stories()), began);
      return 0;
    } catch (IOException e) {
      throw new SetupException("cannot write " + path, e);
    } catch (SetupException e) {
      throw new SetupException("no backup was made", e);
    }
  }

  private static void notePlace(Path backup, BackupOrigin origin) {
    try {
      new BackupPlaces(origin).add(backup);
    } catch (IOException _) {
      // No `archive` can be run from a folder that cannot be written.
    }
  }

  private void follow(Path path, ClusterFolder cluster, AdminClient admin)
      throws IOException, InterruptedException {
    try (var folder =
        new FollowedFolder(
            path, new Checksum(cluster.secret().checksumKey()), LEAST_BYTES_TO_MERGE)) {
      var follower = new BackupFollower(path, folder, cluster, admin, timeout);

      follower.run();
    }
  }
}
