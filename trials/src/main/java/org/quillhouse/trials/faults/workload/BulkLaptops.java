package org.quillhouse.trials.faults.workload;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.Sha256;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import tools.jackson.databind.JsonNode;

/// Extra laptops outside the [Workload], for stories with more characters than the checker could
/// follow.
///
/// Only their refusals are recorded. The caller types so that the final text is known beforehand,
/// and every replica is compared with it. One thread calls it.
public final class BulkLaptops implements AutoCloseable {
  public static final int LIMIT_SECONDS = 5;

  private static final int TIMEOUT_SECONDS = 120;
  private static final int STORIES_AT_ONCE = 8;

  private record LaptopStory(String laptop, String story) {}

  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final LaptopsDriver laptops;
  private final List<LaptopStory> open = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<JsonNode>> unanswered = new ArrayList<>();
  private final Map<LaptopStory, Long> edits = new ConcurrentHashMap<>();
  private final Map<String, String> nodes = new ConcurrentHashMap<>();
  private final Map<String, Integer> refusals = new ConcurrentHashMap<>();

  BulkLaptops(ClusterDirectory cluster, Recorder recorder, Path dir) {
    this.cluster = cluster;
    this.recorder = recorder;
    var jvmOptions = List.of("-Xmx2g", Launcher.inheritedJvmOptions());
    laptops = new LaptopsDriver(dir, cluster.ca(), jvmOptions, this::onEvent);
  }

  /// Starts a laptop that uses only these nodes, and the first if it can.
  public void start(String laptop, List<Node> nodes) {
    List<String> urls = nodes.stream().map(Node::url).toList();
    String token = cluster.token(laptop, "reporter");
    call(laptop, "start", "token", token, "servers", urls, "only", true);
  }

  public void open(String laptop, String story) {
    call(laptop, "open", "story", story);
    open.add(new LaptopStory(laptop, story));
  }

  public void call(String laptop, String action, Object... fields) {
    laptops.call(laptop, action, fields);
  }

  /// Does not wait for the reply.
  public void type(String laptop, String story, int at, String text) {
    edit(laptop, story, laptops.send(laptop, "type", "story", story, "at", at, "text", text));
  }

  public void delete(String laptop, String story, int at) {
    edit(laptop, story, laptops.send(laptop, "delete", "story", story, "at", at, "count", 1));
  }

  public void awaitReplies() {
    for (CompletableFuture<JsonNode> reply : unanswered) {
      if (reply.join().has("error")) {
        throw new IllegalStateException("an edit got " + reply.join());
      }
    }
    unanswered.clear();
  }

  public long saved(String laptop, String story) {
    return laptops.savedEdit(laptop, story);
  }

  /// The node that the laptop was last connected to.
  public String nodeOf(String laptop) {
    return Objects.requireNonNull(nodes.get(laptop), "it has never been connected");
  }

  /// How many there have been, by reason.
  public Map<String, Integer> refusals() {
    return new TreeMap<>(refusals);
  }

  public void awaitSaved() {
    awaitReplies();
    await(Guarantee.NO_SILENT_LOSS, "every edit to be saved", this::isAllSaved);
  }

  public boolean isAllSaved() {
    return edits.entrySet().stream()
        .allMatch(it -> saved(it.getKey().laptop(), it.getKey().story()) == it.getValue());
  }

  /// When the last laptop's copy took its present text, as the laptop itself reports it.
  public long lastChangeOnLaptopsMicros() {
    return open.stream()
        .map(copy -> laptops.call(copy.laptop(), "digest", "story", copy.story(), "since", true))
        .mapToLong(it -> recorder.microsAt(Instant.parse(it.path("unchangedSince").asString())))
        .max()
        .orElseThrow();
  }

  public void awaitLaptopsMatch(String story) {
    await(
        Guarantee.SAME_TEXT, "the laptops to match in " + story, () -> digests(story).size() == 1);
  }

  /// When a home's copy took its present text, as the home itself reports it.
  public long lastChangeMicros(Node home, String story) {
    var headers = cluster.localText(home, story).headers();
    return recorder.microsAt(Instant.parse(headers.firstValue("Unchanged-Since").orElseThrow()));
  }

  /// Records whether `what` happened within five seconds.
  public void checkTime(String what, long fromMicros, long toMicros) {
    double seconds = Math.max(0, toMicros - fromMicros) / 1e6;
    String told = "%s after %.1f s".formatted(what, seconds);
    recorder.add(new HistoryEntry.Checked(Guarantee.FIVE_SECONDS, 1));
    if (seconds > LIMIT_SECONDS) {
      recorder.incident(Guarantee.FIVE_SECONDS, told);
    } else {
      recorder.note(told);
    }
  }

  /// Ends the run if it does not happen in time.
  public void await(Guarantee guarantee, String what, BooleanSupplier happened) {
    long deadlineMicros = recorder.after(TIMEOUT_SECONDS);
    while (!happened.getAsBoolean()) {
      if (recorder.nowMicros() > deadlineMicros) {
        recorder.incident(guarantee, "waited " + TIMEOUT_SECONDS + " s for " + what);
        throw new IllegalStateException("gave up waiting for " + what);
      }
      recorder.sleep(0.005);
    }
  }

  /// Waits until all is saved, and stops the laptops before it reads the servers.
  ///
  /// @param errorFinders for each story, what is wrong with a text
  public void check(Map<String, Function<String, Optional<String>>> errorFinders) {
    awaitSaved();
    Map<String, String> shown = new TreeMap<>();
    for (String story : errorFinders.keySet()) {
      awaitLaptopsMatch(story);
      shown.put(story, digests(story).getFirst());
    }
    laptops.kill();
    Parallel.forEach(
        errorFinders.entrySet(),
        STORIES_AT_ONCE,
        story ->
            checkServers(story.getKey(), story.getValue(), shown.getOrDefault(story.getKey(), "")));
    int count = edits.values().stream().mapToInt(Long::intValue).sum();
    recorder.add(new HistoryEntry.Checked(Guarantee.NO_SILENT_LOSS, count));
    recorder.add(new HistoryEntry.Checked(Guarantee.EXACTLY_ONCE, count));
    recorder.add(
        new HistoryEntry.Checked(Guarantee.SAME_TEXT, open.size() + 3 * errorFinders.size()));
  }

  @Override
  public void close() {
    laptops.kill();
  }

  private void edit(String laptop, String story, CompletableFuture<JsonNode> reply) {
    edits.merge(new LaptopStory(laptop, story), 1L, Long::sum);
    unanswered.add(reply);
  }

  private void checkServers(
      String story, Function<String, Optional<String>> findError, String shown) {
    List<Node> homes = cluster.homes(story);
    String text = savedText(homes.getFirst(), story);
    findError
        .apply(text)
        .ifPresent(it -> recorder.incident(Guarantee.EXACTLY_ONCE, story + ": " + it));
    if (!Sha256.of(text).equals(shown)) {
      recorder.incident(
          Guarantee.SAME_TEXT, story + ": the laptops show other than the saved text");
    }
    for (Node home : homes) {
      await(
          Guarantee.SAME_TEXT,
          home.name() + " to match in " + story,
          () -> cluster.localText(home, story).body().equals(text));
    }
  }

  private List<String> digests(String story) {
    return open.stream()
        .filter(copy -> copy.story().equals(story))
        .map(
            copy -> laptops.call(copy.laptop(), "digest", "story", story).path("sha256").asString())
        .distinct()
        .toList();
  }

  private String savedText(Node node, String story) {
    long deadlineMicros = recorder.after(TIMEOUT_SECONDS);
    Answer answer = cluster.text(node, story);
    while ((answer.status() == 0 || answer.status() == 503)
        && recorder.nowMicros() < deadlineMicros) {
      recorder.sleep(0.2);
      answer = cluster.text(node, story);
    }
    return answer.body();
  }

  private void onEvent(JsonNode event) {
    if (event.path("event").asString().equals("refused")) {
      recorder.add(new HistoryEntry.Event(recorder.nowMicros(), event));
      refusals.merge(event.path("reason").asString(), 1, Integer::sum);
    } else if (event.path("event").asString().equals("link") && event.path("node").isString()) {
      nodes.put(event.path("laptop").asString(), event.path("node").asString());
    }
  }
}
