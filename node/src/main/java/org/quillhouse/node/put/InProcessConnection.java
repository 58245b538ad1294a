package org.quillhouse.node.put;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.BatchingConnection;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.FairQueue;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;

/// A laptop's connection to the node in whose process it runs. As a WebSocket's do, its messages
/// wait for their user's turn in the [FairQueue].
///
/// It is called on the laptop's thread. Its [OfferSession] has one offer waiting at a time.
final class InProcessConnection implements Connection {
  private final CoreLoop core;
  private final Function<Connection, Receiver> accept;
  private final String user;
  private final boolean isWeighed;
  private final Executor laptopThread;
  private final Receiver laptop;
  private final CoreEnd coreEnd;
  private boolean closed;

  InProcessConnection(
      CoreLoop core,
      Function<Connection, Receiver> accept,
      WriteCaller caller,
      Executor laptopThread,
      Receiver laptop) {
    this.core = core;
    this.accept = accept;
    user = caller.user();
    isWeighed = caller.isWeighed();
    this.laptopThread = laptopThread;
    this.laptop = laptop;
    coreEnd = new CoreEnd(core);
    toLaptop(Receiver::onPickedUp);
  }

  @Override
  public void send(byte[] message) {
    toCore(() -> coreEnd.onMessage(message));
  }

  @Override
  public long queuedBytes() {
    return 0;
  }

  @Override
  public void close() {
    toCore(coreEnd::onClosed);
    closed = true;
  }

  private void toCore(Runnable delivery) {
    if (!closed) {
      inTurnOf(user, core, delivery);
    }
  }

  /// Runs `task` on the core, after all that the user's connections have sent, and their closing.
  static void inTurnOf(String user, CoreLoop core, Runnable task) {
    core.execute(() -> core.fairQueue().join(new Turn(user, task)));
  }

  private void toLaptop(Consumer<Receiver> delivery) {
    laptopThread.execute(() -> {
      if (!closed) {
        delivery.accept(laptop);
      }
    });
  }

  /// One user's turns are served in the order in which they joined.
  private record Turn(Object fairnessKey, Runnable delivery) implements FairQueue.Sender {
    @Override
    public boolean handleNext() {
      delivery.run();
      return false;
    }
  }

  /// Called on the core's thread.
  private final class CoreEnd extends BatchingConnection {
    private @Nullable Receiver session;

    CoreEnd(CoreLoop core) {
      super(core);
    }

    void onMessage(byte[] message) {
      if (session == null) {
        session = accept.apply(this);
      }
      if (!hasEnded()) {
        session.onMessage(message);
      }
    }

    void onClosed() {
      if (end() && session != null) {
        session.onClosed();
      }
    }

    @Override
    public boolean isFromThisNode() {
      return true;
    }

    @Override
    public boolean isWeighed() {
      return isWeighed;
    }

    @Override
    public void write(List<byte[]> messages, long bytes) {
      messages.forEach(message -> toLaptop(receiver -> receiver.onMessage(message)));
      toLaptop(_ -> onTaken(bytes));
    }

    @Override
    public void hangUp() {
      toLaptop(receiver -> {
        closed = true;
        receiver.onClosed();
      });
    }
  }
}
