package org.quillhouse.sync.node.memory;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.quillhouse.sync.Clock;

/// Since when each story has been needed without being served. A wait outlasts the laptop or the
/// read that began it, so one that comes back finds its place kept. For the node's thread.
final class StoryWaits {
  /// A laptop that tries the other nodes is back within this.
  private static final int KEPT_MILLIS = 30_000;

  /// A story that takes turns waits again and again, and is named in between too.
  private static final int NAMED_MILLIS = 10_000;

  private record Wait(long sinceEpochMillis, long notedAtMillis) {}

  private final Clock clock;
  private final Map<String, Wait> waits = new TreeMap<>();
  private final Map<String, Long> keptOutAtMillis = new TreeMap<>();

  StoryWaits(Clock clock) {
    this.clock = clock;
  }

  /// Begins or prolongs the story's wait, and gives the earliest beginning that any node knows of.
  long note(String story, Demand demand) {
    long since = Math.min(clock.epochMillis(), demand.sinceEpochMillis());
    Wait earlier = waits.get(story);
    since = earlier == null ? since : Math.min(since, earlier.sinceEpochMillis());
    waits.put(story, new Wait(since, clock.nowMillis()));
    return since;
  }

  void end(String story) {
    waits.remove(story);
  }

  /// Also forgets those for which nobody has come back.
  void endThose(Predicate<String> isServed) {
    long now = clock.nowMillis();
    waits
        .entrySet()
        .removeIf(
            it -> isServed.test(it.getKey()) || now - it.getValue().notedAtMillis() > KEPT_MILLIS);
    keptOutAtMillis.values().removeIf(at -> now - at > NAMED_MILLIS);
  }

  void onKeptOut(String story) {
    keptOutAtMillis.put(story, clock.nowMillis());
  }

  List<String> keptOutLately() {
    return List.copyOf(keptOutAtMillis.keySet());
  }
}
