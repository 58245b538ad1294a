package org.quillhouse.node.net;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.quillhouse.sync.Receiver;

/// Keeps what a connection delivers, for a test's thread to wait on.
public final class RecordingReceiver implements Receiver {
  public final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
  public final CompletableFuture<Void> closed = new CompletableFuture<>();

  @Override
  public void onMessage(byte[] message) {
    if (closed.isDone()) {
      throw new AssertionError("a message came after the close");
    }
    messages.add(message);
  }

  @Override
  public void onClosed() {
    if (!closed.complete(null)) {
      throw new AssertionError("closed twice");
    }
  }
}
