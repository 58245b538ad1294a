package org.quillhouse.trials.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.OutageRun;
import org.quillhouse.trials.bench.load.OutageRun.Fault;
import org.quillhouse.trials.bench.text.ProseGenerator;
import org.quillhouse.trials.cluster.Folders;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse bench aged`. The old stories are written by real laptops, one paste each.
@Command(name = "aged", description = "failover by kill, with a million stories on disk.")
public final class AgedClusterBench extends ClusterBenchmark {
  private static final String USER = "archivist";
  private static final int STORIES_A_LAPTOP = 100;
  private static final int LAPTOPS_AT_ONCE = 8;
  private static final int CHARACTERS = 2_000;

  @Option(names = "--stories", description = "How many to write first (default: 1,000,000).")
  int stories = 1_000_000;

  public AgedClusterBench() {
    options.seconds = OutageRun.DEFAULT_SECONDS;
  }

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    return onCluster(
        barrier,
        options.nodes(),
        testbed -> {
          age(testbed);
          return repeat(testbed);
        });
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    measurements.add("old stories written", "", options.scaled(stories));
    new OutageRun(testbed, Fault.KILL, null).run(measurements, 5_000.0, null);
  }

  private void age(Testbed testbed) {
    testbed.beginRun();
    int total = options.scaled(stories);
    var written = new AtomicLong();
    BoundedWaits.inParallel(
        IntStream.range(0, Math.ceilDiv(total, STORIES_A_LAPTOP))
            .filter(testbed.barrier()::owns)
            .boxed()
            .toList(),
        LAPTOPS_AT_ONCE,
        batch -> {
          int from = batch * STORIES_A_LAPTOP;
          write(testbed, batch, from, Math.min(total, from + STORIES_A_LAPTOP));
          if (written.addAndGet(STORIES_A_LAPTOP) % 20_000 == 0) {
            testbed.say("wrote %,d old stories".formatted(written.get()));
          }
          return true;
        });
  }

  private static void write(Testbed testbed, int batch, int from, int to) {
    var unsaved = new AtomicInteger(to - from);
    Path folder = testbed.newFolder();
    var counter =
        new LaptopListener() {
          @Override
          public void onSaved(String story, long edit) {
            unsaved.decrementAndGet();
          }
        };
    Laptop laptop = testbed.start(folder, testbed.optionsFor(USER, batch), counter).join();
    var prose = new ProseGenerator(testbed.random("old " + batch));
    BoundedWaits.forEach(
        IntStream.range(from, to).boxed().toList(),
        STORIES_A_LAPTOP,
        i -> paste(laptop.open(testbed.story("old-" + i)), prose.next(CHARACTERS)));
    BoundedWaits.until(() -> unsaved.get() == 0, 120, "some old stories are not saved");
    laptop.stop().join();
    Folders.delete(folder);
  }

  private static CompletableFuture<Long> paste(CompletableFuture<Story> opening, String text) {
    return opening.thenApply(story -> {
      try (story) {
        return story.insert(0, text);
      }
    });
  }
}
