package org.quillhouse.trials.bench.load;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.text.BigStory;
import org.quillhouse.trials.bench.text.TypedSplice;

/// Puts the big story on the cluster by typing it: 150 laptops, each with its share of the bursts,
/// all at once and each seeing the others' work arrive.
///
/// The bursts' texts and sizes are [BigStory]'s. Their places are drawn anew in the same way, since
/// each laptop's text depends on what has reached it.
public final class HotStoryWriter {
  /// Few enough that a burst usually lands in text that the others typed moments before.
  private static final int BURSTS_AT_ONCE = 8;

  private static final List<String> USERS =
      IntStream.range(0, BigStory.TYPISTS).mapToObj(i -> "author-" + i).toList();

  private final Testbed testbed;
  private final String id;
  private final BigStory plan;

  /// Saves the text that the story starts from.
  public HotStoryWriter(Testbed testbed, String id, int characters) {
    this.testbed = testbed;
    this.id = id;
    plan = BigStory.generate(testbed.random("plan").nextLong(), characters);
    Laptop first = testbed.start(USERS.getFirst(), 0, new LaptopListener() {}).join();
    Story story = first.open(id).join();
    story.insert(0, plan.base());
    BoundedWaits.until(() -> story.unsaved() == 0, 60, "the first edit is not saved");
    first.stop().join();
  }

  /// It uses every core, which a run with light laptops does not give to its few real ones.
  public void typeTheRest() {
    try (var pool =
        new LaptopPool(testbed.cluster().ca(), Runtime.getRuntime().availableProcessors())) {
      typeTheRest(pool);
    }
  }

  private void typeTheRest(LaptopPool pool) {
    var shares =
        IntStream.range(0, USERS.size()).mapToObj(_ -> new ArrayList<TypedSplice>()).toList();
    plan.bursts().forEach(burst -> shares.get(burst.typist()).add(burst));
    List<Writer> writers =
        BoundedWaits.forEach(
            IntStream.range(0, USERS.size()).boxed().toList(),
            USERS.size(),
            i -> new Writer(shares.get(i).iterator(), testbed.random(id + i)).start(pool, i));
    writers.forEach(Writer::typeSoon);
    BoundedWaits.until(
        () -> writers.stream().allMatch(writer -> writer.done.isDone()),
        60 + plan.bursts().size() / 500,
        "the big story is not typed");
    BoundedWaits.forEach(
        writers, writers.size(), writer -> writer.laptop().stop().thenApply(_ -> true));
    writers.forEach(writer -> writer.done.join());
  }

  private final class Writer implements LaptopListener {
    private final Iterator<TypedSplice> bursts;
    private final RandomGenerator random;
    private final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private @Nullable Laptop laptop;
    private @Nullable Story story;
    private long lastEdit;

    Writer(Iterator<TypedSplice> bursts, RandomGenerator random) {
      this.bursts = bursts;
      this.random = random;
    }

    CompletableFuture<Writer> start(LaptopPool pool, int index) {
      return pool.start(testbed.newFolder(), testbed.optionsFor(USERS.get(index), index), this)
          .thenCompose(started -> {
            laptop = started;
            return started.open(id);
          })
          .thenApply(opened -> {
            story = opened;
            return this;
          });
    }

    Laptop laptop() {
      return Objects.requireNonNull(laptop);
    }

    void typeSoon() {
      laptop().thread().execute(() -> type(Objects.requireNonNull(story)));
    }

    @Override
    public void onSaved(String saved, long edit) {
      if (edit == lastEdit) {
        typeSoon();
      }
    }

    @Override
    public void onRefused(String refused, boolean retryable, String reason) {
      if (!retryable) {
        done.completeExceptionally(new BenchFailure("the big story was refused: " + reason));
      }
    }

    private void type(Story open) {
      if (!bursts.hasNext()) {
        done.complete(true);
      }
      for (int i = 0; i < BURSTS_AT_ONCE && bursts.hasNext(); i++) {
        TypedSplice burst = bursts.next();
        boolean jumps = lastEdit == 0 || random.nextBoolean();
        int at = jumps ? random.nextInt(open.length() + 1) : open.caret();
        int from = Math.max(0, at - burst.deleted());
        lastEdit =
            burst.deleted() > 0
                ? open.delete(from, from + burst.deleted())
                : open.insert(at, burst.inserted());
      }
    }
  }
}
