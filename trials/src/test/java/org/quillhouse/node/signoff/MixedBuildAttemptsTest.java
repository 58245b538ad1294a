package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

/// During an upgrade, one request to a successor is refused by a node of one build, and would then
/// pass the checks on a node of the other. The earlier build keeps attempts under the id in the
/// URL.
final class MixedBuildAttemptsTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final SignOffRequest REQUEST =
      new SignOffRequest(SignOffKind.RELEASE, NOON, null, new SignedText("AA", 0, 1, "00"), "");

  private static final class Store implements SignOffStore {
    private final Map<String, List<Edit.SignOff>> stories = new HashMap<>();

    @Override
    public List<Edit.SignOff> read(String story) {
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement) {
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new ArrayList<>());
      edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, statement));
    }

    @Override
    public void announce(String story) {}
  }

  private final Store store = new Store();
  private final Feed feed = new Feed(store);

  @Test
  void theEarlierBuildsRefusalStandsOnALaterNode() throws Exception {
    assertThat(statusOf(onAnEarlierNode(), /* passes= */ false)).isEqualTo(422);

    assertThat(statusOf(onALaterNode(), /* passes= */ true)).isEqualTo(422);
  }

  @Test
  @KnownBug("the answer to the retry")
  void soDoesTheLaterBuildsOnAnEarlierNode() throws Exception {
    assertThat(statusOf(onALaterNode(), /* passes= */ false)).isEqualTo(422);

    assertThat(statusOf(onAnEarlierNode(), /* passes= */ true))
        .as("the answer to the retry")
        .isEqualTo(422);
  }

  private SignOffAttempts onAnEarlierNode() {
    return new SignOffAttempts(store, feed, "rates.2", "eve", REQUEST);
  }

  private SignOffAttempts onALaterNode() throws InterruptedException, CoreBusyException {
    return SignOffAttempts.inLine(store, feed, "rates", "rates.2", "eve", REQUEST);
  }

  private static int statusOf(SignOffAttempts attempts, boolean passes)
      throws InterruptedException, CoreBusyException {
    try {
      attempts.admit(NOON, () -> check(passes));
      return 200;
    } catch (HttpProblem problem) {
      return problem.status();
    }
  }

  private static SignOffRecord check(boolean passes) {
    if (!passes) {
      throw new HttpProblem(422, "The story is full.");
    }
    return new SignOffRecord(
        1,
        "rates",
        "eve",
        NOON,
        SignOffKind.RELEASE,
        null,
        null,
        1,
        REQUEST.words(),
        new TreeMap<>(),
        "",
        null,
        null);
  }
}
