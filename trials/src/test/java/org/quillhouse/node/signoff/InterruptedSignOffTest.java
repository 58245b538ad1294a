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
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

/// An outage begins when an attempt has passed its checks, and before it has published anything.
class InterruptedSignOffTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final Instant LATER = NOON.plusSeconds(600);

  private static final class Store implements SignOffStore {
    private final Map<String, List<Edit.SignOff>> stories = new HashMap<>();
    private final List<Runnable> unsaved = new ArrayList<>();
    private boolean isCutOff;

    @Override
    public List<Edit.SignOff> read(String story) {
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement) {
      if (isCutOff) {
        unsaved.add(() -> enter(story, statement));
        throw HttpProblem.notNow("It may or may not be saved.");
      }
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new ArrayList<>());
      edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, statement));
    }

    @Override
    public void announce(String story) {}
  }

  private final Store store = new Store();
  private final SignOffRequest request =
      new SignOffRequest(SignOffKind.RELEASE, NOON, null, new SignedText("AA", 0, 1, "00"), "");
  private boolean isArchived;

  @Test
  void aFirstAttemptThatIsTenMinutesOldIsRefused() throws Exception {
    assertThat(admitAt(LATER)).isEqualTo(422);
  }

  @Test
  void aRetryTenMinutesLaterGoesOut() throws Exception {
    assertThat(admitAt(NOON)).isEqualTo(200);

    assertThat(admitAt(LATER)).isEqualTo(200);
  }

  @Test
  void aRefusalStandsThoughAnEarlierAttemptsWriteIsSavedAfterIt() throws Exception {
    store.isCutOff = true;
    assertThat(admitAt(NOON)).isEqualTo(503);
    store.isCutOff = false;
    assertThat(admitAt(LATER)).isEqualTo(422);

    store.unsaved.forEach(Runnable::run);

    assertThat(admitAt(LATER)).isEqualTo(422);
  }

  @Test
  @KnownBug("the answer to a retry")
  void aRetryThatFailsAnotherCheckGetsAFinalAnswer() throws Exception {
    assertThat(admitAt(NOON)).isEqualTo(200);
    isArchived = true;

    assertThat(admitAt(LATER)).as("the answer to a retry").isNotEqualTo(503);
  }

  /// 200 if the attempt may publish.
  private int admitAt(Instant now) throws InterruptedException, CoreBusyException {
    try {
      new SignOffAttempts(store, "rates", "eve", request).admit(now, () -> check(now));
      return 200;
    } catch (HttpProblem problem) {
      return problem.status();
    }
  }

  private SignOffRecord check(Instant now) {
    if (isArchived) {
      throw new HttpProblem(403, "This story is archived.");
    }
    var proof = new VersionedText.Range(new TreeMap<>(), "x", null);
    return request.check("rates", "eve", new SignOffs(List.of()), proof, now);
  }
}
