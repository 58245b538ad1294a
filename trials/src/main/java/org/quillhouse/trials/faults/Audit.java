package org.quillhouse.trials.faults;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Checker;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Findings;
import org.quillhouse.trials.faults.check.Promise;

/// Reads stories from the servers while no laptop runs, since a laptop would hide a loss by sending
/// its edits again.
final class Audit {
  private static final int READS_AT_ONCE = 32;
  private static final int PATIENCE_SECONDS = 120;

  private final ClusterDirectory cluster;
  private final List<Node> nodes;
  private final Recorder recorder;
  private final AtomicInteger turn = new AtomicInteger();

  Audit(ClusterDirectory cluster, List<Node> nodes, Recorder recorder) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.recorder = recorder;
  }

  /// Checks a record and prints the verdict. Given a cluster, it first adds each story's last text.
  ///
  /// @return whether every promise held
  static boolean conclude(Path record, @Nullable ClusterDirectory cluster) {
    var checker = new Checker();
    Recorder.replay(record, checker::take);
    if (cluster != null) {
      try (var recorder = new Recorder(record)) {
        for (var last : new Audit(cluster, cluster.nodes(), recorder).lastTexts(checker)) {
          recorder.add(last);
          checker.take(last);
        }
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

  private Node next() {
    return nodes.get(turn.getAndIncrement() % nodes.size());
  }

  private static boolean isAnswer(int status) {
    return status == 200 || status == 404;
  }
}
