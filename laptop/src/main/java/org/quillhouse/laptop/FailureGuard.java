package org.quillhouse.laptop;

import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.quillhouse.sync.Receiver;

/// Runs a laptop's own work on its thread, and reports work that runs out of memory, or whose part
/// on another thread has thrown. The event loop would only log that, and the laptop would wait for
/// that work for good, with an old text.
record FailureGuard(Executor loop, Consumer<String> onFailure) implements Executor {
  private static final System.Logger LOG = System.getLogger(FailureGuard.class.getName());

  @Override
  public void execute(Runnable work) {
    loop.execute(() -> run(work));
  }

  /// For one that is called on the laptop's thread.
  Receiver around(Receiver receiver) {
    return new Receiver() {
      @Override
      public void onMessage(byte[] message) {
        run(() -> receiver.onMessage(message));
      }

      @Override
      public void onPickedUp() {
        receiver.onPickedUp();
      }

      @Override
      public void onPartOfMessage() {
        receiver.onPartOfMessage();
      }

      @Override
      public void onClosed() {
        run(receiver::onClosed);
      }
    };
  }

  private void run(Runnable work) {
    try {
      work.run();
    } catch (OutOfMemoryError _) {
      onFailure.accept("the laptop has run out of memory, and needs a larger heap");
    } catch (CompletionException e) {
      LOG.log(System.Logger.Level.ERROR, "a laptop's background work has failed", e);
      onFailure.accept("the laptop has failed: " + e.getCause());
    }
  }
}
