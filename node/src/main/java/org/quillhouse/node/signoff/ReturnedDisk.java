package org.quillhouse.node.signoff;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Has the wire repaired again if this node's disk has missed one of the [Rebuilds], and so may
/// have sign-offs that the cluster gave up. Anti-entropy brings those back. This waits until it
/// has, since a repair sees only what is saved. The absence is on disk until then, so a restart
/// begins again.
///
/// Any thread may call it.
final class ReturnedDisk {
  private static final Logger LOG = LoggerFactory.getLogger(ReturnedDisk.class);
  private static final Duration RETRY_TIME = Duration.ofMillis(500);

  /// Customers get no words meanwhile. After this it is repaired with what has come back so far,
  /// since a handover can wait for as long as a home is down.
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private final ClusterListing listing;
  private final Rebuilds rebuilds;
  private final Chores chores;
  private boolean isSettling;
  private long beganNanos;

  ReturnedDisk(ClusterListing listing, Rebuilds rebuilds, Chores chores) {
    this.chores = chores;
    this.listing = listing;
    this.rebuilds = rebuilds;
  }

  synchronized void settleIfAbsent() {
    List<String> absences = rebuilds.openAbsences();
    if (!isSettling && !absences.isEmpty()) {
      LOG.info("This disk has missed a rebuild of shards, so the sign-offs will be checked again");
      isSettling = true;
      beganNanos = System.nanoTime();
      var checked = new HashSet<Integer>();
      chores.start("checking a returned disk", RETRY_TIME, () -> settle(absences, checked));
    }
  }

  /// Whether a repair that began now would probably have to be done again in a moment.
  synchronized boolean isWorthWaitingFor() {
    return isSettling && System.nanoTime() - beganNanos < LONGEST_WAIT.toNanos();
  }

  private Chores.Next settle(List<String> absences, Set<Integer> checked)
      throws InterruptedException, CoreBusyException {
    try {
      while (rebuilds.openAbsences().containsAll(absences)) {
        listing.checkOwnDiskIsSaved(rebuilds.self(), checked);
        rebuilds.settle(absences);
      }
    } catch (HttpProblem e) {
      LOG.debug("The check of this disk's sign-offs waits: {}", e.getMessage());
      return Chores.Next.AGAIN;
    }
    onSettled();
    return Chores.Next.DONE;
  }

  private synchronized void onSettled() {
    isSettling = false;
    settleIfAbsent();
  }
}
