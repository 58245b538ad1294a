package org.quillhouse.node.net;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/// Spaces one event loop's turns, so that more keystrokes share each wake-up, each packet to a peer
/// and each fsync. A keystroke waits for about three turns on its way. For the loop's thread.
public final class TurnSpacing {
  private long beganAtNanos = System.nanoTime();

  private volatile @Nullable Thread thread;

  /// Begins a turn if `turnNanos` have passed since the last began. Otherwise it sleeps until then,
  /// or until [#interrupt], and returns false.
  public boolean awaitTurn(long turnNanos) {
    long now = System.nanoTime();
    if (now - beganAtNanos >= turnNanos) {
      beganAtNanos = now;
      return true;
    }
    thread = Thread.currentThread();
    LockSupport.parkNanos(beganAtNanos + turnNanos - now);
    return false;
  }

  /// Ends the present sleep, or else the next. Any thread may call it.
  public void interrupt() {
    LockSupport.unpark(thread);
  }
}
