package org.quillhouse.sync.node.following;

import java.util.ArrayDeque;
import java.util.List;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.cluster.Peer;

/// The messages of a large relay that have yet to go to one home. They go only while its connection
/// has no queue. Sent at once, they would keep pings waiting on a slow link until this node hung
/// up, and the next connection would begin with the same relay.
final class PacedRelay {
  private final Peer peer;
  private final CoalescingTimer timer;
  private final ArrayDeque<Runnable> waiting;

  /// @param messages each sends one, unless it is no longer needed
  PacedRelay(Peer peer, Clock clock, List<Runnable> messages) {
    this.peer = peer;
    waiting = new ArrayDeque<>(messages);
    timer = new CoalescingTimer(clock, this::sendWhatFits);
  }

  boolean isDone() {
    return waiting.isEmpty();
  }

  void cancel() {
    waiting.clear();
  }

  void sendWhatFits() {
    while (!isDone() && !peer.hasQueue()) {
      waiting.remove().run();
    }
    if (!isDone()) {
      timer.runWithin(EditLists.ROUND_MILLIS);
    }
  }
}
