package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;

/// PUTs without `If-Match` that a script has given up on, behind a proxy that keeps its connection
/// to the node open. `AbandonedPutTest` and `RepeatedPutTest` have more cases.
class LatePutTest {
  private static final String LAST = "the text that was put last";

  private final Random random = new Random(0);
  private final Replica story = new Replica();
  private Instant now = Instant.parse("2031-05-01T12:00:00Z");

  @Test
  void aStalledPutDoesNotReplaceALaterOneThatChangedNothing() {
    run(arrive("Not guilty"));
    PutAttempt stalled = arrive("Guilty");
    run(arrive("Not guilty"));

    run(stalled);

    assertThat(story.text()).as(LAST).isEqualTo("Not guilty");
  }

  @Test
  void norDoesOneThatWasHeldUpAfterABalancerHadIt() {
    long sentMillis = now.toEpochMilli();
    var heldUp = new PutAttempt("robot", "Guilty", random, () -> now);
    run(arrive("Not guilty"));

    now = now.plusSeconds(5);
    heldUp.setArrival(Arrival.at(now.toEpochMilli()).sentBy(sentMillis));
    run(heldUp);

    assertThat(story.text()).as(LAST).isEqualTo("Not guilty");
  }

  /// With no time on it, it is the same to the cluster as a new PUT, which must replace the text.
  @Test
  @KnownBug(LAST)
  void aPutThatWasHeldUpBeforeItsNodeDoesNotReplaceALaterOne() {
    var heldUp = new PutAttempt("robot", "Guilty", random, () -> now);
    run(arrive("Not guilty"));

    now = now.plusSeconds(5);
    heldUp.setArrival(Arrival.at(now.toEpochMilli()));
    run(heldUp);

    assertThat(story.text()).as(LAST).isEqualTo("Not guilty");
  }

  private PutAttempt arrive(String text) {
    now = now.plusSeconds(5);
    var attempt = new PutAttempt("robot", text, random, () -> now);
    attempt.setArrival(Arrival.at(now.toEpochMilli()));
    return attempt;
  }

  private void run(PutAttempt attempt) {
    PutAttempt.Step step;
    do {
      step = attempt.next(story);
      if (step instanceof PutAttempt.Write write) {
        var author = new Author("robot", random.nextLong());
        write.values().forEach(it -> story.setField(author, PutAttempt.FIELD, it, 0));
      } else if (step instanceof PutAttempt.Send send) {
        send.edits().forEach(story::apply);
      }
    } while (!(step instanceof PutAttempt.Outcome));
  }
}
