package org.quillhouse.trials.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.api.StoryRoutes;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.LongBody;
import org.quillhouse.node.http.RawRequest;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.ClientAddress;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;

/// The real [TextRenderer] on a simulated node, whose time passes on the [CoreLoop]'s thread. The
/// readers borrow nothing, so only a read that waits can be short of room.
class QueuedReadsTest {
  private static final int MB = 1 << 20;
  private static final int STORY_BYTES = 2_500_000;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 32 * MB);
  private final Node node = cluster.servers.getFirst().node;
  private final CoreLoop core = new CoreLoop(Throwable::printStackTrace);
  private final TextRenderer renderer = new TextRenderer(core, node.reads(), node.heapBudget());

  /// A read that waits keeps its story alive, so evicting that story makes no room for the next.
  @Test
  void aHugeStoryWaitsBehindAnotherOnlyIfThereIsRoomToCountIt() throws Exception {
    List<String> others = IntStream.range(0, 14).mapToObj(i -> "other" + i).toList();
    others.forEach(story -> write(story).close());
    write("first");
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

      var reads = new ArrayList<Future<Optional<String>>>();
      for (String story : others) {
        reads.add(read(story, () -> "read"));
        for (int step = 0; step < 100; step++) {
          pass(100);
        }
      }
      passUntilDone(reads.getLast());

      assertThat(reads.getLast().exceptionNow())
          .isInstanceOfSatisfying(HttpProblem.class, it -> assertThat(it.status()).isEqualTo(503));
      List<Future<Optional<String>>> waiting = reads.stream().filter(it -> !it.isDone()).toList();
      assertThat(waiting).isNotEmpty();
      assertThat((1L + waiting.size()) * STORY_BYTES)
          .isLessThan(node.heapBudget().heapBytes() * 3 / 4)
          .isLessThan(node.heapBudget().countedBytes() - HeapBudget.BASE_BYTES);
      mayEnd.complete("read");
      assertThat(first.get(20, SECONDS)).contains("read");
      for (Future<Optional<String>> read : waiting) {
        assertThat(read.get(20, SECONDS)).contains("read");
      }
      Future<Optional<String>> alone = read(others.getLast(), () -> "read");
      passUntilDone(alone);
      assertThat(alone.get()).contains("read");
    } finally {
      mayEnd.complete("");
      core.stop();
    }
  }

  @Test
  void copiesFromTheDiskAreCountedWhileTheyAreReadAndWhileTheyWait() throws Exception {
    write("closed").close();
    write("first");
    cluster.pass(30_000);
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
      while (node.heapBudget().tryBorrow(MB / 16)) {
        // Until nothing is left.
      }
      var withNoRoom = new CompletableFuture<ReadResult<List<byte[]>>>();
      core.execute(() -> node.reads().readLocal("closed", withNoRoom::complete));
      passUntilDone(withNoRoom);
      assertThat(withNoRoom.get()).isInstanceOf(ReadResult.NotNow.class);

      // Room for one copy, and not for three.
      node.heapBudget().giveBack(3 * MB);
      Executor threads = Thread.ofPlatform().daemon()::start;
      var refusal = new CompletableFuture<Exception>();
      for (int i = 0; i < 3; i++) {
        threads.execute(() -> {
          try {
            renderer.local("closed", (_, _) -> "read");
          } catch (Exception e) {
            refusal.complete(e);
          }
        });
      }
      passUntilDone(refusal);

      assertThat(refusal.get()).isInstanceOf(HttpProblem.class);
      assertThat(first).isNotDone();
    } finally {
      mayEnd.complete("");
      core.stop();
    }
  }

  @Test
  void aHugeHeadlineIsSentWithoutACopy() throws Exception {
    OpenStory story = cluster.laptop("eve", cluster.servers.getFirst(), true).open("long");
    for (int nonce = 1; nonce <= 3; nonce++) {
      var author = new Author("eve", nonce);
      story.take(
          List.of(new Replica().insert(author, Section.HEADLINE, 0, "é".repeat(500_000), 0)));
      cluster.millisUntil(() -> story.unsaved() == 0);
    }
    Route route =
        new StoryRoutes(
                core, node, renderer, (_, section, it) -> WriteCount.inStoryAlone(section, it))
            .routes().stream().filter(it -> it.pattern().endsWith("/headline")).findAny().get();
    var from = new ClientAddress("", "");
    var raw =
        new RawRequest("GET", "", EmptyHttpHeaders.INSTANCE, new byte[0], from, () -> true, 0);
    var request =
        new ApiRequest(
            Map.of("story", "long"),
            Map.of(),
            raw,
            null,
            new AccessPolicy(AccessPolicy.Archivings.NONE),
            () -> {},
            StoryAccess.OPEN);
    var read = new FutureTask<>(() -> route.handler().answer(request));
    try {
      Thread.ofPlatform().daemon().start(read);
      passUntilDone(read);
    } finally {
      core.stop();
    }

    assertThat(read.get().longBody())
        .isNotNull()
        .extracting(LongBody::length)
        .isEqualTo(3_000_000L);
  }

  /// Makes a story of over 1/16 of the heap, and keeps it open.
  private OpenStory write(String id) {
    OpenStory story = cluster.laptop(id, cluster.servers.getFirst(), true).open(id);
    var random = new SplittableRandom(1);
    for (int paste = 0; paste < STORY_BYTES / 500_000; paste++) {
      story.insert(0, new String(random.ints(500_000, '!', '~').toArray(), 0, 500_000));
      cluster.millisUntil(() -> story.unsaved() == 0);
    }
    return story;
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
      pass(1);
    }
  }

  private void pass(int millis) throws InterruptedException, CoreBusyException {
    core.ask(() -> {
      cluster.pass(millis);
      return true;
    });
    Thread.sleep(1);
  }
}
