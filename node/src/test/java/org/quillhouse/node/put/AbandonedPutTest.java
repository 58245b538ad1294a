package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Clock;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;

/// What a PUT that its script has given up on may still do.
class AbandonedPutTest {
  private static final String FIRST = "The jury finds him";
  private static final String RIGHT = FIRST + " innocent";

  private final Random random = new Random(0);
  private final Replica story = new Replica();
  private Instant now = Instant.parse("2031-05-01T12:00:00Z");

  AbandonedPutTest() {
    story.insert(new Author("ana", 1), 0, FIRST, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aPutOfTheHeadlineLeavesTheBodyAlone(int steps) {
    abandonGuiltyAfter(steps);

    assertThat(run(put(Section.HEADLINE, "Verdict in", _ -> true)))
        .isEqualTo(new PutAttempt.Done(true));

    assertThat(story.text()).isEqualTo(RIGHT);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aPutThatIsRefusedLeavesTheTextAlone(int steps) {
    abandonGuiltyAfter(steps);

    assertThat(run(put(Section.BODY, "Something else", FIRST::equals)))
        .isInstanceOf(PutAttempt.Conflict.class);

    assertThat(story.text()).isEqualTo(RIGHT);
  }

  @Test
  void aPutWithTheRightTagCancelsOneThatWasOnlyProposed() {
    PutAttempt guilty = abandonGuiltyAfter(2);
    assertThat(guilty.owesItsEdits()).isFalse();
    PutAttempt next = put(Section.BODY, RIGHT + " today", RIGHT::equals);

    assertThat(run(next)).isInstanceOf(PutAttempt.Wait.class);
    assertThat(story.text()).isEqualTo(RIGHT);

    now = now.plusSeconds(32);
    assertThat(run(next)).isEqualTo(new PutAttempt.Done(true));
    assertThat(run(guilty)).isInstanceOf(PutAttempt.Conflict.class);
    assertThat(story.text()).isEqualTo(RIGHT + " today");
  }

  @Test
  void oneThatWasChosenIsWaitedForAndThenFinishedAndItsWordsAreNotReplacedUnseen() {
    assertThat(abandonGuiltyAfter(4).owesItsEdits()).isTrue();
    PutAttempt next = put(Section.BODY, RIGHT + " today", RIGHT::equals);

    assertThat(run(next)).isInstanceOf(PutAttempt.Wait.class);
    assertThat(story.text()).isEqualTo(RIGHT);

    now = now.plusSeconds(32);
    assertThat(run(next)).isInstanceOf(PutAttempt.Overtaken.class);
    String merged = story.text();
    assertThat(merged).contains("guilty", "innocent").doesNotContain("today");
    assertThat(run(put(Section.BODY, RIGHT + " today", merged::equals)))
        .isEqualTo(new PutAttempt.Done(true));
    assertThat(story.text()).isEqualTo(RIGHT + " today");
  }

  @Test
  void aPutThatWasHeldUpDoesNotReplaceALaterOne() {
    PutAttempt heldUp = put(Section.BODY, FIRST + " guilty", _ -> true);
    now = now.plusSeconds(1);
    run(put(Section.BODY, RIGHT, _ -> true));

    assertThat(run(heldUp)).isInstanceOf(PutAttempt.Overtaken.class);

    assertThat(story.text()).isEqualTo(RIGHT);
  }

  @Test
  void norALaterOneWhoseNodeHadJustStalledToo() {
    PutAttempt heldUp = put(Section.BODY, FIRST + " guilty", _ -> true);
    now = now.plusSeconds(1);
    long readMillis = now.toEpochMilli();
    PutAttempt later = put(Section.BODY, RIGHT, _ -> true);
    later.setArrival(new Arrival(readMillis - 5_000, readMillis - 1_500, readMillis));
    run(later);

    assertThat(run(heldUp)).isInstanceOf(PutAttempt.Overtaken.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5_000})
  void norOneThatCameJustAsItReachedItsNodeFromTheBalancer(int heldMillis) {
    long readMillis = now.toEpochMilli();
    assertDoesNotReplaceOneThatComesJustAfter(
        Arrival.at(readMillis).sentBy(readMillis - heldMillis));
  }

  @Test
  void norOneThatCameJustAsItsNodeWoke() {
    long readMillis = now.toEpochMilli();
    assertDoesNotReplaceOneThatComesJustAfter(
        new Arrival(readMillis - 5_000, readMillis, readMillis));
  }

  private void assertDoesNotReplaceOneThatComesJustAfter(Arrival arrival) {
    PutAttempt heldUp = put(Section.BODY, FIRST + " guilty", _ -> true);
    heldUp.setArrival(arrival);
    now = now.plusMillis(100);
    run(put(Section.BODY, RIGHT, _ -> true));

    assertThat(run(heldUp)).isInstanceOf(PutAttempt.Overtaken.class);

    assertThat(story.text()).isEqualTo(RIGHT);
  }

  @Test
  void aPutIsNotRefusedWhileAnotherNodeMayStillChooseItsPlan() {
    var other = new Author("robot", 1);
    var emptyLog = new PutLog(story.history(), "robot", Section.BODY, new PutMemory("", _ -> {}));
    PutAttempt guilty = abandonGuiltyAfter(2);
    // Two more PUTs of this user: one has seen that plan alone, and one has not seen it.
    String slowVote =
        new PutLog(story.history(), "robot", Section.BODY, new PutMemory("", _ -> {})).nextVote();
    emptyLog
        .proposalOfNoChange("1", false, now.toEpochMilli())
        .forEach(it -> story.setField(other, PutAttempt.FIELD, it, 0));

    PutAttempt.Step answer = run(guilty);
    story.setField(other, PutAttempt.FIELD, slowVote, 0);
    now = now.plusSeconds(32);
    run(put(Section.BODY, RIGHT + " today", RIGHT::equals));

    assertThat(story.text()).contains("guilty");
    assertThat(answer).isInstanceOf(PutAttempt.Overtaken.class);
  }

  @Test
  void aPutThatTimedOutAtAnyStepIsRepeatedWithoutWaiting() {
    for (int steps = 0; steps <= 6; steps++) {
      String before = story.text();
      String wanted = before + " " + steps;
      PutAttempt timedOut = put(Section.BODY, wanted, before::equals);
      for (int step = 0; step < steps; step++) {
        step(timedOut);
      }
      now = now.plusSeconds(1);

      assertThat(run(put(Section.BODY, wanted, before::equals)))
          .isInstanceOf(PutAttempt.Done.class);
      assertThat(story.text()).isEqualTo(wanted);
    }
  }

  @Test
  void aPutThatWasMadeAfterAStallOvertakesNoneThatIsReadLater() {
    long wokeMillis = now.toEpochMilli();
    now = now.plusMillis(500);
    run(put(Section.BODY, FIRST + " guilty", _ -> true));
    PutAttempt next = put(Section.BODY, RIGHT, _ -> true);
    next.setArrival(new Arrival(wokeMillis - 5_000, wokeMillis, now.toEpochMilli()));

    assertThat(run(next)).isEqualTo(new PutAttempt.Done(true));
  }

  @Test
  void aNodeWhoseClockIsAheadKeepsNoOtherFromTakingAPut() {
    now = now.plusSeconds(3_600);
    run(put(Section.BODY, FIRST + " guilty", _ -> true));
    now = now.minusSeconds(3_600);

    assertThat(run(put(Section.BODY, RIGHT, _ -> true))).isEqualTo(new PutAttempt.Done(true));
  }

  @Test
  void whatANodeReadsJustAfterAStallMayBeAsOldAsTheStall() {
    var samples = new ArrayDeque<Runnable>();
    var watch =
        new StallWatch(
            new Clock() {
              @Override
              public long nowMillis() {
                return 0;
              }

              @Override
              public long epochMillis() {
                return now.toEpochMilli();
              }

              @Override
              public void schedule(long delayMillis, Runnable task) {
                samples.add(task);
              }
            });
    watch.keepSampling();
    long beganMillis = now.toEpochMilli();

    now = now.plusSeconds(20);
    for (int sample = 0; sample < 10; sample++) {
      samples.remove().run();
      assertThat(watch.arrivalNow().earliestMillis()).isEqualTo(beganMillis);
      now = now.plusMillis(200);
    }

    assertThat(watch.arrivalNow().earliestMillis()).isEqualTo(now.toEpochMilli());
  }

  /// After two steps its plan is proposed, and after four it is chosen. Then an editor types.
  private PutAttempt abandonGuiltyAfter(int steps) {
    PutAttempt guilty = put(Section.BODY, FIRST + " guilty", FIRST::equals);
    for (int step = 0; step < steps; step++) {
      step(guilty);
    }
    story.insert(new Author("eve", 1), FIRST.length(), " innocent", 0);
    return guilty;
  }

  private PutAttempt put(Section section, String wanted, Predicate<String> mayReplace) {
    var attempt = new PutAttempt("robot", section, wanted, mayReplace, _ -> {}, random, () -> now);
    attempt.setArrival(Arrival.at(now.toEpochMilli()));
    return attempt;
  }

  private PutAttempt.Step run(PutAttempt attempt) {
    PutAttempt.Step step;
    int steps = 0;
    do {
      assertThat(++steps).isLessThan(100);
      step = step(attempt);
    } while (!(step instanceof PutAttempt.Outcome || step instanceof PutAttempt.Wait));
    return step;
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
