package org.quillhouse.trials.faults;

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
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Findings;
import org.quillhouse.trials.faults.check.Promise;
import org.quillhouse.trials.faults.check.Purpose;

/// Reads stories from the servers while no laptop runs, since a laptop would hide a loss by sending
/// its edits again.
final class Audit {
  private static final int READS_AT_ONCE = 32;
  private static final int PATIENCE_SECONDS = 120;

  private final ClusterDirectory cluster;
  private final List<Node> nodes;
  private final Recorder recorder;
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean gaveUp;

  Audit(ClusterDirectory cluster, List<Node> nodes, Recorder recorder) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.recorder = recorder;
  }

  /// Checks a record and prints the verdict. Given a cluster, it first adds what that holds in the
  /// end.
  ///
  /// @return whether every promise held
  static boolean conclude(Path record, @Nullable ClusterDirectory cluster) {
    var checker = new Checker();
    Recorder.replay(record, checker::take);
    if (cluster != null) {
      try (var recorder = new Recorder(record, checker::take)) {
        var audit = new Audit(cluster, cluster.nodes(), recorder);
        audit.lastTexts(checker).forEach(recorder::add);
        audit.askTheRest(checker);
      }
    }
    Findings findings = checker.verdict();
    System.out.println(checker.costs());
    System.out.println(findings);
    boolean held = findings.brokenPromises().isEmpty();
    System.out.println(held ? "Every promise held." : "Broken: " + findings.brokenPromises());
    return held;
  }

  /// Reads each story until some node answers, on record.
  void read(List<String> stories) {
    long deadlineMicros = recorder.after(PATIENCE_SECONDS);
    Together.forEach(
        stories,
        READS_AT_ONCE,
        story -> {
          while (!isAnswer(FeedRobots.read(cluster, next(), story, recorder).status())) {
            if (recorder.nowMicros() > deadlineMicros) {
              recorder.add(new Entry.Incident(Promise.STAYS_UP, "nobody serves " + story));
              return;
            }
            recorder.sleep(0.2);
          }
        });
  }

  private List<Entry.LastText> lastTexts(Checker checker) {
    long deadlineMicros = recorder.after(PATIENCE_SECONDS);
    var texts = new ConcurrentLinkedQueue<Entry.LastText>();
    Together.forEach(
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
          texts.add(new Entry.LastText(story, answer.status() == 200 ? answer.body() : null));
        });
    return List.copyOf(texts);
  }

  /// A sign-off that got no answer may take effect when the feed is read, so the feed is read both
  /// before and after the stories: by each wire system from where it was, and by a new one.
  private void askTheRest(Checker checker) {
    var caller = new Caller(cluster, recorder, cluster.adminToken(), this::next, Supplier::get);
    askEach(caller, Purpose.PROOF, checker.storiesWithFields());
    askEach(caller, Purpose.PUT_TEXT, checker.storiesPut());
    var systems = new ArrayList<WireSystem>();
    Caller customer = caller.as(cluster.token("wire", "wire"));
    checker
        .cursors()
        .forEach((name, cursor) -> systems.add(new WireSystem(customer, name, cursor)));
    systems.forEach(this::poll);
    askEach(caller, Purpose.SIGN_OFFS, checker.storiesSignedOff());
    systems.add(new WireSystem(customer, "newcomer-" + recorder.nowMicros(), ""));
    systems.forEach(this::poll);
  }

  private void askEach(Caller caller, Purpose purpose, List<String> stories) {
    Together.forEach(
        stories,
        READS_AT_ONCE,
        story -> {
          if (!gaveUp && caller.insist(purpose, story, Caller.object()).wasPutOff()) {
            giveUp(purpose + " of " + story);
          }
        });
  }

  private void poll(WireSystem system) {
    if (!gaveUp && !system.catchUp()) {
      giveUp("the feed");
    }
  }

  private void giveUp(String what) {
    gaveUp = true;
    recorder.incident(Promise.STAYS_UP, "in the end nobody serves " + what);
  }

  private Node next() {
    return nodes.get(turn.getAndIncrement() % nodes.size());
  }

  private static boolean isAnswer(int status) {
    return status == 200 || status == 404;
  }
}
