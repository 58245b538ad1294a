package org.quillhouse.sync.node.saving;

import java.util.ArrayDeque;
import java.util.Queue;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.Peers;

/// Has all of a node's stories forward their new edits together, at the end of a turn of the loop,
/// so that each peer gets one frame.
public final class Forwarding {
  private final Peers peers;
  private final CoalescingTimer timer;
  private final Queue<EditForwarder> due = new ArrayDeque<>();

  public Forwarding(Clock clock, Peers peers) {
    this.peers = peers;
    this.timer = new CoalescingTimer(clock, this::forward);
  }

  void add(EditForwarder forwarder) {
    if (due.isEmpty()) {
      sendFramesSoon();
    }
    due.add(forwarder);
  }

  void sendFramesSoon() {
    timer.runSoon();
  }

  void sendFrames() {
    peers.sendFrames();
  }

  private void forward() {
    while (!due.isEmpty()) {
      due.remove().forward();
    }
    sendFrames();
  }
}
