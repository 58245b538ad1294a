package org.quillhouse.trials.faults.nemesis;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Checker;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.RecordingClient;
import org.quillhouse.trials.faults.workload.FeedClient;
import org.quillhouse.trials.faults.workload.HttpReaders;

/// Reads stories from the servers while no laptop runs, since a laptop would hide a loss by sending
/// its edits again.
public final class DurabilityAudit {
  private static final int READS_AT_ONCE = 32;
  private static final int TIMEOUT_SECONDS = 120;

  private final ClusterDirectory cluster;
  private final List<Node> nodes;
  private final Recorder recorder;
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean gaveUp;

  DurabilityAudit(ClusterDirectory cluster, List<Node> nodes, Recorder recorder) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.recorder = recorder;
  }

  /// Checks a record and prints the verdict. Given a cluster, it first adds what that holds in the
  /// end.
  ///
  /// @return whether every promise held
  public static boolean conclude(Path record, @Nullable ClusterDirectory cluster) {
    var checker = new Checker();
    Recorder.replay(record, checker::take);
    if (cluster != null) {
      try (var recorder = new Recorder(record, checker::take)) {
        var audit = new DurabilityAudit(cluster, cluster.nodes(), recorder);
        audit.lastTexts(checker).forEach(recorder::add);
        audit.readFieldsPutsAndFeed(checker);
      }
    }
    Findings findings = checker.verdict();
    System.out.println(checker.latencies());
    System.out.println(findings);
    boolean held = findings.brokenPromises().isEmpty();
    System.out.println(held ? "Every promise held." : "Broken: " + findings.brokenPromises());
    return held;
  }

  /// Reads each story until some node answers, on record.
  void read(List<String> stories) {
    long deadlineMicros = recorder.after(TIMEOUT_SECONDS);
    Parallel.forEach(
        stories,
        READS_AT_ONCE,
        story -> {
          while (!isAnswer(HttpReaders.read(cluster, next(), story, recorder).status())) {
            if (recorder.nowMicros() > deadlineMicros) {
              recorder.add(new HistoryEntry.Incident(Guarantee.STAYS_UP, "nobody serves " + story));
              return;
            }
            recorder.sleep(0.2);
          }
        });
  }

  private List<HistoryEntry.LastText> lastTexts(Checker checker) {
    long deadlineMicros = recorder.after(TIMEOUT_SECONDS);
    var texts = new ConcurrentLinkedQueue<HistoryEntry.LastText>();
    Parallel.forEach(
        checker.editedStories(),
        READS_AT_ONCE,
        story -> {
          Answer answer = cluster.text(next(), story);
          while (!isAnswer(answer.status())) {
            if (recorder.nowMicros() > deadlineMicros) {
              return;
            }
            recorder.sleep(0.2);
            answer = cluster.text(next(), story);
          }
          texts.add(
              new HistoryEntry.LastText(story, answer.status() == 200 ? answer.body() : null));
        });
    return List.copyOf(texts);
  }

  /// A sign-off that got no answer may take effect when the feed is read, so the feed is read both
  /// before and after the stories: by each feed client from where it was, and by a new one.
  private void readFieldsPutsAndFeed(Checker checker) {
    var client =
        new RecordingClient(cluster, recorder, cluster.adminToken(), this::next, Supplier::get);
    askEach(client, CallKind.PROOF, checker.storiesWithFields());
    askEach(client, CallKind.PUT_TEXT, checker.storiesPut());
    var feedClients = new ArrayList<FeedClient>();
    RecordingClient customer = client.as(cluster.token("wire", "wire"));
    checker
        .cursors()
        .forEach((name, cursor) -> feedClients.add(new FeedClient(customer, name, cursor)));
    feedClients.forEach(this::poll);
    askEach(client, CallKind.SIGN_OFFS, checker.storiesSignedOff());
    feedClients.add(new FeedClient(customer, "newcomer-" + recorder.nowMicros(), ""));
    feedClients.forEach(this::poll);
  }

  private void askEach(RecordingClient client, CallKind purpose, List<String> stories) {
    Parallel.forEach(
        stories,
        READS_AT_ONCE,
        story -> {
          if (!gaveUp
              && client.askWithRetries(purpose, story, RecordingClient.object()).wasUnavailable()) {
            giveUp(purpose + " of " + story);
          }
        });
  }

  private void poll(FeedClient feedClient) {
    if (!gaveUp && !feedClient.catchUp()) {
      giveUp("the feed");
    }
  }

  private void giveUp(String what) {
    gaveUp = true;
    recorder.incident(Guarantee.STAYS_UP, "in the end nobody serves " + what);
  }

  private Node next() {
    return nodes.get(turn.getAndIncrement() % nodes.size());
  }

  private static boolean isAnswer(int status) {
    return status == 200 || status == 404;
  }
}
