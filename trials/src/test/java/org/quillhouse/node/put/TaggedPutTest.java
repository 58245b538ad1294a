package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;

/// A PUT with `If-Match` should delete only words of the text that its tag names.
class TaggedPutTest {
  private static final String UNTAGGED = "words that the PUT deleted and the tagged text lacked";
  private static final String FIRST = "The jury finds him";
  private static final String TAGGED = FIRST + " innocent";

  private final Random random = new Random(0);
  private final Replica story = new Replica();
  private Instant now = Instant.parse("2031-05-01T12:00:00Z");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aPutDeletesNoWordsOfAnAbandonedOne(int abandonedAfter) {
    story.insert(new Author("ana", 1), 0, FIRST, 0);
    PutAttempt abandoned = put(FIRST, FIRST + " guilty");
    // Its plan is proposed after two steps, chosen after four, and sent after six.
    for (int step = 0; step < abandonedAfter; step++) {
      step(abandoned);
    }
    story.insert(new Author("eve", 1), FIRST.length(), " innocent", 0);
    assertThat(story.text()).isEqualTo(TAGGED);
    now = now.plus(PutAttempt.TIMEOUT.multipliedBy(2));

    PutAttempt next = put(TAGGED, TAGGED + " today");
    boolean hadGuilty = false;
    for (int steps = 0; !(step(next) instanceof PutAttempt.Outcome); steps++) {
      assertThat(steps).isLessThan(100);
      hadGuilty |= story.text().contains("guilty");
    }

    assertThat(hadGuilty && !story.text().contains("guilty")).as(UNTAGGED).isFalse();
  }

  private PutAttempt put(String tagged, String wanted) {
    var attempt =
        new PutAttempt("robot", Section.BODY, wanted, tagged::equals, _ -> {}, random, () -> now);
    attempt.setArrival(Arrival.at(now.toEpochMilli()));
    return attempt;
  }

  private PutAttempt.Step step(PutAttempt attempt) {
    PutAttempt.Step step = attempt.next(story);
    if (step instanceof PutAttempt.Write write) {
      var author = new Author("robot", random.nextLong());
      write.values().forEach(it -> story.setField(author, PutAttempt.FIELD, it, 0));
    } else if (step instanceof PutAttempt.Send send) {
      send.edits().forEach(story::apply);
    }
    return step;
  }
}
