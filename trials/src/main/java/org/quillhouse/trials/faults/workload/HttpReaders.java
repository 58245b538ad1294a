package org.quillhouse.trials.faults.workload;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.TrackedStory;

/// Reads stories that were just edited over HTTP, half of the time from the nodes most likely to be
/// behind, and records the answers. It runs on a thread of its own.
public final class HttpReaders implements Runnable {
  private static final int WAITING_A_NODE = 8;
  private static final int RECENT_MICROS = 3_000_000;

  /// Reading the hot story puts megabytes on record, so it is read once in this many.
  private static final int HOT_ONE_IN_SECONDS = 8;

  private final ClusterDirectory cluster;
  private final Journalist.Shared shared;
  private final int readsPerSecond;
  private final SplittableRandom random;
  private final Map<Node, Semaphore> waiting = new ConcurrentHashMap<>();
  private volatile List<Node> preferredNodes = List.of();
  private volatile boolean stopped;

  HttpReaders(
      ClusterDirectory cluster,
      Journalist.Shared shared,
      int readsPerSecond,
      SplittableRandom random) {
    this.cluster = cluster;
    this.shared = shared;
    this.readsPerSecond = readsPerSecond;
    this.random = random;
  }

  /// Reads a story's saved text and records the answer.
  public static HistoryEntry.Read read(
      ClusterDirectory cluster, Node node, String story, Recorder recorder) {
    long sentMicros = recorder.nowMicros();
    var answer = cluster.text(node, story);
    var read =
        new HistoryEntry.Read(
            node.name(), story, sentMicros, recorder.nowMicros(), answer.status(), answer.body());
    recorder.add(read);
    return read;
  }

  public void preferNodes(List<Node> nodes) {
    preferredNodes = nodes;
  }

  /// Any thread may call it.
  Node anyNode(RandomGenerator random) {
    List<Node> likely = preferredNodes;
    List<Node> nodes = likely.isEmpty() || random.nextBoolean() ? cluster.nodes() : likely;
    return nodes.get(random.nextInt(nodes.size()));
  }

  void stop() {
    stopped = true;
  }

  /// After [#stop], waits until the last answer is on record.
  void awaitAnswers() {
    waiting.values().forEach(permits -> permits.acquireUninterruptibly(WAITING_A_NODE));
  }

  @Override
  public void run() {
    Recorder recorder = shared.recorder();
    while (!stopped) {
      List<TrackedStory> recent =
          shared.stories().editedSince(recorder.nowMicros() - RECENT_MICROS).stream()
              .filter(story -> story != shared.stories().hot())
              .toList();
      for (int i = 0; i < readsPerSecond && !stopped; i++) {
        recorder.sleep(1.0 / readsPerSecond);
        if (i == 0 && random.nextInt(HOT_ONE_IN_SECONDS) == 0) {
          startRead(shared.stories().hot());
        } else if (!recent.isEmpty()) {
          startRead(recent.get(random.nextInt(recent.size())));
        }
      }
    }
  }

  private void startRead(TrackedStory story) {
    Node node = anyNode(random);
    Semaphore permits = waiting.computeIfAbsent(node, _ -> new Semaphore(WAITING_A_NODE));
    shared.turn().lock();
    try {
      if (!stopped && permits.tryAcquire()) {
        Thread.startVirtualThread(() -> {
          try {
            read(cluster, node, story.id(), shared.recorder());
          } finally {
            permits.release();
          }
        });
      }
    } finally {
      shared.turn().unlock();
    }
  }
}
