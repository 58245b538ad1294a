package org.quillhouse.node.net;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;

/// The sending half of a connection to a node, or inside this one: gathers what the core sends
/// during a turn, so that it leaves in one write. Called on the core's thread, except for
/// [#onTaken].
public abstract class BatchingConnection implements Connection {
  protected final CoreLoop core;

  private final AtomicLong takenBytes = new AtomicLong();

  /// Null if empty, since a list that waited for the next message would survive a collection.
  private @Nullable List<byte[]> waiting;

  private long sentBytes;
  private long flushedBytes;
  private int lastCount;
  private boolean urgent;
  private boolean deferred;
  private boolean ended;

  protected BatchingConnection(CoreLoop core) {
    this.core = core;
  }

  /// Passes on a turn's messages. [#onTaken] must follow, once the network has them.
  public abstract void write(List<byte[]> messages, long bytes);

  /// Ends the socket, after a brief try at sending what was written.
  public abstract void hangUp();

  /// Such connections are written first, since saves wait for them.
  public boolean isToNode() {
    return false;
  }

  /// Whether [#write] may be called yet. When this becomes true, [#flush] must be called.
  public boolean isEstablished() {
    return true;
  }

  @Override
  public final void send(byte[] message) {
    if (enqueue(message)) {
      markUrgent();
    }
  }

  @Override
  public final void sendDeferred(byte[] message) {
    if (enqueue(message) && !urgent && !deferred) {
      deferred = true;
      core.flushEventually(this);
    }
  }

  @Override
  public final long queuedBytes() {
    return sentBytes - takenBytes.get();
  }

  @Override
  public final void close() {
    if (!ended) {
      ended = true;
      // Not at once, since a write can call back and the core is in the middle of something.
      core.schedule(
          0,
          () -> {
            flush();
            hangUp();
          });
    }
  }

  public final boolean hasEnded() {
    return ended;
  }

  /// Notes that the socket is gone. Returns true the first time, when the core must be told.
  public final boolean end() {
    boolean news = !ended;
    ended = true;
    waiting = null;
    return news;
  }

  /// Called on the socket's thread.
  public final void onTaken(long bytes) {
    takenBytes.addAndGet(bytes);
  }

  final void promoteDeferred() {
    deferred = false;
    markUrgent();
  }

  final void flush() {
    urgent = false;
    List<byte[]> messages = waiting;
    if (messages != null && isEstablished()) {
      long bytes = sentBytes - flushedBytes;
      waiting = null;
      lastCount = messages.size();
      flushedBytes = sentBytes;
      write(messages, bytes);
    }
  }

  private boolean enqueue(byte[] message) {
    if (!ended) {
      waiting = waiting == null ? new ArrayList<>(lastCount + 2) : waiting;
      waiting.add(message);
      sentBytes += message.length;
    }
    return !ended;
  }

  private void markUrgent() {
    if (!urgent) {
      urgent = true;
      core.flushThisTurn(this);
    }
  }
}
