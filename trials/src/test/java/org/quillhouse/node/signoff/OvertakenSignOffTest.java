package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// A first attempt is held up before one of its writes, while its editor's other sign-offs use up
/// the hour's room for embargoes.
class OvertakenSignOffTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");

  private final class Store implements SignOffStore {
    private final Map<String, List<Edit.SignOff>> stories = new HashMap<>();
    private int writes;

    @Override
    public List<Edit.SignOff> read(String story) {
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement)
        throws InterruptedException, CoreBusyException {
      if (++writes == stalledWrite) {
        fillTheHourAndRetry();
      }
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new ArrayList<>());
      edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, statement));
    }

    @Override
    public void announce(String story) {}
  }

  private final Store store = new Store();
  private final Feed feed = new Feed(store);
  private final SignOffRecord rates = release("rates");
  private int stalledWrite;
  private int retryStatus;

  @ParameterizedTest
  @CsvSource({"1, 422, 422", "2, 422, 503", "3, 200, 200", "4, 200, 200"})
  void aSignOffWhoseRetryWasRefusedDoesNotGoOut(int stalledWrite, int toRetry, int toFirst)
      throws InterruptedException, CoreBusyException {
    this.stalledWrite = stalledWrite;

    int firstStatus = attempt();

    boolean isPublished = feed.signOffsOf("rates").find(rates.id()).isPresent();
    assertThat(retryStatus == 422 && isPublished).as("refused and published").isFalse();
    assertThat(List.of(retryStatus, firstStatus)).containsExactly(toRetry, toFirst);
    assertThat(isPublished).isEqualTo(firstStatus == 200);
  }

  private void fillTheHourAndRetry() throws InterruptedException, CoreBusyException {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                feed.publish(checked(release("%0128d".formatted(i))));
              }
            })
        .hasMessageContaining("too many embargoes");
    retryStatus = attempt();
  }

  private int attempt() throws InterruptedException, CoreBusyException {
    var request = new SignOffRequest(SignOffKind.RELEASE, NOON, null, rates.words(), "");
    try {
      feed.publish(
          new SignOffAttempts(store, feed, "rates", rates.by(), request)
              .admit(NOON, () -> checked(rates)));
      return 200;
    } catch (HttpProblem problem) {
      return problem.status();
    }
  }

  private SignOffRecord checked(SignOffRecord signOff)
      throws InterruptedException, CoreBusyException {
    feed.checkRoom(signOff);
    return signOff;
  }

  private static SignOffRecord release(String story) {
    var fields = new TreeMap<>(Map.of("embargo", NOON.plusSeconds(60).toString()));
    var words = new SignedText("AA", 0, 1, "00");
    return new SignOffRecord(
        1,
        story,
        "e".repeat(128),
        NOON,
        SignOffKind.RELEASE,
        null,
        null,
        1,
        words,
        fields,
        "",
        null,
        null);
  }
}
