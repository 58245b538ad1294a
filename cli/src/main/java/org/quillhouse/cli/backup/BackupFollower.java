package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;

/// `backup --follow`: one whole backup, and then one of the difference after another, for ever. A
/// shard that does not answer is left to a later round. A folder that cannot be written ends it.
final class BackupFollower {
  /// A folder lacks at most this and the time of one round.
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final Path path;
  private final FollowedFolder folder;
  private final BackupOrigin origin;
  private final ShardSources whole;
  private final ChangeSources changes;
  private final Duration timeout;
  private boolean isRebuilt;
  private Optional<String> gap = Optional.empty();
  private String lastSaid = "";

  BackupFollower(
      Path path,
      FollowedFolder folder,
      ClusterFolder cluster,
      AdminClient admin,
      Duration timeout) {
    this.path = path;
    this.folder = folder;
    this.timeout = timeout;
    origin = BackupOrigin.of(cluster);
    if (folder.held().filter(it -> it.origin().issuer() != origin.issuer()).isPresent()) {
      throw new SetupException(
          path
              + " is the backup of another cluster, perhaps from before a restore; use a new folder");
    }
    whole = new ShardSources(admin);
    changes = new ChangeSources(admin, whole, () -> folder.held().orElseThrow());
  }

  void run() throws IOException, InterruptedException {
    while (true) {
      long beganNanos = System.nanoTime();
      try {
        if (folder.held().isEmpty() || isRebuilt) {
          folder.replace(this::copyAll);
          isRebuilt = false;
        }
        folder.append(this::copyChanges);
        RestoreTrail.clear(path, origin);
        say(
            path
                + gap.map(why -> " is falling behind in some shards: " + why)
                    .orElse(" has caught up, and follows the cluster."));
      } catch (SetupException e) {
        say(path + " is falling behind: " + e.getMessage());
      }
      Thread.sleep(PERIOD.minusNanos(System.nanoTime() - beganNanos));
    }
  }

  private void copyAll(BackupWriter writer) throws IOException, InterruptedException {
    BackupRun.Outcome outcome = new BackupRun(whole, timeout).copyTo(writer);
    writer.finish(outcome.archived(), origin, outcome.moment());
  }

  private void copyChanges(BackupWriter writer) throws IOException, InterruptedException {
    HeldStories held = folder.held().orElseThrow();
    BackupRun.Outcome outcome = BackupRun.ofWhatAnswers(changes).copyTo(writer);
    // A rebuild gives saved edits up, which no difference can express.
    isRebuilt = outcome.moment().rebuild() != held.moment().rebuild();
    if (isRebuilt) {
      throw new SetupException("shards were rebuilt, so all is copied anew");
    }
    gap = outcome.gap();
    BackupMoment moment = outcome.moment();
    if (gap.isPresent()) {
      moment =
          writer.stories() == 0
              ? held.moment()
              : new BackupMoment(held.moment().began(), moment.rebuild(), moment.began());
    }
    writer.finish(
        outcome.archived().stream()
            .filter(it -> !held.has(it))
            // The successor's text may be in the gap.
            .map(it -> gap.isPresent() ? it.asUnfinished() : it)
            .filter(it -> !held.has(it))
            .toList(),
        origin,
        moment);
  }

  private void say(String state) {
    if (!state.equals(lastSaid)) {
      System.err.println(state);
      lastSaid = state;
    }
  }
}
