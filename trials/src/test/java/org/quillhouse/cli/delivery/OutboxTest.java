package org.quillhouse.cli.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.delivery.DeliveryProgress.Checkpoint;
import org.quillhouse.node.signoff.FeedRoutes.Push;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.trials.KnownBug;

class OutboxTest {
  private final Outbox outbox = new Outbox();
  private long nowMillis;

  @Test
  void anItemThatIsRefusedHoldsUpNoOtherAndGivesWayToItsCorrection() {
    Push tooLong = owe("results", 1, SignOffKind.RELEASE);
    owe("results", 2, SignOffKind.CORRECTION);
    Push other = owe("weather", 1, SignOffKind.RELEASE);
    var refusal = new Outcome.Failed(Outcome.Fault.REFUSED, "413", 0);

    assertThat(attempt(refusal).push()).isEqualTo(tooLong);
    assertThat(attempt(new Outcome.Taken()).push()).isEqualTo(other);
    assertThat(Stream.generate(() -> attempt(refusal).givesWay()).limit(3))
        .containsExactly(false, false, true);
  }

  @Test
  void aCorrectionGivesWayToLaterWordsOnlyAfterHalfAMinuteOfRefusals() {
    owe("toll", 2, SignOffKind.CORRECTION);
    owe("toll", 3, SignOffKind.UPDATE);

    while (!attempt(new Outcome.Failed(Outcome.Fault.REFUSED, "500", 0)).givesWay()) {
      assertThat(nowMillis).isLessThan(40_000);
    }

    assertThat(nowMillis).isGreaterThan(30_000);
  }

  @Test
  void aCustomerThatRefusesEverythingLosesNoCorrection() {
    for (String story : List.of("toll", "verdict")) {
      owe(story, 2, SignOffKind.CORRECTION);
      owe(story, 3, SignOffKind.UPDATE);
    }

    assertThat(
            Stream.generate(() -> attempt(new Outcome.Failed(Outcome.Fault.REFUSED, "401", 0)))
                .limit(1_000))
        .noneMatch(Outbox.Attempt::givesWay);
  }

  @Test
  void twoRefusedCorrectionsGiveWayToTheNextCorrectionOfEach() {
    for (String story : List.of("toll", "verdict")) {
      owe(story, 2, SignOffKind.CORRECTION);
      owe(story, 3, SignOffKind.CORRECTION);
    }
    var refusal = new Outcome.Failed(Outcome.Fault.REFUSED, "400", 0);

    assertThat(Stream.generate(() -> attempt(refusal)).limit(6))
        .noneMatch(Outbox.Attempt::givesWay);
    assertThat(Stream.generate(() -> attempt(refusal)).limit(2)).allMatch(Outbox.Attempt::givesWay);
  }

  @Test
  void aRefusedCorrectionHoldsUpNoHold() {
    owe("toll", 2, SignOffKind.CORRECTION);
    owe("toll", 3, SignOffKind.HOLD);
    var refusal = new Outcome.Failed(Outcome.Fault.REFUSED, "500", 0);

    assertThat(Stream.generate(() -> attempt(refusal).givesWay()).limit(4))
        .containsExactly(false, false, false, true);
  }

  @Test
  void aCustomerThatIsDownLosesNoRevision() {
    owe("toll", 1, SignOffKind.RELEASE);
    owe("toll", 2, SignOffKind.CORRECTION);

    assertThat(
            Stream.generate(() -> attempt(new Outcome.Failed(Outcome.Fault.BUSY, "503", 0)))
                .limit(20))
        .noneMatch(Outbox.Attempt::givesWay);
  }

  @Test
  void aKillPassesASlowUploadAndAllWordsThatWait() {
    owe("results", 1, SignOffKind.RELEASE);
    assertThat(outbox.begin(0)).isPresent();
    owe("weather", 1, SignOffKind.RELEASE);
    Push kill = owe("libel", 2, SignOffKind.KILL);

    assertThat(outbox.begin(250).map(Outbox.Attempt::push)).contains(kill);
  }

  @Test
  void aKillThatIsAlwaysToBeTriedLaterHoldsUpNoWords() {
    owe("libel", 2, SignOffKind.KILL);
    Push words = owe("weather", 1, SignOffKind.RELEASE);

    attempt(new Outcome.Failed(Outcome.Fault.BUSY, "503", 5_000));

    assertThat(attempt(new Outcome.Taken()).push()).isEqualTo(words);
  }

  @Test
  void aKillThatFailedWaitsForOneItemOfABacklog() {
    IntStream.range(0, 10).forEach(it -> owe("result" + it, 1, SignOffKind.RELEASE));
    Push kill = owe("libel", 2, SignOffKind.KILL);

    attempt(new Outcome.Failed(Outcome.Fault.UNREACHED, "down", 0));
    attempt(new Outcome.Taken());

    assertThat(attempt(new Outcome.Taken()).push()).isEqualTo(kill);
  }

  @Test
  void wordsThatAlwaysGet504GiveWayToTheirHoldThoughNothingElseIsSent() {
    owe("results", 2, SignOffKind.UPDATE);
    owe("results", 3, SignOffKind.HOLD);

    assertThat(
            Stream.generate(() -> attempt(new Outcome.Failed(Outcome.Fault.TIMED_OUT, "504", 0)))
                .limit(100))
        .as("attempts that let the hold pass")
        .anyMatch(Outbox.Attempt::givesWay);
  }

  @Test
  void aCheckpointMovesOnWhileMuchIsStillOwed() {
    var checkpoints = new Checkpoints(outbox::owes);
    for (int page = 1; page <= 100; page++) {
      checkpoints.add(
          new Checkpoint(
              new FeedPlace("after " + page, Instant.EPOCH),
              List.of(owe("result" + page, 1, SignOffKind.RELEASE))));
    }

    Push refused = attempt(new Outcome.Failed(Outcome.Fault.REFUSED, "413", 0)).push();
    IntStream.range(0, 49).forEach(_ -> attempt(new Outcome.Taken()));

    Checkpoint latest = checkpoints.latest().orElseThrow();
    assertThat(latest.place().cursor()).isEqualTo("after 57");
    assertThat(latest.owed()).hasSize(8).contains(refused);
  }

  @Test
  @KnownBug("the saved place")
  void theSavedPlaceMovesPastNineItemsThatAreAlwaysRefused() {
    var checkpoints = new Checkpoints(outbox::owes);
    for (int page = 1; page <= 100; page++) {
      List<Push> refused =
          page <= 9 ? List.of(owe("result" + page, 1, SignOffKind.RELEASE)) : List.of();
      checkpoints.add(new Checkpoint(new FeedPlace("after " + page, Instant.EPOCH), refused));
    }

    assertThat(checkpoints.latest().orElseThrow().place().cursor())
        .as("the saved place")
        .isEqualTo("after 100");
  }

  @Test
  void retryAfterIsObeyedForUpToFiveSeconds() {
    owe("toll", 1, SignOffKind.RELEASE);
    attempt(new Outcome.Failed(Outcome.Fault.BUSY, "429", 3_600_000));

    assertThat(outbox.begin(4_999)).isEmpty();
    assertThat(outbox.begin(5_000)).isPresent();
  }

  @Test
  void aRevisionThatGivesWayIsOwedUntilTheLaterOneIsTaken() {
    Push correction = owe("toll", 2, SignOffKind.CORRECTION);
    var boughtSince = new Push("toll3", "toll", "toll", 3, SignOffKind.UPDATE, Set.of());

    attempt(new Outcome.LeftOut(Optional.of(boughtSince)));

    assertThat(outbox.owes(correction)).isTrue();
    assertThat(attempt(new Outcome.Taken()).push()).isEqualTo(boughtSince);
    assertThat(outbox.owes(correction)).isFalse();
  }

  private Push owe(String story, int revision, SignOffKind kind) {
    var push = new Push(story + revision, story, story, revision, kind, Set.of());
    outbox.add(push, nowMillis);
    return push;
  }

  private Outbox.Attempt attempt(Outcome outcome) {
    Outbox.Attempt attempt = outbox.begin(nowMillis).orElseThrow();
    outbox.end(attempt.push(), outcome, nowMillis);
    nowMillis += Outbox.LONGEST_RETRY_MILLIS;
    return attempt;
  }
}
