package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/// A first attempt is held up before its first write, while its editor's other sign-offs use up the
/// hour's room for embargoes.
class OvertakenSignOffTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");

  private final class Store implements SignOffStore {
    private final Map<String, List<Edit.SignOff>> stories = new HashMap<>();
    private boolean hasStalled;

    @Override
    public List<Edit.SignOff> read(String story) {
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement)
        throws InterruptedException, CoreBusyException {
      if (!hasStalled) {
        hasStalled = true;
        fillTheHourAndRetry();
      }
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new ArrayList<>());
      edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, statement));
    }

    @Override
    public void announce(String story) {}
  }

  private final Feed feed = new Feed(new Store());
  private final SignOffRecord rates = release("rates");
  private boolean isRetryRefused;

  @Test
  @KnownBug("refused and published")
  void aSignOffWhoseRetryWasRefusedDoesNotGoOut() throws InterruptedException, CoreBusyException {
    feed.publish(rates);

    boolean isPublished = feed.signOffsOf("rates").find(rates.id()).isPresent();
    assertThat(isRetryRefused && isPublished).as("refused and published").isFalse();
  }

  private void fillTheHourAndRetry() throws InterruptedException, CoreBusyException {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                feed.publish(release("%0128d".formatted(i)));
              }
            })
        .hasMessageContaining("too many embargoes");
    try {
      feed.publish(rates);
    } catch (HttpProblem _) {
      isRetryRefused = true;
    }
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
