package org.quillhouse.node.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.search.index.PendingChanges;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.replica.UnsavedSteps;

/// Asks the core which steps of some stories' logs are unsaved. Any thread but the core's may call
/// it.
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
  public Map<String, UnsavedSteps> in(Set<String> stories, Predicate<String> isAwaited) {
    Map<String, UnsavedSteps> known = ask(stories);
    var answers = new ArrayList<CompletableFuture<Boolean>>();
    for (String story : stories) {
      UnsavedSteps steps = known.get(story);
      boolean needsRead = steps == null || (!steps.from().isEmpty() && isAwaited.test(story));
      if (needsRead && beingRead.size() < MAX_READS && beingRead.add(story)) {
        answers.add(read(story).completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
      }
    }
    return answers.stream().map(CompletableFuture::join).toList().contains(true)
        ? ask(stories)
        : known;
  }

  private CompletableFuture<Boolean> read(String story) {
    var answered = new CompletableFuture<Boolean>();
    core.execute(() ->
        reads.readAccess(
            story,
            _ -> {
              beingRead.remove(story);
              answered.complete(true);
            }));
    return answered;
  }

  private Map<String, UnsavedSteps> ask(Set<String> stories) {
    try {
      return core.ask(() -> {
        var known = new HashMap<String, UnsavedSteps>();
        stories.forEach(story -> reads.unsavedSteps(story).ifPresent(it -> known.put(story, it)));
        return known;
      });
    } catch (CoreBusyException _) {
      return Map.of();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Map.of();
    }
  }
}
