package org.quillhouse.trials.faults.workload;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.StoryPool;
import org.quillhouse.trials.faults.rig.Volumes;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// One `quillhouse laptops` process from its start until it is killed, with all that goes in and
/// comes out put on record. Any thread may send.
final class LaptopsProcess {
  private static final int BASE_HEAP_MEGABYTES = 256;

  private static final int HEAP_MEGABYTES_A_LAPTOP = 5;

  /// What one replica of the hot story takes when that is full, with room for its garbage.
  private static final int HEAP_MEGABYTES_A_HOT_COPY = 60;

  private static final int DELETE_WAIT_SECONDS = 30;

  private final List<String> names;
  private final StoryPool stories;
  private final Recorder recorder;
  private final LaptopsDriver laptops;
  private final Map<Object, HistoryEntry.Unanswered> awaited = new ConcurrentHashMap<>();

  /// Held while sending, so that every request is on record before the death is.
  private final Object sending = new Object();

  private volatile boolean ending;
  private volatile boolean over;

  LaptopsProcess(
      Path dir,
      @Nullable Path ca,
      List<Journalist.Assignment> members,
      StoryPool stories,
      Recorder recorder) {
    names = members.stream().map(Journalist.Assignment::laptop).toList();
    this.stories = stories;
    this.recorder = recorder;
    long hotCopies = members.stream().filter(it -> it.job().hasHotReplica()).count();
    long heapMegabytes =
        BASE_HEAP_MEGABYTES
            + HEAP_MEGABYTES_A_HOT_COPY * hotCopies
            + (long) HEAP_MEGABYTES_A_LAPTOP * names.size();
    var jvmOptions = List.of("-Xmx" + heapMegabytes + "m", Launcher.inheritedJvmOptions());
    laptops =
        members.getFirst().job() == Journalist.Job.LIGHT_WATCHER
            ? LaptopsDriver.ofWatchers(dir, jvmOptions, this::onEvent)
            : new LaptopsDriver(dir, ca, jvmOptions, this::onEvent);
  }

  boolean isOver() {
    return over;
  }

  /// The reply, error or not. The future fails if the process ends first.
  CompletableFuture<JsonNode> send(String laptop, String action, Object... fields) {
    ObjectNode request = LaptopsDriver.request(laptop, action, fields);
    ObjectNode recorded = request.deepCopy().without("token");
    var key = new Object();
    synchronized (sending) {
      if (over || (ending && isDelete(request))) {
        return CompletableFuture.failedFuture(
            new IllegalStateException("the laptops' process is being killed"));
      }
      long sentMicros = recorder.nowMicros();
      awaited.put(key, new HistoryEntry.Unanswered(sentMicros, recorded));
      return laptops.send(
          request,
          reply -> {
            onReply(new HistoryEntry.Exchange(sentMicros, recorder.nowMicros(), recorded, reply));
            awaited.remove(key);
          });
    }
  }

  /// `kill -9`, in the middle of whatever is being typed. Only deletes are first let finish, since
  /// without a reply nobody could say which characters they were for.
  void kill() {
    if (!over) {
      finishDeletes();
      killAndRecord(recorder.nowMicros());
    }
  }

  /// The same, after the laptops have worked on for a while with a disk that writes nothing.
  void killStalled(Volumes volumes, Path dir, double seconds) {
    finishDeletes();
    long stalledMicros = recorder.nowMicros();
    volumes.stall(dir);
    try {
      recorder.sleep(seconds);
      laptops.process().toHandle().destroyForcibly();
    } finally {
      // A process cannot end while it waits for the disk.
      volumes.release(dir);
    }
    killAndRecord(stalledMicros);
  }

  private void finishDeletes() {
    if (!laptops.process().isAlive()) {
      recorder.incident(Guarantee.STAYS_UP, "the process of " + names.getFirst() + " died unasked");
    }
    synchronized (sending) {
      ending = true;
    }
    long deadlineMicros = recorder.after(DELETE_WAIT_SECONDS);
    while (awaited.values().stream().anyMatch(pending -> isDelete(pending.request()))
        && recorder.nowMicros() < deadlineMicros) {
      recorder.sleep(0.001);
    }
  }

  private void killAndRecord(long killedMicros) {
    laptops.kill();
    synchronized (sending) {
      over = true;
    }
    awaited.values().forEach(recorder::add);
    recorder.add(new HistoryEntry.LaptopsKilled(killedMicros, names));
    names.forEach(stories::forget);
  }

  private static boolean isDelete(JsonNode request) {
    return request.has("count");
  }

  private void onReply(HistoryEntry.Exchange exchange) {
    recorder.add(exchange);
    if (exchange.reply().has("edit")) {
      stories
          .named(exchange.request().path("story").asString())
          .edited(
              exchange.request().path("laptop").asString(),
              exchange.reply().path("edit").asLong(),
              exchange.repliedMicros());
    }
  }

  private void onEvent(JsonNode event) {
    recorder.add(new HistoryEntry.Event(recorder.nowMicros(), event));
    if (event.path("event").asString().equals("saved")) {
      stories
          .named(event.path("story").asString())
          .saved(event.path("laptop").asString(), event.path("edit").asLong());
    }
  }
}
