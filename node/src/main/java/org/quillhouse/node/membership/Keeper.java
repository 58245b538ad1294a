package org.quillhouse.node.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.sync.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a member of ZooKeeper running in this node for as long as the roster says so, and restarts
/// it when the list of keepers changes. Runs on a thread of its own.
///
/// A member whose files are damaged, or which the others will not have, is emptied: the nodes can
/// restore all that it held.
final class Keeper implements Runnable {
  private static final Logger log = LoggerFactory.getLogger(Keeper.class);

  private static final int REDIAL_SECONDS = 5;
  private static final int SHUT_OUT_SECONDS = 20;
  private static final int TIDY_SECONDS = 3_600;

  private final NodeConfig config;
  private final RosterFile roster;
  private final BooleanSupplier hasSession;
  private final Path folder;
  private String lastComplaint = "";

  /// @param hasSession whether this node, as a client, finds ZooKeeper working
  Keeper(NodeConfig config, RosterFile roster, BooleanSupplier hasSession) {
    this.config = config;
    this.roster = roster;
    this.hasSession = hasSession;
    this.folder = config.data().resolve("zookeeper");
  }

  @Override
  public void run() {
    try {
      while (true) {
        List<Member> keepers = roster.get().keepers();
        try {
          if (keepers.contains(config.self()) && keep(keepers) == Ending.EMPTY_IT) {
            empty();
          }
        } catch (IOException | ConfigException | RuntimeException e) {
          complain(e);
        }
        Thread.sleep(1_000);
      }
    } catch (InterruptedException _) {
      log.debug("No longer keeping ZooKeeper");
    }
  }

  private enum Ending {
    START_AGAIN,
    EMPTY_IT
  }

  private Ending keep(List<Member> keepers)
      throws IOException, ConfigException, InterruptedException {
    try (var member = new ZooKeeperMember(config, keepers, folder)) {
      member.start();
      int aloneSeconds = 0;
      int shutOutSeconds = 0;
      for (long seconds = 1; roster.get().keepers().equals(keepers); seconds++) {
        Thread.sleep(1_000);
        Exception failure = member.failure();
        if (failure != null) {
          complain(failure);
          return member.isDamaged() ? Ending.EMPTY_IT : Ending.START_AGAIN;
        }
        aloneSeconds = member.isServing() ? 0 : aloneSeconds + 1;
        if (aloneSeconds % REDIAL_SECONDS == REDIAL_SECONDS - 1) {
          member.redial();
        }
        // A member never follows a leader of an older epoch than its own, and that is what it
        // finds if the other two were wiped while it was away.
        shutOutSeconds = aloneSeconds > 0 && hasSession.getAsBoolean() ? shutOutSeconds + 1 : 0;
        if (shutOutSeconds == SHUT_OUT_SECONDS) {
          return Ending.EMPTY_IT;
        }
        if (seconds % TIDY_SECONDS == 60) {
          member.deleteOldSnapshots();
        }
      }
    }
    log.info(
        "ZooKeeper now runs in {}", roster.get().keepers().stream().map(Member::name).toList());
    return Ending.START_AGAIN;
  }

  private void empty() throws IOException {
    log.warn("This node's member of ZooKeeper cannot join the others. Starting it again, empty");
    try (var files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private void complain(Exception trouble) {
    log.debug("ZooKeeper failed", trouble);
    String complaint = Objects.requireNonNullElse(trouble.getCause(), trouble).toString();
    if (!complaint.equals(lastComplaint)) {
      lastComplaint = complaint;
      log.warn(
          "Cannot run this node's member of ZooKeeper at {}, and will keep trying: {}",
          ZooKeeperSettings.clientAddress(config.self()),
          lastComplaint);
    }
  }
}
