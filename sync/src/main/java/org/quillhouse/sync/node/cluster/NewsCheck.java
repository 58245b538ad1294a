package org.quillhouse.sync.node.cluster;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.sync.Clock;

/// Proves that this node has heard of every revocation and archiving that was confirmed before a
/// request came (R9). The proof is an answer from another rack to a ping that was sent after the
/// request. It uses no clock, since a suspension can stop all of a machine's clocks.
///
/// All the requests of one turn share a ping to each other rack, so that one stopped node delays
/// nothing. If neither is answered within a tick, all their nodes are pinged. For the node's
/// thread.
public final class NewsCheck {
  private final Clock clock;
  private final String ownRack;
  private final Map<String, Peer> sourceByRack = new TreeMap<>();
  private Set<Runnable> waiting = new LinkedHashSet<>();
  private long lastTicket;
  private long provenTicket;
  private long clocksTicket;
  private long ticketAtLastTick;
  private boolean isPingDue;

  NewsCheck(Clock clock, String ownRack) {
    this.clock = clock;
    this.ownRack = ownRack;
  }

  /// Returns the ticket of a request that has just come.
  public long ask() {
    if (!isPingDue) {
      isPingDue = true;
      clock.schedule(0, this::ping);
    }
    return ++lastTicket;
  }

  /// The same for a request that relies on `Freshness`. The proof comes after the peer's clocks.
  public long askWithClocks() {
    clocksTicket = ask();
    return clocksTicket;
  }

  boolean wantsClocks() {
    return !isProven(clocksTicket);
  }

  public boolean isProven(long ticket) {
    return ticket <= provenTicket;
  }

  /// Runs `task` once, when more tickets are proven or at the next tick.
  public void onNextProof(Runnable task) {
    waiting.add(task);
  }

  public void cancel(Runnable task) {
    waiting.remove(task);
  }

  /// What the answer to a ping that is sent now will prove.
  long lastTicket() {
    return lastTicket;
  }

  void onAnswer(Peer peer, long ticket) {
    if (ticket > provenTicket && !peer.rack().equals(ownRack)) {
      provenTicket = ticket;
      wakeAll();
    }
  }

  void tick(Collection<Peer> peers) {
    if (!isProven(ticketAtLastTick)) {
      peers.stream().filter(this::isSource).forEach(Peer::ping);
    }
    ticketAtLastTick = lastTicket;
    chooseSources(peers);
    wakeAll();
  }

  private void wakeAll() {
    Set<Runnable> due = waiting;
    waiting = new LinkedHashSet<>();
    due.forEach(Runnable::run);
  }

  /// Prefers fellow homes, since pings to them share packets with edits and votes.
  private void chooseSources(Collection<Peer> peers) {
    for (Peer peer : peers) {
      if (isSource(peer)) {
        sourceByRack.merge(peer.rack(), peer, NewsCheck::better);
      }
    }
  }

  private boolean isSource(Peer peer) {
    return peer.isSourceOfNews() && !peer.rack().equals(ownRack);
  }

  private static Peer better(Peer chosen, Peer other) {
    return chosen.isSourceOfNews() && !other.antiEntropy.sharesAnyShard() ? chosen : other;
  }

  private void ping() {
    isPingDue = false;
    sourceByRack.values().forEach(Peer::ping);
  }
}
