package org.quillhouse.node.net.peer;

import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;

/// Stands in for a connection whose socket could not be created. It reports a close like any other,
/// so the core dials again.
final class FailedDial implements Connection {
  private boolean closed;

  FailedDial(Clock clock, Receiver receiver) {
    clock.schedule(
        0,
        () -> {
          if (!closed) {
            receiver.onClosed();
          }
        });
  }

  @Override
  public void send(byte[] message) {}

  @Override
  public long queuedBytes() {
    return 0;
  }

  @Override
  public void close() {
    closed = true;
  }
}
