package org.quillhouse.node.signoff;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Shards;

/// Ends a read or a write as soon as its homes are lost, so that it does not keep a kill from a
/// spare lane, or from its poll, until it times out. One that began long after the loss is left to
/// wait for their return. For the core's thread.
final class HomesWatch {
  private static final int CHECK_MILLIS = 25;

  /// Homes can die between a caller's question and its read.
  private static final int LATELY_MILLIS = 1_000;

  private final Clock clock;
  private final Shards shards;
  private final Predicate<String> hasTwoHomesInReach;
  private final Map<Integer, Long> inReachAtMillis = new HashMap<>();

  HomesWatch(Clock clock, Shards shards, Predicate<String> hasTwoHomesInReach) {
    this.clock = clock;
    this.shards = shards;
    this.hasTwoHomesInReach = hasTwoHomesInReach;
  }

  boolean isInReach(String story) {
    boolean isInReach = hasTwoHomesInReach.test(story);
    if (isInReach) {
      inReachAtMillis.put(shards.of(story), clock.nowMillis());
    }
    return isInReach;
  }

  /// Returns what passes an answer on to `asker`, who gets `ifLost` instead if the homes go first.
  <T> Consumer<T> unlessLost(String story, Consumer<T> asker, T ifLost) {
    if (!isInReach(story)
        && inReachAtMillis.getOrDefault(shards.of(story), Long.MIN_VALUE)
            < clock.nowMillis() - LATELY_MILLIS) {
      return asker;
    }
    var isAnswered = new AtomicBoolean();
    Consumer<T> once =
        answer -> {
          if (!isAnswered.getAndSet(true)) {
            asker.accept(answer);
          }
        };
    watch(story, isAnswered, () -> once.accept(ifLost));
    return once;
  }

  private void watch(String story, AtomicBoolean isAnswered, Runnable giveUp) {
    clock.schedule(
        CHECK_MILLIS,
        () -> {
          if (isAnswered.get()) {
            return;
          }
          if (isInReach(story)) {
            watch(story, isAnswered, giveUp);
          } else {
            giveUp.run();
          }
        });
  }
}
