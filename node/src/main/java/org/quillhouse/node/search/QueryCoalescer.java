package org.quillhouse.node.search;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/// Gives all who ask the same question at about the same time one answer, so that the work follows
/// the number of different questions and not the number of open pages. Any thread may ask.
final class QueryCoalescer<Q, A> {
  private static final int KEEP_MILLIS = 400;
  private static final int MAX_QUESTIONS = 256;

  private final Map<Q, CompletableFuture<A>> answers = new ConcurrentHashMap<>();

  /// `source` must neither block nor throw.
  CompletableFuture<A> get(Q question, Supplier<CompletableFuture<A>> source) {
    if (answers.size() >= MAX_QUESTIONS && !answers.containsKey(question)) {
      return source.get();
    }
    return answers.computeIfAbsent(question, _ -> begin(question, source));
  }

  private CompletableFuture<A> begin(Q question, Supplier<CompletableFuture<A>> source) {
    return source
        .get()
        .whenComplete((_, _) ->
            CompletableFuture.delayedExecutor(KEEP_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> answers.remove(question)));
  }
}
