package org.quillhouse.trials.bench.load;

import java.net.http.HttpRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import tools.jackson.databind.json.JsonMapper;

/// The requests that no load may keep out. Each second of a [LoadRun], an editor holds or kills a
/// released story, and a load balancer asks every node whether it is ready. None is sent twice.
/// Only the leading part sends them.
public final class UrgentRequests {
  private static final String WORDS = "The jury has found him guilty.";

  private record Release(String story, String id) {}

  private record Timed(int status, double millis) {}

  private final Testbed testbed;
  private final ClusterDirectory cluster;
  private final String token;
  private final List<Release> releases = new ArrayList<>();
  private final List<CompletableFuture<Timed>> withdrawals = new ArrayList<>();
  private final List<CompletableFuture<Answer>> probes = new ArrayList<>();

  /// Releases a story for each of `seconds`.
  public UrgentRequests(Testbed testbed, int seconds) {
    this.testbed = testbed;
    cluster = testbed.cluster();
    token = cluster.token("duty-editor", "editor");
    if (testbed.barrier().isLeader()) {
      Laptop laptop = testbed.start("court-reporter", 0, new LaptopListener() {}).join();
      for (int second = 0; second < seconds; second++) {
        releases.add(release(laptop, testbed.story("verdict-" + second), nodeFor(second)));
      }
      laptop.stop().join();
    }
  }

  /// Returns in the last second of the measured time.
  public void sendDuring(LoadRun run) {
    for (int second = 0; second < releases.size(); second++) {
      run.sleepUntil(second);
      withdrawals.add(
          withdraw(releases.get(second), second % 2 == 0 ? "hold" : "kill", nodeFor(second)));
      cluster.nodes().forEach(node -> probes.add(cluster.get(node, "/ready")));
    }
  }

  public void addTo(Measurements measurements, String label) {
    List<Timed> answers = withdrawals.stream().map(CompletableFuture::join).toList();
    long failed = answers.stream().filter(answer -> answer.status() != 200).count();
    double worst = answers.stream().mapToDouble(Timed::millis).max().orElse(0);
    List<Answer> unready =
        probes.stream().map(CompletableFuture::join).filter(it -> it.status() != 200).toList();
    unready.forEach(answer -> testbed.say("/ready: " + answer.status() + " " + answer.body()));
    measurements.atMost(label + "holds and kills that failed", "", (double) failed, 0.0);
    measurements.add(label + "a hold or a kill, worst", "ms", worst);
    measurements.atMost(label + "failed probes of /ready", "", unready.size(), 0.0);
  }

  private Release release(Laptop laptop, String id, Node node) {
    try (Story story = laptop.open(id).join()) {
      story.type(WORDS);
      BoundedWaits.until(() -> story.unsaved() == 0, 60, id + " is not saved");
    }
    String version =
        testbed.get(node, "/api/stories/" + id + "/proof", token).join().path("version").asString();
    var words =
        Map.of(
            "version", version, "from", 0, "to", WORDS.length(), "sha256", TextHash.sha256(WORDS));
    var request = Map.of("kind", "release", "signedAt", Instant.now().toString(), "words", words);
    return new Release(
        id, testbed.post(node, pathOf(id), request, token).join().path("id").asString());
  }

  private CompletableFuture<Timed> withdraw(Release release, String kind, Node node) {
    var request =
        Map.of("kind", kind, "signedAt", Instant.now().toString(), "follows", release.id());
    var body = HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(request));
    long sentNanos = System.nanoTime();
    return cluster
        .send(cluster.request(node, pathOf(release.story())).POST(body), token)
        .thenApply(answer -> new Timed(answer.status(), (System.nanoTime() - sentNanos) / 1e6));
  }

  private Node nodeFor(int second) {
    return cluster.nodes().get(second % cluster.nodes().size());
  }

  private static String pathOf(String story) {
    return "/api/stories/" + story + "/sign-offs";
  }
}
