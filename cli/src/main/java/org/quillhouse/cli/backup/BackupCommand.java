package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.DurationConverter;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.text.Checksum;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Copies every story out of a running cluster, with all that was acknowledged before it began. It
/// holds the ids of a few shards and a few megabytes of stories at a time. It goes on with a rack
/// down, and fails rather than leave a story out.
@Command(name = "backup", description = "Copies a running cluster's stories and history to a file.")
public final class BackupCommand implements Callable<Integer> {
  private static final int LEAST_BYTES_TO_MERGE = 256 << 10;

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

  @Parameters(paramLabel = "FILE", description = "Replaced only by a complete backup.")
  Path path;

  @Override
  public Integer call() throws InterruptedException {
    var folder = dir.folder();
    Instant began = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    try (var admin = new AdminClient(folder)) {
      if (follows) {
        follow(folder, admin);
        return 0;
      }
      var run = new BackupRun(new ShardSources(admin), timeout);
      long stories = run.writeTo(path, BackupOrigin.of(folder));
      RestoreTrail.clear(path, BackupOrigin.of(folder));
      ReceiptKeysFile.write(ReceiptKeysFile.beside(path), folder.secret().receiptKeys());
      System.out.printf(
          "%s has %s, with all that was saved before %s.%n", path, Plurals.stories(stories), began);
      return 0;
    } catch (IOException e) {
      throw new SetupException("cannot write " + path, e);
    } catch (SetupException e) {
      throw new SetupException("no backup was made", e);
    }
  }

  private void follow(ClusterFolder cluster, AdminClient admin)
      throws IOException, InterruptedException {
    try (var folder =
        new FollowedFolder(
            path, new Checksum(cluster.secret().checksumKey()), LEAST_BYTES_TO_MERGE)) {
      var follower = new BackupFollower(path, folder, cluster, admin, timeout);
      ReceiptKeysFile.write(ReceiptKeysFile.beside(path), cluster.secret().receiptKeys());
      follower.run();
    }
  }
}
