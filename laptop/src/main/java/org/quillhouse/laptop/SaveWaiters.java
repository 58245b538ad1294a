package org.quillhouse.laptop;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.LaptopListener;

/// Passes a laptop's events on to its listener, and completes the futures of [Story#saved] from
/// them. Called on the laptop's thread.
final class SaveWaiters implements LaptopListener {
  private record Waiter(String story, long edit, CompletableFuture<@Nullable Void> saved) {}

  private static final System.Logger LOG = System.getLogger(SaveWaiters.class.getName());

  private final LaptopListener listener;
  private final Executor laptopThread;
  private final List<Waiter> waiters = new ArrayList<>(0);

  SaveWaiters(LaptopListener listener, Executor laptopThread) {
    this.listener = listener;
    this.laptopThread = laptopThread;
  }

  CompletableFuture<@Nullable Void> add(String story, long edit) {
    waiters.add(new Waiter(story, edit, new CompletableFuture<>()));
    return waiters.getLast().saved();
  }

  @Override
  public void onSaved(String story, long edit) {
    Callbacks.tell(listener, it -> it.onSaved(story, edit));
    if (!waiters.isEmpty()) {
      finish(it -> it.story().equals(story) && it.edit() <= edit, null);
    }
  }

  @Override
  public void onRefused(String story, boolean retryable, String reason) {
    Callbacks.tell(listener, it -> it.onRefused(story, retryable, reason));
    if (!retryable) {
      finish(it -> it.story().equals(story), reason);
    }
  }

  @Override
  public void onDelayed(String story, String reason) {
    Callbacks.tell(listener, it -> it.onDelayed(story, reason));
  }

  /// It is logged too, since a program need not have a listener.
  @Override
  public void onDamaged(String story, String file) {
    LOG.log(
        System.Logger.Level.WARNING,
        "Unsaved edits to {0} may be lost: the end of its file could not be read. Check the story."
            + " Those bytes are in {1}.",
        story,
        file);
    Callbacks.tell(listener, it -> it.onDamaged(story, file));
  }

  @Override
  public void onLink(@Nullable String node) {
    Callbacks.tell(listener, it -> it.onLink(node));
  }

  @Override
  public void onDiskFailure(String reason) {
    Callbacks.tell(listener, it -> it.onDiskFailure(reason));
    failAll("the laptop's disk has failed: " + reason);
  }

  /// It is logged too, since a program need not have a listener.
  @Override
  public void onFailure(String reason) {
    LOG.log(System.Logger.Level.ERROR, reason);
    Callbacks.tell(listener, it -> it.onFailure(reason));
    failAll(reason);
  }

  void failAll(String reason) {
    finish(_ -> true, reason);
  }

  /// In a task of its own, since whatever follows a future may call the laptop.
  private void finish(Predicate<Waiter> which, @Nullable String failure) {
    for (Waiter waiter : waiters.stream().filter(which).toList()) {
      laptopThread.execute(
          failure == null
              ? () -> waiter.saved().complete(null)
              : () -> waiter.saved().completeExceptionally(new LaptopException(failure)));
    }
    waiters.removeIf(which);
  }
}
