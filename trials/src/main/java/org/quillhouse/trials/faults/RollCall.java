package org.quillhouse.trials.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Sha256;
import tools.jackson.databind.json.JsonMapper;

/// Once faults are healed and the desk is quiet, looks at every copy of each story until they
/// match.
///
/// It asks each home for its own copy and each laptop for its digest, neither of which starts any
/// repair. Only when these agree does it read the saved text, as one more copy.
final class RollCall {
  /// When a story that does not match yet is looked at again, from the start of the quiet.
  private static final double[] LOOK_SECONDS = {0.5, 1, 2, 3, 4, 5, 6, 8, 10, 15, 20, 30, 45, 60};

  private static final int STORIES_AT_ONCE = 48;
  private static final int DIGEST_TIMEOUT_SECONDS = 20;

  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final Map<Story, List<Journalist>> openOn = new HashMap<>();
  private final Set<Story> stories = new LinkedHashSet<>();
  private final Semaphore looking = new Semaphore(STORIES_AT_ONCE, true);
  private final AtomicInteger turn = new AtomicInteger();
  private final Set<Story> late = ConcurrentHashMap.newKeySet();
  private final long startMicros;

  /// Covers the stories that are open, and those edited since the given time.
  RollCall(ClusterDirectory cluster, Desk desk, Recorder recorder, long editedSinceMicros) {
    this.cluster = cluster;
    this.recorder = recorder;
    startMicros = recorder.nowMicros();
    stories.add(desk.stories().hot());
    stories.addAll(desk.stories().editedSince(editedSinceMicros));
    for (Journalist journalist : desk.journalists()) {
      Story story = journalist.openStory();
      if (story != null) {
        stories.add(story);
        openOn.computeIfAbsent(story, _ -> new ArrayList<>()).add(journalist);
      }
    }
  }

  void run() {
    recorder.add(new Entry.Quiet(startMicros));
    Together.forEach(stories, stories.size(), this::follow);
    recorder.add(new Entry.Settled(recorder.nowMicros()));
    recorder.note(
        "looked at %,d stories in %.1f s; %d were not matched and saved 5 s into the quiet"
            .formatted(stories.size(), (recorder.nowMicros() - startMicros) / 1e6, late.size()));
  }

  private void follow(Story story) {
    long lookedMicros = 0;
    for (double seconds : LOOK_SECONDS) {
      long dueMicros = startMicros + (long) (seconds * 1e6);
      if (dueMicros < lookedMicros) {
        continue;
      }
      recorder.sleepUntil(dueMicros);
      looking.acquireUninterruptibly();
      try {
        lookedMicros = recorder.nowMicros();
        if (look(story)) {
          return;
        }
      } finally {
        looking.release();
      }
      if (lookedMicros - startMicros >= 5_000_000) {
        late.add(story);
      }
    }
  }

  /// Whether the story is saved and all its copies match.
  private boolean look(Story story) {
    long sentMicros = recorder.nowMicros();
    boolean saved = story.isSaved();
    Map<String, CompletableFuture<String>> asked = new TreeMap<>();
    for (Journalist journalist : openOn.getOrDefault(story, List.of())) {
      asked.put(journalist.seat().laptop(), digest(journalist, story));
    }
    Node anyNode = cluster.nodes().get(turn.getAndIncrement() % cluster.nodes().size());
    String path = "/api/stories/" + story.id();
    Answer homes = cluster.get(anyNode, path + "/homes").join();
    if (homes.status() == 200) {
      for (var home : JsonMapper.shared().readTree(homes.body()).path("homes")) {
        asked.put(
            home.asString(),
            cluster
                .get(cluster.node(home.asString()), path + "/text?copy=local")
                .thenApply(answer -> digest(answer.status(), answer.body())));
      }
    } else {
      asked.put(anyNode.name(), CompletableFuture.completedFuture("no homes: " + homes.status()));
    }
    Map<String, String> copies = new TreeMap<>();
    asked.forEach((holder, copy) -> copies.put(holder, copy.join()));
    long answeredMicros = recorder.nowMicros();
    if (saved && agree(copies)) {
      Entry.Read read = FeedRobots.read(cluster, anyNode, story.id(), recorder);
      copies.put("read from " + anyNode.name(), digest(read.status(), read.body()));
    }
    recorder.add(new Entry.Look(story.id(), sentMicros, answeredMicros, copies));
    return saved && agree(copies);
  }

  private static boolean agree(Map<String, String> copies) {
    return copies.values().stream().distinct().count() == 1;
  }

  private static CompletableFuture<String> digest(Journalist journalist, Story story) {
    return journalist
        .send("digest", "story", story.id())
        .orTimeout(DIGEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle((reply, _) -> reply == null ? "no reply" : reply.path("sha256").asString("error"));
  }

  /// A story that has no edit yet is no story to a node, and an empty one to a laptop.
  private static String digest(int status, String body) {
    return status == 200 ? Sha256.of(body) : status == 404 ? Sha256.of("") : "status " + status;
  }
}
