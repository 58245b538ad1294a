package org.quillhouse.node.desk;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/// Gives all who ask the same question at about the same time one answer, so that the work follows
/// the number of different questions and not the number of open pages. Any thread may ask.
final class SharedAnswers<Q, A> {
  private static final int KEEP_MILLIS = 400;
  private static final int MAX_QUESTIONS = 256;

  private final Function<Q, CompletableFuture<A>> source;
  private final Map<Q, CompletableFuture<A>> answers = new ConcurrentHashMap<>();

  /// Makes one. `source` must neither block nor throw.
  SharedAnswers(Function<Q, CompletableFuture<A>> source) {
    this.source = source;
  }

  CompletableFuture<A> get(Q question) {
    if (answers.size() >= MAX_QUESTIONS && !answers.containsKey(question)) {
      return source.apply(question);
    }
    return answers.computeIfAbsent(question, this::begin);
  }

  private CompletableFuture<A> begin(Q question) {
    return source
        .apply(question)
        .whenComplete((_, _) ->
            CompletableFuture.delayedExecutor(KEEP_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> answers.remove(question)));
  }
}
