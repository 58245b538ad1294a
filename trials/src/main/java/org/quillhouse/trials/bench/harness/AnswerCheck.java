package org.quillhouse.trials.bench.harness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.bench.light.CopyDigest;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// Checks a run's answers, once nobody is typing. A wrong one throws a [BenchFailure].
///
/// A new laptop fetches each story. It must hold every step that was reported saved and no more,
/// and every open copy and each home's own copy must have its text. A light laptop's copy has no
/// text, so its steps must have the same checksum.
public final class AnswerCheck {
  private static final String USER = "auditor-";
  private static final int AT_ONCE = 48;

  /// A node loads only so many stories at once for one user.
  private static final int AUDITORS = 8;

  private static final long TIMEOUT_SECONDS = 60;

  /// A story as it ought to be everywhere.
  private record Expected(String id, Version version, String text, List<Node> homes) {}

  private final Testbed testbed;
  private final Map<String, Map<String, Integer>> savedSteps = new TreeMap<>();
  private final List<Story> copies = new ArrayList<>();
  private final Map<String, Set<CopyDigest>> digests = new HashMap<>();
  private final Map<String, Expected> expectedByStory = new HashMap<>();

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

  public void expectDigest(String story, CopyDigest digest) {
    stepsIn(story);
    digests.computeIfAbsent(story, _ -> new HashSet<>()).add(digest);
  }

  public void checkAll() {
    checkLaptops();
    checkHomes(testbed.cluster().nodes());
  }

  public void checkLaptops() {
    testbed.say("checking the copies of %,d stories".formatted(savedSteps.size()));
    int first = AUDITORS * testbed.barrier().index();
    List<Laptop> auditors =
        BoundedWaits.forEach(
            IntStream.range(first, first + AUDITORS).boxed().toList(),
            AUDITORS,
            number -> testbed.start(USER + number, number, new LaptopListener() {}));
    BoundedWaits.inParallel(
            savedSteps.keySet(),
            AT_ONCE,
            id -> fetch(auditors.get(Math.floorMod(id.hashCode(), AUDITORS)), id))
        .forEach(expected -> expectedByStory.put(expected.id(), expected));
    auditors.forEach(auditor -> auditor.stop().join());
    BoundedWaits.inParallel(copies, AT_ONCE, this::check);
  }

  /// Returns once these nodes have the text of every story that they are home to.
  public void checkHomes(List<Node> nodes) {
    BoundedWaits.inParallel(
        expectedByStory.values(),
        AT_ONCE,
        expected -> {
          expected.homes().stream().filter(nodes::contains).forEach(home -> check(home, expected));
          return true;
        });
  }

  private Expected fetch(Laptop auditor, String id) {
    try (Story story = auditor.open(id).join()) {
      var expected = new Expected(id, story.version(), story.text(), testbed.cluster().homes(id));
      var steps = new HashMap<String, Integer>();
      expected
          .version()
          .counts()
          .forEach((by, count) -> steps.merge(by.user(), count, Integer::sum));
      stepsIn(id)
          .forEach((user, saved) -> {
            int found = steps.getOrDefault(user, 0);
            if (found != saved) {
              throw new BenchFailure(
                  "%s saved %d steps of %s, which has %d".formatted(user, saved, id, found));
            }
          });
      for (CopyDigest digest : digests.getOrDefault(id, Set.of())) {
        if (!expected.version().covers(digest.version())
            || !digest.equals(
                story.read(copy -> CopyDigest.of(copy.history(), digest.version())))) {
          throw new BenchFailure("a light laptop has other keys of " + id + " than the cluster");
        }
      }
      return expected;
    }
  }

  private boolean check(Story copy) {
    Expected expected = expectedByStory.get(copy.id());
    BoundedWaits.until(
        () -> expected != null && copy.version().equals(expected.version()),
        TIMEOUT_SECONDS,
        "a laptop has other edits of " + copy.id() + " than the cluster");
    if (expected == null || !copy.text().equals(expected.text())) {
      throw new BenchFailure("two copies of " + copy.id() + " have the same edits, and differ");
    }
    return true;
  }

  private void check(Node home, Expected expected) {
    BoundedWaits.until(
        () -> {
          Answer answer = testbed.cluster().localText(home, expected.id());
          return answer.status() == 404
              ? expected.version().isEmpty()
              : answer.status() == 200 && answer.body().equals(expected.text());
        },
        TIMEOUT_SECONDS,
        home.name() + "'s copy of " + expected.id() + " differs");
  }

  private Map<String, Integer> stepsIn(String story) {
    return savedSteps.computeIfAbsent(story, _ -> new HashMap<>());
  }
}
