package org.quillhouse.trials.faults;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.Sha256;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.TrackedStory;
import org.quillhouse.trials.faults.workload.HttpReaders;
import org.quillhouse.trials.faults.workload.Journalist;
import org.quillhouse.trials.faults.workload.Workload;
import tools.jackson.databind.json.JsonMapper;

/// Records whether all replicas of each story match five seconds after the faults are healed and
/// the load is paused. It asks again, for up to a minute, about any story that does not match.
///
/// It asks each home for its local text and each laptop for its digest, neither of which starts a
/// repair. Each also reports when it last changed, so a slow probe does not change the verdict.
/// Only then does it make quorum reads, which could start a repair, and read the feed.
final class ConvergenceProbe {
  /// @param changedMicros null if the holder has no copy, or gave none
  private record ReplicaDigest(String digest, @Nullable Long changedMicros) {}

  private static final double FIRST_SECONDS = 5;

  /// When a story that does not match yet is looked at again, from the start of the quiet.
  private static final double[] AGAIN_SECONDS = {6, 8, 10, 15, 20, 30, 45, 60};

  private static final int STORIES_AT_ONCE = 64;
  private static final int TIMEOUT_SECONDS = 20;

  private final ClusterDirectory cluster;
  private final Workload workload;
  private final Recorder recorder;
  private final Map<TrackedStory, List<Journalist>> openOn = new HashMap<>();
  private final Set<TrackedStory> stories = new LinkedHashSet<>();
  private final Map<TrackedStory, HistoryEntry.Look> matched = new ConcurrentHashMap<>();
  private final Semaphore lookingAgain = new Semaphore(STORIES_AT_ONCE, true);
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicInteger confirmed = new AtomicInteger();
  private final long startMicros;

  /// Covers the stories that are open, and those edited since the given time.
  ConvergenceProbe(
      ClusterDirectory cluster, Workload workload, Recorder recorder, long editedSinceMicros) {
    this.cluster = cluster;
    this.workload = workload;
    this.recorder = recorder;
    startMicros = recorder.nowMicros();
    stories.add(workload.stories().hot());
    stories.addAll(workload.stories().editedSince(editedSinceMicros));
    for (Journalist journalist : workload.journalists()) {
      TrackedStory story = journalist.openStory();
      if (story != null) {
        stories.add(story);
        openOn.computeIfAbsent(story, _ -> new ArrayList<>()).add(journalist);
      }
    }
  }

  /// Returns whether every story came to be saved and to match.
  boolean run() {
    recorder.add(new HistoryEntry.Quiet(startMicros));
    recorder.sleepUntil(at(FIRST_SECONDS));
    var following = new ConcurrentLinkedQueue<CompletableFuture<Void>>();
    Parallel.forEach(
        stories,
        STORIES_AT_ONCE,
        story -> {
          long lookedMicros = recorder.nowMicros();
          if (!look(story)) {
            following.add(
                CompletableFuture.runAsync(
                    () -> follow(story, lookedMicros), Thread::startVirtualThread));
          }
        });
    following.forEach(CompletableFuture::join);
    Parallel.forEach(stories, STORIES_AT_ONCE, this::confirm);
    workload.pollFeed();
    recorder.add(new HistoryEntry.Settled(recorder.nowMicros()));
    recorder.note(
        "looked at %,d stories in %.1f s"
            .formatted(stories.size(), (recorder.nowMicros() - startMicros) / 1e6));
    return confirmed.get() == stories.size();
  }

  private long at(double seconds) {
    return startMicros + (long) (seconds * 1e6);
  }

  private void follow(TrackedStory story, long firstLookedMicros) {
    long lookedMicros = firstLookedMicros;
    for (double seconds : AGAIN_SECONDS) {
      if (at(seconds) > lookedMicros) {
        recorder.sleepUntil(at(seconds));
        lookingAgain.acquireUninterruptibly();
        try {
          lookedMicros = recorder.nowMicros();
          if (look(story)) {
            return;
          }
        } finally {
          lookingAgain.release();
        }
      }
    }
  }

  /// Whether the story is saved and its copies match. A matching look is recorded later, by
  /// [#confirm].
  private boolean look(TrackedStory story) {
    long sentMicros = recorder.nowMicros();
    boolean saved = story.isSaved();
    Map<String, CompletableFuture<ReplicaDigest>> asked = new TreeMap<>();
    for (Journalist journalist : openOn.getOrDefault(story, List.of())) {
      asked.put(journalist.assignment().laptop(), digestOn(journalist, story));
    }
    Node node = nextNode();
    String path = "/api/stories/" + story.id();
    Answer homes = cluster.get(node, path + "/homes").join();
    if (homes.status() == 200) {
      for (var home : JsonMapper.shared().readTree(homes.body()).path("homes")) {
        asked.put(
            home.asString(),
            cluster
                .get(cluster.node(home.asString()), path + "/text?copy=local")
                .thenApply(this::digestIn));
      }
    } else {
      asked.put(
          node.name(),
          CompletableFuture.completedFuture(
              new ReplicaDigest("no homes: " + failure(homes.status(), homes.body()), null)));
    }
    Map<String, String> copies = new TreeMap<>();
    Map<String, Long> changedMicros = new TreeMap<>();
    asked.forEach((holder, answer) -> {
      ReplicaDigest replica = answer.join();
      copies.put(holder, replica.digest());
      if (replica.changedMicros() != null) {
        changedMicros.put(holder, replica.changedMicros());
      }
    });
    var look =
        new HistoryEntry.Look(story.id(), sentMicros, recorder.nowMicros(), copies, changedMicros);
    if (saved && agree(copies)) {
      matched.put(story, look);
      return true;
    }
    recorder.add(look);
    return false;
  }

  /// Replicas that match each other could all be behind, so they are compared with a quorum read. A
  /// 503 here is recorded and fails the run. The read is retried only so that the run can go on.
  private void confirm(TrackedStory story) {
    for (HistoryEntry.Look look = matched.remove(story);
        look != null;
        look = matched.remove(story)) {
      long deadlineMicros = recorder.after(TIMEOUT_SECONDS);
      HistoryEntry.Read read = HttpReaders.read(cluster, nextNode(), story.id(), recorder);
      while (read.status() == 503 && recorder.nowMicros() < deadlineMicros) {
        recorder.sleep(0.2);
        read = HttpReaders.read(cluster, cluster.node(read.node()), story.id(), recorder);
      }
      look.copies().put("read from " + read.node(), digest(read.status(), read.body()));
      recorder.add(look);
      if (agree(look.copies())) {
        confirmed.incrementAndGet();
      } else {
        follow(story, recorder.nowMicros());
      }
    }
  }

  private Node nextNode() {
    return cluster.nodes().get(turn.getAndIncrement() % cluster.nodes().size());
  }

  private static boolean agree(Map<String, String> copies) {
    return copies.values().stream().distinct().count() == 1;
  }

  private CompletableFuture<ReplicaDigest> digestOn(Journalist journalist, TrackedStory story) {
    return journalist
        .send("digest", "story", story.id(), "since", true)
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle((reply, _) ->
            reply == null || reply.has("error")
                ? new ReplicaDigest(reply == null ? "no reply" : "error", null)
                : new ReplicaDigest(
                    reply.path("sha256").asString(),
                    micros(reply.path("unchangedSince").asString())));
  }

  private ReplicaDigest digestIn(Answer answer) {
    return new ReplicaDigest(
        digest(answer.status(), answer.body()),
        answer.status() == 200
            ? micros(answer.headers().firstValue("Unchanged-Since").orElseThrow())
            : null);
  }

  /// Nodes and laptops report whole milliseconds, so this takes the end of that millisecond.
  private long micros(String time) {
    return recorder.microsAt(Instant.parse(time).plusMillis(1));
  }

  /// A story with no edits is a 404 on a node and an empty text on a laptop. The two must match.
  private static String digest(int status, String body) {
    return status == 200 ? Sha256.of(body) : status == 404 ? Sha256.of("") : failure(status, body);
  }

  private static String failure(int status, String body) {
    return "status " + status + (status == 0 ? " (" + body + ")" : "");
  }
}
