package org.quillhouse.trials.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/// When each key was last seen by a watcher on one event loop.
///
/// A million deliveries a second are too many to share between threads or to keep, so each loop has
/// its own and a later time overwrites an earlier. A key is one step, so its step is its index.
public final class SeenTimes {
  private final Map<String, Map<String, KeyTimes>> byStoryAndUser = new HashMap<>();

  Map<String, KeyTimes> of(String story) {
    return byStoryAndUser.computeIfAbsent(story, _ -> new HashMap<>());
  }

  List<RunRecording.Seen> export(LongUnaryOperator toSharedMicros) {
    return byStoryAndUser.entrySet().stream()
        .flatMap(story ->
            story.getValue().entrySet().stream()
                .map(user ->
                    new RunRecording.Seen(
                        new RunRecording.Writer(story.getKey(), user.getKey()),
                        user.getValue().export(toSharedMicros))))
        .toList();
  }
}
