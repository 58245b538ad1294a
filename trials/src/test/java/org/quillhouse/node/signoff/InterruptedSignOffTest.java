package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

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
  private SignOffRequest request = request(SignOffKind.RELEASE, NOON, null);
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
  void anOverdueReleaseStaysOffTheWireOnceTheStoryHasBeenSignedOffAgain() throws Exception {
    assertThat(admitAt(NOON)).isEqualTo(200);
    publish(request(SignOffKind.RELEASE, NOON.plusSeconds(60), null));

    assertThat(admitAt(LATER)).isNotEqualTo(200);
  }

  @Test
  void anOverdueCorrectionStaysOffTheWireOnceItsItemIsKilled() throws Exception {
    String release = publish(request(SignOffKind.RELEASE, NOON.minusSeconds(60), null));
    request = request(SignOffKind.CORRECTION, NOON, release);
    assertThat(admitAt(NOON)).isEqualTo(200);
    assertThat(admitAt(LATER)).as("while nothing has crossed it").isEqualTo(200);
    // By a clock that is behind.
    publish(request(SignOffKind.KILL, NOON.minusSeconds(1), release));

    assertThat(admitAt(LATER)).isNotEqualTo(200);
  }

  @Test
  void anOverdueKillGoesOutWhateverHasCrossedIt() throws Exception {
    String release = publish(request(SignOffKind.RELEASE, NOON.minusSeconds(60), null));
    request = request(SignOffKind.KILL, NOON, release);
    assertThat(admitAt(NOON)).isEqualTo(200);
    publish(request(SignOffKind.CORRECTION, NOON.plusSeconds(60), release));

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
  void aRetryThatFailsAnotherCheckGetsAFinalAnswer() throws Exception {
    assertThat(admitAt(NOON)).isEqualTo(200);
    isArchived = true;

    assertThat(admitAt(LATER)).as("the answer to a retry").isNotEqualTo(503);
  }

  /// 200 if the attempt may publish.
  private int admitAt(Instant now) throws InterruptedException, CoreBusyException {
    try {
      new SignOffAttempts(store, new Feed(store), "rates", "eve", request)
          .admit(now, () -> check(request, now));
      return 200;
    } catch (HttpProblem problem) {
      return problem.status();
    }
  }

  private static SignOffRequest request(
      SignOffKind kind, Instant signedAt, @Nullable String follows) {
    SignedText words = kind.hasWords() ? new SignedText("AA", 0, 1, "00") : null;
    return new SignOffRequest(kind, signedAt, follows, words, "");
  }

  /// Returns its id.
  private String publish(SignOffRequest other) {
    SignOffRecord signOff = check(other, NOON);
    store.enter(SignOffs.storedAs("rates"), signOff.encode());
    return signOff.id();
  }

  private SignOffRecord check(SignOffRequest asked, Instant now) {
    if (isArchived) {
      throw new HttpProblem(403, "This story is archived.");
    }
    var proof = asked.words() == null ? null : new VersionedText.Range(new TreeMap<>(), "x", null);
    var signOffs = new SignOffs(store.read(SignOffs.storedAs("rates")));
    return asked.check("rates", "eve", signOffs, proof, now);
  }
}
