package org.quillhouse.node.membership.zookeeper;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.membership.zookeeper.ZxidReport.Part;
import org.quillhouse.sync.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a member of ZooKeeper running in this node for as long as the roster says so, and restarts
/// it when the list of keepers changes. Runs on a thread of its own; any thread may ask how it
/// stands.
///
/// No start is trusted: each waits until the [RejoinPolicy] admits it. A member whose files are
/// damaged, or which the others will not have, is emptied.
public final class ZooKeeperSupervisor implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperSupervisor.class);

  /// Gives the node's [ZxidReport], to a member of ZooKeeper that wants to vote.
  public static final String PATH = "/api/cluster/zookeeper";

  private static final int ASK_MILLIS = 250;

  /// Two members wait this long for the third before they ask whether they can do without it.
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final int REDIAL_SECONDS = 5;
  private static final int SHUT_OUT_SECONDS = 20;
  private static final int TIDY_SECONDS = 3_600;

  private final NodeConfig config;
  private final Supplier<List<Member>> wantedKeepers;
  private final Supplier<List<Member>> allMembers;
  private final LastZxidFile told;
  private final NodeClient neighbours;
  private final ZooKeeperFolder folder;
  private volatile Supplier<ZxidReport> zxidReport;
  private volatile int connections;
  private volatile boolean copied;
  private String lastComplaint = "";

  public ZooKeeperSupervisor(
      NodeConfig config,
      Supplier<List<Member>> wantedKeepers,
      Supplier<List<Member>> allMembers,
      LastZxidFile told,
      NodeClient neighbours) {
    this.config = config;
    this.wantedKeepers = wantedKeepers;
    this.allMembers = allMembers;
    this.told = told;
    this.neighbours = neighbours;
    this.folder = new ZooKeeperFolder(config);
    this.copied = config.restoresSnapshots();
    this.zxidReport = recalling(Part.NONE, ZxidReport.LOST);
  }

  public ZxidReport recollect() {
    return zxidReport.get();
  }

  /// To this node's member, as of a second ago.
  public int connections() {
    return connections;
  }

  @Override
  public void run() {
    try {
      while (true) {
        List<Member> keepers = wantedKeepers.get();
        try {
          if (keepers.contains(config.self())) {
            takePart(keepers);
          }
        } catch (IOException | ConfigException | RuntimeException e) {
          complain(e);
        }
        zxidReport = recalling(Part.NONE, ZxidReport.LOST);
        connections = 0;
        Thread.sleep(1_000);
      }
    } catch (InterruptedException _) {
      LOG.debug("No longer keeping ZooKeeper");
    }
  }

  private void takePart(List<Member> keepers)
      throws IOException, ConfigException, InterruptedException {
    copied |= !folder.checkSeal();
    long heldZxid = folder.lastZxid();
    zxidReport = recalling(Part.WAITING, heldZxid);
    if (awaitAdmission(keepers, heldZxid) && keep(keepers, heldZxid) == Ending.EMPTY_IT) {
      folder.empty("cannot join the others");
    }
  }

  /// Returns false if the list of keepers changes first.
  private boolean awaitAdmission(List<Member> keepers, long heldZxid) throws InterruptedException {
    List<String> names = keepers.stream().map(Member::name).toList();
    long startNanos = System.nanoTime();
    boolean explained = false;
    while (wantedKeepers.get().equals(keepers)) {
      boolean overdue = System.nanoTime() - startNanos > PATIENCE.toNanos();
      if (isAdmitted(keepers, overdue)) {
        // Another may have started meanwhile. Each says so before it asks again, so one will know.
        zxidReport = recalling(Part.VOTING, heldZxid);
        if (isAdmitted(keepers, overdue)) {
          return true;
        }
        zxidReport = recalling(Part.WAITING, heldZxid);
      }
      if (overdue && !explained) {
        explained = true;
        LOG.info("This node's member of ZooKeeper will not vote until it has heard from {}", names);
      }
      Thread.sleep(overdue ? 1_000 : ASK_MILLIS);
    }
    return false;
  }

  private boolean isAdmitted(List<Member> keepers, boolean overdue) {
    var rejoinPolicy =
        new RejoinPolicy(
            keepers.stream().map(Member::name).toList(), ask(overdue ? allMembers.get() : keepers));
    return (overdue || rejoinPolicy.isWhole()) && rejoinPolicy.admits(config.self().name());
  }

  private Map<String, ZxidReport> ask(List<Member> nodes) {
    var asked = new HashMap<String, CompletableFuture<Optional<ZxidReport>>>();
    for (Member other : nodes) {
      if (!other.equals(config.self())) {
        asked.put(other.name(), neighbours.get(other, PATH, ZxidReport.class));
      }
    }
    var answers = new HashMap<>(Map.of(config.self().name(), recollect()));
    asked.forEach((name, answer) -> answer.join().ifPresent(it -> answers.put(name, it)));
    return answers;
  }

  private enum Ending {
    START_AGAIN,
    EMPTY_IT
  }

  private Ending keep(List<Member> keepers, long heldZxid)
      throws IOException, ConfigException, InterruptedException {
    try (var member = new ZooKeeperMember(config, keepers, folder.path())) {
      zxidReport =
          () ->
              new ZxidReport(
                  told.zxid(),
                  member.isServing() ? Part.SERVING : Part.VOTING,
                  member.lastZxid().orElse(heldZxid),
                  copied);
      member.start();
      int aloneSeconds = 0;
      for (long seconds = 1; wantedKeepers.get().equals(keepers); seconds++) {
        Thread.sleep(1_000);
        Exception failure = member.failure();
        if (failure != null) {
          complain(failure);
          return member.isDamaged() ? Ending.EMPTY_IT : Ending.START_AGAIN;
        }
        if (copied && member.isServing()) {
          folder.renewSeal();
          copied = false;
        }
        connections = member.connections();
        aloneSeconds = member.isServing() ? 0 : aloneSeconds + 1;
        if (aloneSeconds % REDIAL_SECONDS == REDIAL_SECONDS - 1) {
          member.redial();
        }
        if (aloneSeconds % SHUT_OUT_SECONDS == SHUT_OUT_SECONDS - 1 && isShutOut(member, keepers)) {
          return Ending.EMPTY_IT;
        }
        if (seconds % TIDY_SECONDS == 60) {
          folder.deleteOldSnapshots();
        }
      }
    }
    LOG.info("ZooKeeper now runs in {}", wantedKeepers.get().stream().map(Member::name).toList());
    return Ending.START_AGAIN;
  }

  /// A member never follows a leader of an older epoch than its own, and that is what it finds if
  /// the other two went back unnoticed while it was away. Being alone proves nothing.
  private boolean isShutOut(ZooKeeperMember member, List<Member> keepers) throws IOException {
    long ownEpoch = member.acceptedEpoch();
    return ask(keepers).values().stream()
            .anyMatch(it ->
                it.part() == Part.SERVING && ZxidUtils.getEpochFromZxid(it.heldZxid()) < ownEpoch)
        && !member.isServing();
  }

  private Supplier<ZxidReport> recalling(Part part, long heldZxid) {
    return () -> new ZxidReport(told.zxid(), part, heldZxid, copied);
  }

  private void complain(Exception trouble) {
    LOG.debug("ZooKeeper failed", trouble);
    String complaint = Objects.requireNonNullElse(trouble.getCause(), trouble).toString();
    if (!complaint.equals(lastComplaint)) {
      lastComplaint = complaint;
      LOG.warn(
          "Cannot run this node's member of ZooKeeper at {}, and will keep trying: {}",
          ZooKeeperSettings.clientAddress(config.self()),
          lastComplaint);
    }
  }
}
