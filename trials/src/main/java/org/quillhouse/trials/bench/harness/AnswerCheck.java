package org.quillhouse.trials.bench.harness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// Checks a run's answers, once nobody is typing. A wrong one throws a [BenchFailure].
///
/// A new laptop fetches each story. It must hold every step that was reported saved and no more,
/// and every open copy and each home's own copy must have its text.
public final class AnswerCheck {
  private static final String USER = "auditor";
  private static final int AT_ONCE = 48;
  private static final long TIMEOUT_SECONDS = 60;

  /// A story as it ought to be everywhere.
  private record Truth(String id, Version version, String text, List<Node> homes) {}

  private final Testbed testbed;
  private final Map<String, Map<String, Integer>> savedSteps = new TreeMap<>();
  private final List<Story> copies = new ArrayList<>();
  private final Map<String, Truth> truths = new HashMap<>();

  public AnswerCheck(Testbed testbed) {
    this.testbed = testbed;
  }

  public void expectSaved(String story, String user, int steps) {
    stepsIn(story).put(user, steps);
  }

  public void expectEqual(Story copy) {
    stepsIn(copy.id());
    copies.add(copy);
  }

  public void checkAll() {
    checkLaptops();
    checkHomes(testbed.cluster().nodes());
  }

  public void checkLaptops() {
    testbed.say("checking %,d copies of %,d stories".formatted(copies.size(), savedSteps.size()));
    Laptop auditor = testbed.start(USER, 0, new LaptopListener() {}).join();
    BoundedWaits.inParallel(savedSteps.keySet(), AT_ONCE, id -> fetch(auditor, id))
        .forEach(truth -> truths.put(truth.id(), truth));
    auditor.stop().join();
    BoundedWaits.inParallel(copies, AT_ONCE, this::check);
  }

  /// Returns once these nodes have the text of every story that they are home to.
  public void checkHomes(List<Node> nodes) {
    BoundedWaits.inParallel(
        truths.values(),
        AT_ONCE,
        truth -> {
          truth.homes().stream().filter(nodes::contains).forEach(home -> check(home, truth));
          return true;
        });
  }

  private Truth fetch(Laptop auditor, String id) {
    try (Story story = auditor.open(id).join()) {
      var truth = new Truth(id, story.version(), story.text(), testbed.cluster().homes(id));
      var steps = new HashMap<String, Integer>();
      truth.version().counts().forEach((by, count) -> steps.merge(by.user(), count, Integer::sum));
      stepsIn(id)
          .forEach((user, saved) -> {
            int found = steps.getOrDefault(user, 0);
            if (found != saved) {
              throw new BenchFailure(
                  "%s saved %d steps of %s, which has %d".formatted(user, saved, id, found));
            }
          });
      return truth;
    }
  }

  private boolean check(Story copy) {
    Truth truth = truths.get(copy.id());
    BoundedWaits.until(
        () -> truth != null && copy.version().equals(truth.version()),
        TIMEOUT_SECONDS,
        "a laptop has other edits of " + copy.id() + " than the cluster");
    if (truth == null || !copy.text().equals(truth.text())) {
      throw new BenchFailure("two copies of " + copy.id() + " have the same edits, and differ");
    }
    return true;
  }

  private void check(Node home, Truth truth) {
    BoundedWaits.until(
        () -> {
          Answer answer = testbed.cluster().localText(home, truth.id());
          return answer.status() == 404
              ? truth.version().isEmpty()
              : answer.status() == 200 && answer.body().equals(truth.text());
        },
        TIMEOUT_SECONDS,
        home.name() + "'s copy of " + truth.id() + " differs");
  }

  private Map<String, Integer> stepsIn(String story) {
    return savedSteps.computeIfAbsent(story, _ -> new HashMap<>());
  }
}
