package org.quillhouse.trials.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.Caret;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.light.CopyDigest;
import org.quillhouse.trials.bench.light.LightLaptop;
import org.quillhouse.trials.bench.light.LightStory;
import org.quillhouse.trials.bench.light.StoredCopy;

/// A [BenchLaptop] that is a [LightLaptop].
final class LightBenchLaptop extends BenchLaptop {
  private final Map<String, StoredCopy> storedCopies;

  /// Each story that it has had open, as it stood when the run was exported.
  private final Map<String, CopyDigest> digests = new HashMap<>();

  private @Nullable LightLaptop laptop;
  private @Nullable LightStory story;

  /// @param storedCopies the stories that it has before it first opens them
  LightBenchLaptop(int number, boolean hot, Map<String, StoredCopy> storedCopies) {
    super(number, hot);
    this.storedCopies = storedCopies;
  }

  void attach(LightLaptop started) {
    laptop = started;
    thread().execute(() -> started.whenLive(this::onCaughtUp));
  }

  @Override
  public ScheduledExecutorService thread() {
    return laptop().thread();
  }

  @Override
  public CompletableFuture<Boolean> moveTo(String id) {
    return laptop()
        .open(id, storedCopies.getOrDefault(id, StoredCopy.NONE), seenTimes().of(id))
        .thenApply(opened -> {
          if (story != null) {
            laptop().close(story);
          }
          story = opened;
          PageCarets carets = newCarets();
          onOpened(carets, bytes -> opened.here(bytes, carets));
          return true;
        });
  }

  @Override
  String storyId() {
    return story().id();
  }

  @Override
  void moveCaret(double where) {
    story().moveCaret(where);
  }

  @Override
  Caret caret() {
    return story().caretPlace();
  }

  @Override
  void press(char letter, boolean backspace) {
    story().press(letter, backspace);
  }

  @Override
  Version version() {
    return story().digest().version();
  }

  @Override
  void expectIn(AnswerCheck answers) {
    digests.forEach(answers::expectDigest);
  }

  @Override
  public RunRecording export(LongUnaryOperator toSharedMicros, List<String> nodes) {
    laptop().stories().forEach(copy -> digests.put(copy.id(), copy.digest()));
    return super.export(toSharedMicros, nodes);
  }

  /// Dials again after [#stop], and completes with the [System#nanoTime] at which it is live.
  CompletableFuture<Long> resume() {
    var live = new CompletableFuture<Long>();
    thread()
        .execute(() -> {
          laptop()
              .whenLive(() -> {
                onCaughtUp();
                live.complete(System.nanoTime());
              });
          laptop().resume();
        });
    return live;
  }

  @Override
  CompletableFuture<Boolean> stop() {
    return laptop == null
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.runAsync(laptop::stop, thread()).thenApply(_ -> true);
  }

  private LightLaptop laptop() {
    return Objects.requireNonNull(laptop);
  }

  private LightStory story() {
    return Objects.requireNonNull(story);
  }
}
