package org.quillhouse.trials.faults.rig;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/// Does the same blocking work for many things at once.
public final class Parallel {
  private Parallel() {}

  /// Starts them in order, at most `width` at a time, waits for all, and throws if any did.
  public static <T> void forEach(Collection<T> items, int width, Consumer<T> work) {
    try (var threads =
        Executors.newFixedThreadPool(Math.max(1, width), Thread.ofVirtual().factory())) {
      List<CompletableFuture<Void>> all =
          items.stream()
              .map(item -> CompletableFuture.runAsync(() -> work.accept(item), threads))
              .toList();
      all.forEach(CompletableFuture::join);
    }
  }
}
