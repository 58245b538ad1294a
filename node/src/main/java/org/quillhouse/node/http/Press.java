package org.quillhouse.node.http;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Version;

/// Puts stories in order for HTTP, on threads that carry no keystrokes, in memory that it borrows
/// from the node. Short stories have a thread to themselves, and never wait behind a long one.
///
/// Building a long story makes the collector stop every thread. So its [Galley] is kept for as long
/// as it is in demand, and only the first read pays. Any thread may call this, and it blocks.
public final class Press {
  private static final int SHORT_BYTES = 1 << 20;
  private static final int KEEP_SECONDS = 120;

  /// So little that a loan never keeps a story out of memory.
  private static final long MAX_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /// Reads a replica at a version, and keeps no hold on it. It may throw a [Problem].
  public interface Reader<T> extends BiFunction<Replica, Version, T> {}

  private record Kept(Galley galley, long bytes, long usedAtNanos) {}

  private final CoreLoop core;
  private final Node node;
  private final ScheduledExecutorService shortStories = thread("text-short");
  private final ScheduledExecutorService longStories = thread("text-long");

  /// The least recently used first. Only the thread of long stories touches these two.
  private final SequencedMap<String, Kept> kept = new LinkedHashMap<>();

  private boolean tidyingDue;

  public Press(CoreLoop core, Node node) {
    this.core = core;
    this.node = node;
  }

  /// Reads all that was saved anywhere before this call (R10), unless there is no such story.
  public <T> Optional<T> saved(String story, Reader<T> reader)
      throws InterruptedException, CoreBusyException {
    List<byte[]> batches = batchesOf(core.await(answer -> node.read(story, answer)));
    long bytes = bytesToBuild(batches);
    return SHORT_BYTES < bytes && bytes <= MAX_KEPT_BYTES
        ? Optional.of(on(longStories, () -> readKept(story, batches, bytes, reader)))
        : readOnce(batches, reader);
  }

  /// Reads this node's own copy, if it has one. That may hold edits that will never be saved.
  <T> Optional<T> local(String story, Reader<T> reader)
      throws InterruptedException, CoreBusyException {
    return readOnce(batchesOf(core.await(answer -> node.readLocal(story, answer))), reader);
  }

  /// None if there is no such story.
  public static List<byte[]> batchesOf(Reading reading) {
    return switch (reading) {
      case Reading.Found found -> found.batches();
      case Reading.NoSuchStory _ -> List.of();
      case Reading.NotNow _ ->
          throw Problem.notNow("This node cannot be sure what is saved just now.");
    };
  }

  private <T> Optional<T> readOnce(List<byte[]> batches, Reader<T> reader)
      throws InterruptedException {
    if (batches.isEmpty()) {
      return Optional.empty();
    }
    long bytes = bytesToBuild(batches);
    if (bytes > MAX_KEPT_BYTES) {
      longStories.execute(() -> forgetDownTo(0));
    }
    return on(
        bytes <= SHORT_BYTES ? shortStories : longStories,
        () -> {
          borrow(bytes);
          try {
            Replica replica = Replica.load(batches);
            return Optional.of(reader.apply(replica, replica.history().version()));
          } finally {
            node.memory().giveBack(bytes);
          }
        });
  }

  private <T> T readKept(String story, List<byte[]> batches, long bytes, Reader<T> reader) {
    Galley galley = kept.containsKey(story) ? forget(story) : new Galley();
    forgetDownTo(MAX_KEPT_BYTES - bytes);
    borrow(bytes);
    kept.putLast(story, new Kept(galley, bytes, System.nanoTime()));
    tidyLater();
    return reader.apply(galley.replica, galley.take(batches));
  }

  private void tidyLater() {
    if (!tidyingDue && !kept.isEmpty()) {
      tidyingDue = true;
      var _ = longStories.schedule(this::tidy, KEEP_SECONDS / 4, TimeUnit.SECONDS);
    }
  }

  private void tidy() {
    long staleNanos = System.nanoTime() - TimeUnit.SECONDS.toNanos(KEEP_SECONDS);
    while (!kept.isEmpty() && kept.firstEntry().getValue().usedAtNanos() - staleNanos < 0) {
      forget(kept.firstEntry().getKey());
    }
    tidyingDue = false;
    tidyLater();
  }

  private void forgetDownTo(long bytes) {
    while (kept.values().stream().mapToLong(Kept::bytes).sum() > bytes) {
      forget(kept.firstEntry().getKey());
    }
  }

  private Galley forget(String story) {
    Kept gone = Objects.requireNonNull(kept.remove(story));
    node.memory().giveBack(gone.bytes());
    return gone.galley();
  }

  private void borrow(long bytes) {
    if (!node.memory().tryBorrow(bytes)) {
      throw Problem.notNow("This node is short of memory.");
    }
  }

  private static long bytesToBuild(List<byte[]> batches) {
    return batches.stream().mapToLong(Batch::bytesToBuild).sum();
  }

  private static <T> T on(ScheduledExecutorService thread, Callable<T> work)
      throws InterruptedException {
    try {
      return thread.submit(work).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Problem problem
          ? problem
          : new IllegalStateException("could not build a story's text", e);
    }
  }

  private static ScheduledExecutorService thread(String name) {
    return Executors.newSingleThreadScheduledExecutor(
        Thread.ofPlatform().name(name).daemon().factory());
  }
}
