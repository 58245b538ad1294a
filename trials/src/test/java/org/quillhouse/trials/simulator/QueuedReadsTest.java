package org.quillhouse.trials.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;

/// The real [TextRenderer] on a simulated node, whose time passes on the [CoreLoop]'s thread. The
/// readers borrow nothing, so only the story that waits can be short of room.
class QueuedReadsTest {
  private static final int MB = 1 << 20;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 32 * MB);
  private final Node node = cluster.servers.getFirst().node;
  private final CoreLoop core = new CoreLoop(Throwable::printStackTrace);
  private final TextRenderer renderer = new TextRenderer(core, node);

  @Test
  void aHugeStoryWaitsBehindAnotherOnlyIfThereIsRoomToCountIt() throws Exception {
    write("first");
    write("second");
    var hasBegun = new CompletableFuture<String>();
    var mayEnd = new CompletableFuture<String>();
    try {
      Future<Optional<String>> first =
          read(
              "first",
              () -> {
                hasBegun.complete("");
                return mayEnd.join();
              });
      passUntilDone(hasBegun);
      while (node.heapBudget().tryBorrow(MB)) {
        // Until less is left than a story takes.
      }

      Future<Optional<String>> second = read("second", () -> "too soon");
      passUntilDone(second);

      assertThat(second)
          .failsWithin(Duration.ZERO)
          .withThrowableOfType(ExecutionException.class)
          .withMessageContaining("short of memory");
      mayEnd.complete("read");
      assertThat(first.get(20, SECONDS)).contains("read");
      Future<Optional<String>> alone = read("second", () -> "read");
      passUntilDone(alone);
      assertThat(alone.get()).contains("read");
    } finally {
      mayEnd.complete("");
      core.stop();
    }
  }

  /// Makes a story of over 1/16 of the heap, and keeps it open.
  private void write(String id) {
    OpenStory story = cluster.laptop(id, cluster.servers.getFirst(), true).open(id);
    for (int paste = 0; paste < 5; paste++) {
      story.insert(0, "Not guilty".repeat(50_000));
      cluster.millisUntil(() -> story.unsaved() == 0);
    }
  }

  private Future<Optional<String>> read(String story, Supplier<String> reader) {
    var read = new FutureTask<>(() -> renderer.saved("ana", story, _ -> reader.get()));
    Thread.ofPlatform().daemon().start(read);
    return read;
  }

  private void passUntilDone(Future<?> work) throws InterruptedException, CoreBusyException {
    long beganNanos = System.nanoTime();
    while (!work.isDone()) {
      assertThat(System.nanoTime() - beganNanos).as("the wait").isLessThan(SECONDS.toNanos(30));
      core.ask(() -> {
        cluster.pass(1);
        return true;
      });
      Thread.sleep(1);
    }
  }
}
