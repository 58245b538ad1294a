package org.quillhouse.trials.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.bench.light.ArrivalLog;

/// When each key was last seen by a watcher on one event loop.
///
/// A million deliveries a second are too many to share between threads or to keep, so each loop has
/// its own and a later time overwrites an earlier. A key is one step, so its step is its index.
public final class SeenTimes {
  private final Map<String, Map<String, KeyTimes>> byStoryAndUser = new HashMap<>();
  private long lastOutsideEditNanos = System.nanoTime();

  Function<Author, ArrivalLog> of(String story) {
    Map<String, KeyTimes> byUser = byStoryAndUser.computeIfAbsent(story, _ -> new HashMap<>());
    ArrivalLog outside = (_, _, atNanos, _) -> lastOutsideEditNanos = atNanos;
    return author ->
        author.user().startsWith(BenchLaptop.USER)
            ? byUser.computeIfAbsent(author.user(), _ -> new KeyTimes())
            : outside;
  }

  /// When a watcher last got an edit from outside the [LoadRun], such as an offline reporter's.
  long lastOutsideEditNanos() {
    return lastOutsideEditNanos;
  }

  List<RunRecording.Seen> export(LongUnaryOperator toSharedMicros, List<String> nodes) {
    return byStoryAndUser.entrySet().stream()
        .flatMap(story ->
            story.getValue().entrySet().stream()
                .map(user ->
                    new RunRecording.Seen(
                        new RunRecording.Writer(story.getKey(), user.getKey()),
                        user.getValue().export(toSharedMicros),
                        user.getValue().exportNodes(nodes))))
        .toList();
  }
}
