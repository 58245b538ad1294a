package org.quillhouse.node.search;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.search.index.PendingChanges;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.replica.UnsavedSteps;

/// Asks the core which steps of a story's log are unsaved. Any thread but the core's may call it.
///
/// A passive home hears what is saved only once a second, which is soon enough for typing. A read
/// quorum tells it at once, but wakes it. So one is begun only for a change that editors wait for,
/// and for a story that is not in memory, of whose log nothing is known.
final class UnsavedInCore implements PendingChanges.Unsaved {
  /// After a restart thousands of stories have logs, and keystrokes must not wait for their
  /// loading.
  private static final int MAX_READS = 16;

  private static final int PATIENCE_MILLIS = 50;

  private final CoreLoop core;
  private final StoryReads reads;
  private final Set<String> beingRead = ConcurrentHashMap.newKeySet();

  UnsavedInCore(CoreLoop core, StoryReads reads) {
    this.core = core;
    this.reads = reads;
  }

  @Override
  public Optional<UnsavedSteps> in(String story, boolean isAwaited) {
    Optional<UnsavedSteps> known = ask(story);
    boolean needsRead = known.map(it -> isAwaited && !it.from().isEmpty()).orElse(true);
    if (!needsRead || beingRead.size() >= MAX_READS || !beingRead.add(story)) {
      return known;
    }
    var answered = new CompletableFuture<Boolean>();
    core.execute(() ->
        reads.readAccess(
            story,
            _ -> {
              beingRead.remove(story);
              answered.complete(true);
            }));
    return answered.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join()
        ? ask(story)
        : known;
  }

  private Optional<UnsavedSteps> ask(String story) {
    try {
      return core.ask(() -> reads.unsavedSteps(story));
    } catch (CoreBusyException _) {
      return Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }
}
