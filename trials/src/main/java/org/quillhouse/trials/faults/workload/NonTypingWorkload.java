package org.quillhouse.trials.faults.workload;

import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.RecordingClient;
import org.quillhouse.trials.faults.rig.StoryPool;

/// All that goes on at a desk besides typing and reading: editors sign off, feed clients poll, a
/// script puts, and an admin revokes. Each has a virtual thread. One thread directs them.
///
/// Their requests start only while the load runs. A quiet period does not wait for the answers,
/// since that would move the start of its five seconds.
final class NonTypingWorkload {
  private static final int FEED_CLIENTS = 2;

  private final Journalist.Shared shared;
  private final Random random;
  private final RecordingClient admin;
  private final FeedClient pollsInQuiets;

  /// Each request that is under way holds one permit.
  private final Semaphore busy = new Semaphore(Integer.MAX_VALUE, true);

  private volatile boolean stopped;

  NonTypingWorkload(
      ClusterDirectory cluster, Journalist.Shared shared, HttpReaders httpReaders, Random random) {
    this.shared = shared;
    this.random = random;
    admin =
        new RecordingClient(
            cluster,
            shared.recorder(),
            cluster.adminToken(),
            () -> httpReaders.anyNode(random),
            this::turn);
    var customer =
        new RecordingClient(
            cluster,
            shared.recorder(),
            cluster.token("wire", "wire"),
            admin.nodes(),
            Supplier::get);
    pollsInQuiets = new FeedClient(customer, shared.stories().newId("wire"), "");
  }

  void start(int editors, Path dir) {
    StoryPool stories = shared.stories();
    RecordingClient editor = admin.as(admin.cluster().token("editor", "editor"));
    for (int i = 0; i < editors; i++) {
      repeat(0.4, new SignOffClient(editor, "editor", stories, random)::signOff);
    }
    RecordingClient customer = admin.as(admin.cluster().token("wire", "wire"));
    for (int i = 0; i < FEED_CLIENTS; i++) {
      // The second is often away for a whole fault.
      repeat(i == 0 ? 0.5 : 10, new FeedClient(customer, stories.newId("wire"), "")::poll);
    }
    repeat(4, new PutScript(admin, stories.newId("put"), dir, random)::putNext);
    repeat(1, new PutScript(admin, stories.newId("put"), dir, random)::putNextOverHttp);
    var revoker = new Revoker(admin, stories, random);
    repeat(3, revoker::revokeSomebody);
    for (int i = 0; i < editors; i++) {
      repeat(0.3, revoker::tryARevokedToken);
    }
  }

  /// Has a feed client that is away during every fault read what it has missed.
  void pollInQuiet() {
    pollsInQuiets.poll();
  }

  /// In a quiet period, waits until no request is under way.
  void awaitAnswers() {
    busy.acquireUninterruptibly(Integer.MAX_VALUE);
    busy.release(Integer.MAX_VALUE);
  }

  /// Returns once the last answer is on record. It must not be called in a quiet period.
  void stop() {
    stopped = true;
    awaitAnswers();
  }

  private HistoryEntry.Call turn(Supplier<HistoryEntry.Call> request) {
    shared.turn().lock();
    try {
      busy.acquireUninterruptibly();
    } finally {
      shared.turn().unlock();
    }
    try {
      if (stopped) {
        throw new CancellationException();
      }
      return request.get();
    } finally {
      busy.release();
    }
  }

  private void repeat(double meanGapSeconds, Runnable job) {
    Thread.startVirtualThread(() -> {
      try {
        while (!stopped) {
          shared.recorder().sleep(2 * meanGapSeconds * random.nextDouble());
          job.run();
        }
      } catch (RuntimeException e) {
        if (!stopped) {
          shared.recorder().incident(Guarantee.STAYS_UP, "a background job could not go on: " + e);
        }
      }
    });
  }
}
