package org.quillhouse.node.net;

import java.util.concurrent.locks.LockSupport;

/// Spaces one event loop's turns, so that more keystrokes share each wake-up, each packet to a peer
/// and each fsync. A keystroke waits for about three turns on its way. For the loop's thread.
public final class TurnSpacing {
  private long beganAtNanos = System.nanoTime();

  /// Sleeps until `turnNanos` after the last turn began, or until the thread is unparked.
  public void awaitTurn(long turnNanos) {
    if (turnNanos > 0) {
      LockSupport.parkNanos(beganAtNanos + turnNanos - System.nanoTime());
      beganAtNanos = System.nanoTime();
    }
  }
}
