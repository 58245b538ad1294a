package org.quillhouse.node.signoff;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.quillhouse.sync.Clock;

/// Reads an empty story from each set of homes once a second, so that it is not a kill that first
/// waits for homes which answer heartbeats and serve nothing. For the core's thread.
///
/// @param probes an empty story on each set of homes
/// @param read tells its second argument whether the homes answered
record StallSurvey(
    Clock clock,
    Supplier<List<String>> probes,
    Predicate<String> isInReach,
    BiConsumer<String, Consumer<Boolean>> read,
    Consumer<String> onStall) {
  private static final int PAUSE_MILLIS = 1_000;

  void repeat() {
    List<String> all = probes.get();
    // With one set there is nowhere else to go.
    all.stream().filter(_ -> all.size() > 1).filter(isInReach).forEach(this::probe);
    clock.schedule(PAUSE_MILLIS, this::repeat);
  }

  private void probe(String story) {
    read.accept(
        story,
        isAnswered -> {
          if (!isAnswered && isInReach.test(story)) {
            onStall.accept(story);
          }
        });
  }
}
