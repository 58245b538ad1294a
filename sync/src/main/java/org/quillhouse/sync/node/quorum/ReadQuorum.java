package org.quillhouse.sync.node.quorum;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.ReplicationReply.Report;

/// The read quorum of one story (R10): it keeps an open or a read waiting until its answer cannot
/// be stale.
///
/// Whatever was acknowledged before the request is on the disks of two homes, and so on at least
/// one of any two that are asked afterwards. The request goes ahead once two homes that are in sync
/// have reported, and all that they reported is saved here. A *probe* is a numbered request for a
/// report, and its number shows that the report is later than the read.
public final class ReadQuorum {
  /// One waiting read. It is a class, not a record, because two that look alike are still two.
  public static final class Ticket {
    private final long probe;
    private final Runnable onPass;

    private Ticket(long probe, Runnable onPass) {
      this.probe = probe;
      this.onPass = onPass;
    }
  }

  /// Shared, so that a key finds it in the processor's cache.
  private static final SequencedSet<Ticket> NOBODY = Collections.emptyNavigableSet();

  private final Meters meters;
  private final List<CatchUpTargets> slots = new ArrayList<>();
  private SequencedSet<Ticket> waiting = NOBODY;

  public ReadQuorum(StoryReplica replica, Meters meters) {
    this.meters = meters;
    while (slots.size() < Placement.HOMES) {
      slots.add(
          new CatchUpTargets(report ->
              Stream.concat(
                  CatchUpTargets.each(
                      Stream.concat(report.unsaved().stream(), report.pledged().stream()),
                      replica::hasSaved),
                  CatchUpTargets.each(report.saved().stream(), replica::hasSaved))));
    }
  }

  /// @param probe one that has been drawn since the request came, and not yet sent
  public Ticket await(long probe, Runnable onPass) {
    var ticket = new Ticket(probe, onPass);
    waiting = waiting.isEmpty() ? new LinkedHashSet<>() : waiting;
    waiting.add(ticket);
    meters.count(Meter.READS_WAITING);
    return ticket;
  }

  /// Returns whether the ticket was still waiting.
  public boolean withdraw(Ticket ticket) {
    boolean removed = !waiting.isEmpty() && waiting.remove(ticket);
    waiting = waiting.isEmpty() ? NOBODY : waiting;
    meters.add(Meter.READS_WAITING, removed ? -1 : 0);
    return removed;
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /// The caller has checked that `report` is at its own placement.
  public void hear(int slot, Report report) {
    if (report.inSync() && !waiting.isEmpty()) {
      slots.get(slot).hear(report);
    }
  }

  public void check() {
    if (waiting.isEmpty()) {
      return;
    }
    slots.forEach(CatchUpTargets::check);
    while (!waiting.isEmpty() && homesThatAnswered(waiting.getFirst().probe) >= 2) {
      Ticket first = waiting.getFirst();
      withdraw(first);
      first.onPass.run();
    }
  }

  /// The homes may have changed, so waiting reads must hear from two homes anew.
  public void forgetReports() {
    slots.forEach(CatchUpTargets::clear);
  }

  private long homesThatAnswered(long probe) {
    return slots.stream().filter(slot -> slot.answers(probe)).count();
  }
}
