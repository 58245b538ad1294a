package org.quillhouse.node.search;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Freshness;

/// Gives all who ask the same question at about the same time one answer, so that the work follows
/// the number of different questions and not the number of open pages. Any thread may ask.
final class QueryCoalescer<Q, A> {
  /// Counted from when the work began, so that a slow answer is no older than a quick one.
  static final int SHARE_MILLIS = 300;

  private static final int MAX_QUESTIONS = 256;

  private record Shared<A>(long beganMillis, CompletableFuture<A> answer) {}

  private final Clock clock;
  private final Freshness freshness;
  private final Map<Q, Shared<A>> answers = new ConcurrentHashMap<>();

  QueryCoalescer(Clock clock, Freshness freshness) {
    this.clock = clock;
    this.freshness = freshness;
  }

  /// `source` must not block. If it throws, only this caller gets that.
  CompletableFuture<A> get(Q question, Supplier<CompletableFuture<A>> source) {
    if (answers.size() >= MAX_QUESTIONS && !answers.containsKey(question)) {
      return source.get();
    }
    long sinceMillis = freshness.since(SHARE_MILLIS);
    return answers
        .compute(
            question,
            (_, was) ->
                was != null && was.beganMillis() >= sinceMillis ? was : begin(question, source))
        .answer();
  }

  private Shared<A> begin(Q question, Supplier<CompletableFuture<A>> source) {
    var shared = new Shared<>(clock.nowMillis(), source.get());
    CompletableFuture.delayedExecutor(SHARE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> answers.remove(question, shared));
    return shared;
  }
}
