package org.quillhouse.node.http;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Replica;

/// Reads of a story. Its text is built on threads that carry no keystrokes, and only so many reads
/// are let in at once, since each holds a whole story in memory.
public final class StoryRoutes {
  private static final int MAX_READS = 32;
  private static final int WAIT_MILLIS = 3000;

  /// Texts that take this much to build have a thread to themselves, and never wait behind a big
  /// one.
  private static final int SMALL_BYTES = 1 << 20;

  private record Homes(List<String> homes) {}

  private final CoreLoop core;
  private final Node node;
  private final Semaphore reads = new Semaphore(MAX_READS, true);
  private final ExecutorService smallTexts = thread("text-small");
  private final ExecutorService bigTexts = thread("text-big");

  public StoryRoutes(CoreLoop core, Node node) {
    this.core = core;
    this.node = node;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/api/stories/{story}/text", Role.READER, this::text),
        Route.get("/api/stories/{story}/homes", Role.READER, this::homes));
  }

  /// Reads that are under way or waiting to be let in. Any thread may ask.
  public int reads() {
    return MAX_READS - reads.availablePermits() + reads.getQueueLength();
  }

  private Response text(Request request) throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    boolean local = request.query().containsKey("copy");
    if (local) {
      request.require(Role.ADMIN);
      if (!List.of("local").equals(request.query().get("copy"))) {
        throw Problem.badRequest("The only copy that can be asked for is local.");
      }
    }
    if (!reads.tryAcquire(WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
      throw Problem.notNow("This node has too many reads under way.");
    }
    try {
      Reading reading =
          local
              ? core.await(answer -> node.readLocal(story, answer))
              : core.await(answer -> node.read(story, answer));
      return switch (reading) {
        case Reading.Found found -> textOf(found.batches());
        case Reading.NoSuchStory _ ->
            throw Problem.notFound(local ? "This node holds no copy." : "There is no such story.");
        case Reading.NotNow _ ->
            throw Problem.notNow("This node cannot be sure of the story's text just now.");
      };
    } finally {
      reads.release();
    }
  }

  private Response textOf(List<byte[]> batches) throws InterruptedException {
    long bytes = batches.stream().mapToLong(Batch::bytesToBuild).sum();
    try {
      return (bytes <= SMALL_BYTES ? smallTexts : bigTexts)
          .submit(() -> build(batches, bytes))
          .get()
          .orElseThrow(() -> Problem.notNow("This node is short of memory."));
    } catch (ExecutionException e) {
      throw new IllegalStateException("could not build a story's text", e);
    }
  }

  private Optional<Response> build(List<byte[]> batches, long bytes) {
    if (!node.memory().tryBorrow(bytes)) {
      return Optional.empty();
    }
    try {
      return Optional.of(Response.text(Replica.load(batches).text()));
    } finally {
      node.memory().giveBack(bytes);
    }
  }

  private Response homes(Request request) throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    List<String> homes =
        core.ask(() -> node.isReady() ? node.placementOf(story).names() : List.of());
    if (homes.isEmpty()) {
      throw Problem.notNow("This node is starting.");
    }
    return Response.json(new Homes(homes));
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }
}
