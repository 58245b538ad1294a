package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.backup.FollowRoutes;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.purge.PurgeRoutes;
import org.quillhouse.sync.node.env.ReceiptKey;

/// `backup --follow`: one whole backup, and then one of the difference after another, for ever. A
/// shard or a story that does not come at once is left to a later round. A folder that cannot be
/// written ends it.
final class BackupFollower {
  /// A folder lacks at most this and the time of one round.
  private static final Duration PERIOD = Duration.ofMillis(500);

  /// Less than this is not worth a line in the log.
  private static final Duration BEHIND = Duration.ofSeconds(2);

  private static final int SLOW_ROUND_SECONDS = 5;

  private final Path path;
  private final FollowedFolder folder;
  private final BackupOrigin origin;
  private final ShardSources whole;
  private final ChangeSources changes;
  private final Duration timeout;
  private final AdminClient admin;
  private List<ReceiptKey> writtenKeys = List.of();
  private String lastSaid = "";

  BackupFollower(
      Path path,
      FollowedFolder folder,
      ClusterFolder cluster,
      AdminClient admin,
      Duration timeout) {
    this.admin = admin;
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
    writeReceiptKeys();
    var following = new FollowRoutes.Following(true);
    repeat(() -> {
      admin.order(FollowRoutes.LAG, following, 0, FollowRoutes.Lag.class);
      return true;
    });
    for (boolean isNew = folder.held().isEmpty(); ; isNew = true) {
      if (isNew) {
        repeat(() -> {
          folder.replace(this::copyAll);
          return true;
        });
      }
      try (var rounds = new FollowerRounds(folder, changes, origin)) {
        repeat(() -> {
          if (!rounds.isRebuilt()) {
            follow(rounds);
          }
          return rounds.isRebuilt();
        });
      }
    }
  }

  private interface Step {
    /// Returns whether it is done.
    boolean take() throws IOException, InterruptedException;
  }

  private void repeat(Step step) throws IOException, InterruptedException {
    while (true) {
      long beganNanos = System.nanoTime();
      try {
        if (step.take()) {
          return;
        }
      } catch (SetupException e) {
        say(path + " is falling behind: " + e.getMessage());
      }
      Thread.sleep(PERIOD.minusNanos(System.nanoTime() - beganNanos));
    }
  }

  private void follow(FollowerRounds rounds) throws IOException, InterruptedException {
    var slow =
        CompletableFuture.runAsync(
            () ->
                say(
                    path
                        + " is falling behind: a round has taken over "
                        + SLOW_ROUND_SECONDS
                        + " s"),
            CompletableFuture.delayedExecutor(SLOW_ROUND_SECONDS, TimeUnit.SECONDS));
    Optional<String> lack;
    try {
      lack = rounds.next();
    } finally {
      slow.cancel(false);
    }
    RestoreTrail.clear(path, origin);
    writeReceiptKeys();
    confirmPurges();
    if (lack.isEmpty()) {
      say(path + " has caught up, and follows the cluster.");
    } else if (folder.held().orElseThrow().moment().began().plus(BEHIND).isBefore(Instant.now())) {
      say(path + " is falling behind in " + lack.get());
    }
  }

  private void writeReceiptKeys() throws IOException {
    List<ReceiptKey> keys = admin.receiptKeys();
    if (!keys.equals(writtenKeys)) {
      ReceiptKeysFile.write(ReceiptKeysFile.beside(path), keys);
      writtenKeys = keys;
    }
  }

  private void confirmPurges() throws IOException, InterruptedException {
    folder.carryOutPurges();
    Map<String, GossipMap.Entry> orders = folder.held().orElseThrow().orders();
    for (String story : Purges.originsIn(orders).keySet()) {
      if (!new Purges(orders::get).isFollowed(story)) {
        admin.askAny("POST", PurgeRoutes.FOLLOWED, new PurgeRoutes.Subject(story), Map.class);
      }
    }
  }

  private void copyAll(BackupWriter writer) throws IOException, InterruptedException {
    BackupRun.Outcome outcome = new BackupRun(whole, timeout).copyTo(writer);
    writer.finish(outcome.archived(), origin, outcome.moment());
  }

  private synchronized void say(String state) {
    if (!state.equals(lastSaid)) {
      System.err.println(state);
      lastSaid = state;
    }
  }
}
