package org.quillhouse.trials.faults.rig;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.quillhouse.trials.faults.history.HistoryEntry;
import tools.jackson.databind.JsonNode;

/// The stories of one run: a hot one, and many whose popularity falls off as in Zipf's law. Their
/// ids are new for each run, so that a cluster can be used again. Any thread may call it.
public final class StoryPool {
  /// Flattens the top of the curve, or the best-liked ordinary story would outdo the hot one.
  private static final int RANK_OFFSET = 20;

  private final String prefix;
  private final int count;
  private final Map<String, TrackedStory> known = new ConcurrentHashMap<>();
  private final AtomicLong lastId;
  private volatile TrackedStory hot;

  public StoryPool(Recorder recorder, int count) {
    prefix = recorder.runName();
    lastId = new AtomicLong(recorder.nowMicros());
    this.count = count;
    hot = known.computeIfAbsent(prefix + "-hot", TrackedStory::new);
  }

  public TrackedStory hot() {
    return hot;
  }

  public void replaceHot() {
    hot = named(newId("hot"));
  }

  public TrackedStory drawOrdinary(RandomGenerator random) {
    double offset = Math.min(RANK_OFFSET, count / 100.0 + 0.1);
    double rank = offset * (Math.pow(1 + count / offset, random.nextDouble()) - 1);
    return named(prefix + "-" + (int) rank);
  }

  /// An ordinary story that somebody has typed in, if one is soon found.
  public TrackedStory drawEdited(RandomGenerator random) {
    TrackedStory story = drawOrdinary(random);
    for (int tries = 0; tries < 100 && story.lastEditMicros() == 0; tries++) {
      story = drawOrdinary(random);
    }
    return story;
  }

  /// A name for anything, which is never given again, not even after the run is resumed.
  public String newId(String kind) {
    return prefix + "-" + kind + "-" + lastId.incrementAndGet();
  }

  /// Takes note of what an earlier part of this run typed.
  public void recall(HistoryEntry entry) {
    if (entry instanceof HistoryEntry.Exchange exchange) {
      recall(exchange.request(), exchange.sentMicros());
    } else if (entry instanceof HistoryEntry.Unanswered unanswered) {
      recall(unanswered.request(), unanswered.sentMicros());
    } else if (entry instanceof HistoryEntry.Forged forged) {
      forged.contents().forEach(named(forged.story())::markUsed);
    }
  }

  private void recall(JsonNode request, long atMicros) {
    if (request.has("text")) {
      TrackedStory story = named(request.path("story").asString());
      story.markUsed(request.path("text").asString());
      story.touched(atMicros);
    }
  }

  public TrackedStory named(String id) {
    return known.computeIfAbsent(id, TrackedStory::new);
  }

  /// Those last edited after the given time, the latest first.
  public List<TrackedStory> editedSince(long micros) {
    record Dated(TrackedStory story, long micros) {}
    return known.values().stream()
        .map(story -> new Dated(story, story.lastEditMicros()))
        .filter(dated -> dated.micros() > micros)
        .sorted((a, b) -> Long.compare(b.micros(), a.micros()))
        .map(Dated::story)
        .toList();
  }

  public void forget(String laptop) {
    known.values().forEach(story -> story.forget(laptop));
  }
}
