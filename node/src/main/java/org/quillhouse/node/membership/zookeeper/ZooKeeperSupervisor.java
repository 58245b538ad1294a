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
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.membership.zookeeper.ZxidReport.Part;
import org.quillhouse.sync.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a member of ZooKeeper running in this node for as long as the roster says so, and restarts
/// it when the list of hosts or the ring of keys changes. Runs on a thread of its own; any thread
/// may ask how it stands.
///
/// Every start waits until the [RejoinPolicy] admits it. A member is wiped if its files are
/// damaged, or if its epoch is ahead of the leader's, so that it could never join.
public final class ZooKeeperSupervisor implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperSupervisor.class);

  /// Gives the node's [ZxidReport], to a member of ZooKeeper that wants to vote.
  public static final String PATH = "/api/cluster/zookeeper";

  private static final int ASK_MILLIS = 250;

  /// Two members wait this long for the third before they ask whether they can do without it.
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final int REDIAL_SECONDS = 5;
  private static final int SHUT_OUT_SECONDS = 20;
  private static final int PURGE_SECONDS = 3_600;

  private final NodeConfig config;
  private final Supplier<List<Member>> wantedHosts;
  private final Supplier<List<Member>> allMembers;
  private final LastZxidFile lastZxid;
  private final NodeClient neighbours;
  private final ZooKeeperFolder folder;

  /// When this turn of [#run] became due. The first is due from the node's start, but comes only
  /// after its catching up. The wait for a host that is down counts from here.
  private long dueNanos = System.nanoTime();

  private volatile Supplier<ZxidReport> zxidReport;
  private volatile int connections;
  private volatile boolean copied;
  private volatile boolean serving;
  private volatile @Nullable KeyRing ringOfMember;
  private String lastWarning = "";

  public ZooKeeperSupervisor(
      NodeConfig config,
      Supplier<List<Member>> wantedHosts,
      Supplier<List<Member>> allMembers,
      LastZxidFile lastZxid,
      NodeClient neighbours) {
    this.config = config;
    this.wantedHosts = wantedHosts;
    this.allMembers = allMembers;
    this.lastZxid = lastZxid;
    this.neighbours = neighbours;
    this.folder = new ZooKeeperFolder(config);
    this.copied = config.restoresSnapshots() == SnapshotRestores.LIVE;
    this.zxidReport = reporting(Part.NONE, ZxidReport.LOST);
  }

  public ZxidReport reportZxids() {
    return zxidReport.get();
  }

  /// Whether this node's member has caught up with a leader, and would be trusted after a restart,
  /// as of a second ago.
  public boolean isServing() {
    return serving;
  }

  /// Whether no member runs here with the passwords of an earlier ring.
  public boolean followsRing() {
    KeyRing started = ringOfMember;
    return started == null || started.equals(config.secret().ring());
  }

  /// To this node's member, as of a second ago.
  public int connections() {
    return connections;
  }

  @Override
  public void run() {
    try {
      while (true) {
        List<Member> zooKeeperHosts = wantedHosts.get();
        try {
          if (zooKeeperHosts.contains(config.self())) {
            takePart(zooKeeperHosts);
          }
        } catch (IOException | ConfigException | RuntimeException e) {
          warnOnce(e);
        }
        zxidReport = reporting(Part.NONE, ZxidReport.LOST);
        connections = 0;
        serving = false;
        ringOfMember = null;
        Thread.sleep(1_000);
        dueNanos = System.nanoTime();
      }
    } catch (InterruptedException _) {
      LOG.debug("No longer keeping ZooKeeper");
    }
  }

  private void takePart(List<Member> zooKeeperHosts)
      throws IOException, ConfigException, InterruptedException {
    copied |= !folder.checkSeal();
    long heldZxid = folder.lastZxid();
    zxidReport = reporting(Part.WAITING, heldZxid);
    if (awaitAdmission(zooKeeperHosts, heldZxid)
        && supervise(zooKeeperHosts, heldZxid) == Ending.EMPTY_IT) {
      folder.empty("cannot join the others");
    }
  }

  /// Returns false if the list of hosts changes first.
  private boolean awaitAdmission(List<Member> zooKeeperHosts, long heldZxid)
      throws InterruptedException {
    List<String> names = zooKeeperHosts.stream().map(Member::name).toList();
    long startNanos = System.nanoTime();
    boolean explained = false;
    var policy = new RejoinPolicy(names, Map.of());
    while (wantedHosts.get().equals(zooKeeperHosts)) {
      long sinceNanos = policy.hasSilentHost() ? dueNanos : startNanos;
      boolean overdue = System.nanoTime() - sinceNanos > TIMEOUT.toNanos();
      policy = askAgain(policy, zooKeeperHosts, overdue);
      if (isAdmitted(policy, overdue)) {
        // Another member may have started meanwhile. Each reports VOTING before it asks again, so
        // at least one of the two sees the other.
        zxidReport = reporting(Part.VOTING, heldZxid);
        policy = askAgain(policy, zooKeeperHosts, overdue);
        if (isAdmitted(policy, overdue)) {
          return true;
        }
        zxidReport = reporting(Part.WAITING, heldZxid);
      }
      if (overdue && !explained) {
        explained = true;
        LOG.info("This node's member of ZooKeeper will not vote until it has heard from {}", names);
      }
      Thread.sleep(overdue && !policy.isWhole() ? 1_000 : ASK_MILLIS);
    }
    return false;
  }

  /// The other nodes matter only while a host is missing, and a silent one costs seconds to ask.
  private RejoinPolicy askAgain(RejoinPolicy last, List<Member> zooKeeperHosts, boolean overdue) {
    if (!overdue || last.isWhole()) {
      RejoinPolicy next = last.then(ask(zooKeeperHosts));
      if (!overdue || next.isWhole()) {
        return next;
      }
    }
    return last.then(ask(allMembers.get()));
  }

  private boolean isAdmitted(RejoinPolicy policy, boolean overdue) {
    return (overdue || policy.isWhole()) && policy.admits(config.self().name());
  }

  private Map<String, ZxidReport> ask(List<Member> nodes) {
    var asked = new HashMap<String, CompletableFuture<Optional<ZxidReport>>>();
    for (Member other : nodes) {
      if (!other.equals(config.self())) {
        asked.put(other.name(), neighbours.get(other, PATH, ZxidReport.class));
      }
    }
    var answers = new HashMap<>(Map.of(config.self().name(), reportZxids()));
    asked.forEach((name, answer) -> answer.join().ifPresent(it -> answers.put(name, it)));
    return answers;
  }

  private enum Ending {
    START_AGAIN,
    EMPTY_IT
  }

  private Ending supervise(List<Member> zooKeeperHosts, long heldZxid)
      throws IOException, ConfigException, InterruptedException {
    ringOfMember = config.secret().ring();
    try (var member = new ZooKeeperMember(config, zooKeeperHosts, folder.path())) {
      zxidReport =
          () ->
              new ZxidReport(
                  lastZxid.zxid(),
                  member.isServing() ? Part.SERVING : Part.VOTING,
                  member.lastZxid().orElse(heldZxid),
                  copied);
      member.start();
      int aloneSeconds = 0;
      for (long seconds = 1; wantedHosts.get().equals(zooKeeperHosts); seconds++) {
        Thread.sleep(1_000);
        if (!followsRing()) {
          LOG.info("ZooKeeper starts again, with the new keys");
          return Ending.START_AGAIN;
        }
        Exception failure = member.failure();
        if (failure != null) {
          warnOnce(failure);
          return member.isDamaged() ? Ending.EMPTY_IT : Ending.START_AGAIN;
        }
        if (copied && member.isServing()) {
          folder.renewSeal();
          copied = false;
        }
        serving = member.isServing() && !copied;
        connections = member.connections();
        aloneSeconds = member.isServing() ? 0 : aloneSeconds + 1;
        if (aloneSeconds % REDIAL_SECONDS == REDIAL_SECONDS - 1) {
          member.redial();
        }
        if (aloneSeconds % SHUT_OUT_SECONDS == SHUT_OUT_SECONDS - 1
            && isShutOut(member, zooKeeperHosts)) {
          return Ending.EMPTY_IT;
        }
        if (seconds % PURGE_SECONDS == 60) {
          folder.deleteOldSnapshots();
        }
      }
    }
    LOG.info("ZooKeeper now runs in {}", wantedHosts.get().stream().map(Member::name).toList());
    return Ending.START_AGAIN;
  }

  /// A member never follows a leader of an older epoch than its own, and that is what it finds if
  /// the other two went back unnoticed while it was away. Being alone proves nothing.
  private boolean isShutOut(ZooKeeperMember member, List<Member> zooKeeperHosts)
      throws IOException {
    long ownEpoch = member.acceptedEpoch();
    return ask(zooKeeperHosts).values().stream()
            .anyMatch(it ->
                it.part() == Part.SERVING && ZxidUtils.getEpochFromZxid(it.heldZxid()) < ownEpoch)
        && !member.isServing();
  }

  private Supplier<ZxidReport> reporting(Part part, long heldZxid) {
    return () -> new ZxidReport(lastZxid.zxid(), part, heldZxid, copied);
  }

  private void warnOnce(Exception trouble) {
    LOG.debug("ZooKeeper failed", trouble);
    String warning = Objects.requireNonNullElse(trouble.getCause(), trouble).toString();
    if (!warning.equals(lastWarning)) {
      lastWarning = warning;
      LOG.warn(
          "Cannot run this node's member of ZooKeeper at {}, and will keep trying: {}",
          ZooKeeperSettings.clientAddress(config.self()),
          lastWarning);
    }
  }
}
