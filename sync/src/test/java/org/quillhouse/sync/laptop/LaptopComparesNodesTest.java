package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;

/// What a laptop does with its standby. It reads from a1, and the story's homes are a2, b2 and c2.
class LaptopComparesNodesTest {
  private final LaptopFixture fixture = new LaptopFixture(1);
  private final OpenStory story = fixture.open(fixture.start(false), "budget");
  private final Call current = fixture.calls.getFirst();
  private final Call standby = fixture.awaitStandby();

  @BeforeEach
  void answerThePings() {
    hearHeartbeats();
  }

  @Test
  void theStandbyIsTheFirstHomeInAnotherRackAndIsNotAskedForEdits() {
    story.here(new byte[] {1});

    assertThat(standby.node).isEqualTo("b2");
    assertThat(standby.heard)
        .filteredOn(Request.OnSubscription.class::isInstance)
        .containsExactly(new Request.Watch(1, "budget"));
  }

  @Test
  void aWatcherMovesWhenTheStandbyHasBeenAheadForFortyMilliseconds() {
    standby.say(new Reply.Progress(1, 1, false));
    fixture.pass(39);
    assertThat(fixture.events).containsExactly("link a1");

    fixture.pass(1);

    assertThat(fixture.events).containsExactly("link a1", "link b2");
    assertThat(standby.heard).anyMatch(Request.Open.class::isInstance);
    assertThat(current.heard).contains(new Request.Close(1));
    assertThat(fixture.calls).hasSize(2);
  }

  @Test
  void aWatcherStaysIfTheStepsComeInTime() {
    var ben = new Replica().insert(new Author("ben", 1), 0, "Hi", 0);
    standby.say(new Reply.Progress(1, ben.end(), false));
    fixture.pass(30);
    current.say(new Reply.Edits(1, Batch.encode(List.of(ben), new AuthorTable()), List.of()));

    fixture.pass(500);

    assertThat(fixture.events).containsExactly("link a1");
  }

  @Test
  void aLargePasteIsGivenTimeToComeDownASlowLine() {
    standby.say(new Reply.Progress(1, 100_000, false));

    fixture.pass(800);

    assertThat(fixture.events).containsExactly("link a1");
  }

  @Test
  void anOverdueEditIsOfferedToTheStandbyWhichCannotAcknowledgeIt() {
    story.insert(0, "Hello");
    fixture.pass(39);
    assertThat(standby.offered).isEmpty();
    fixture.pass(1);
    assertThat(standby.offered).isEqualTo(current.offered);

    // R8: a count does not say whose words were saved, so it must not count as an acknowledgement.
    standby.say(new Reply.Progress(1, current.offered.getLast().end(), false));
    standby.acknowledge();
    assertThat(story.unsaved()).isEqualTo(1);
  }

  @Test
  void whenBothNodesAreSlowItStaysAndSoonStopsOfferingTwice() {
    for (int keys = 0; keys < 30; keys++) {
      story.insert(0, "x");
      // Two saves in five are slow, which leaves the median and so the timeout low.
      fixture.pass(keys % 5 < 3 ? 1 : 100);
      current.acknowledge();
      hearHeartbeats();
    }

    assertThat(fixture.events).filteredOn(event -> event.startsWith("link")).hasSize(1);
    assertThat(standby.offered).hasSizeBetween(4, 7);
  }

  @Test
  void aNodeThatRefusesAnEditForNowIsNotLeft() {
    story.insert(0, "Hello");
    fixture.pass(1);
    current.say(new Reply.Refused(1, true, "busy"));
    standby.say(new Reply.Progress(1, 1, false));

    fixture.pass(1_000);

    assertThat(fixture.events).containsExactly("link a1", "refused: busy");
    assertThat(standby.offered).isEmpty();
  }

  @Test
  void whileItsNodeIsBusyItNeitherComparesNorMoves() {
    current.say(new Reply.Busy(100));
    standby.say(new Reply.Progress(1, 1, false));
    fixture.pass(1_000);

    assertThat(fixture.events).containsExactly("link a1");
    assertThat(standby.heard).contains(new Request.Close(1));

    current.say(new Reply.Busy(0));
    assertThat(standby.heard).contains(new Request.Watch(2, "budget"));
  }

  @Test
  void aBusyNodeThatDoesNotHearIsLeftWithinFourSeconds() {
    current.say(new Reply.Busy(100));
    story.insert(0, "Hello");

    for (int beats = 0; beats < 10; beats++) {
      fixture.passWithHealthyOthers(400);
      current.say(new Reply.Pong(0));
    }

    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  @Test
  void inABusyStoryItAsksForTheCountOnlyWhenItsStreamHasStopped() {
    standby.say(new Reply.Progress(1, 0, true));
    for (int batches = 0; batches < 10; batches++) {
      fixture.pass(39);
      current.say(new Reply.Pong(0));
    }
    assertThat(standby.heard).doesNotContain(new Request.More(1));
    fixture.pass(100);
    assertThat(standby.heard).containsOnlyOnce(new Request.More(1));

    standby.say(new Reply.Progress(1, 9, true));
    fixture.pass(40);

    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  @Test
  void itDoesNotDialBecauseTheNodeThatHasJustTakenOverIsSlowToOpen() {
    current.laptop.onClosed();

    fixture.pass(999);

    assertThat(fixture.calls).hasSize(2);
  }

  @Test
  void whenItsNodeDiesTheStandbyTakesOverWithoutADial() {
    current.laptop.onClosed();

    assertThat(fixture.events).containsExactly("link a1", "link b2");
    assertThat(fixture.awaitStandby().node).isEqualTo("c2");
  }

  @Test
  void aStandbyWithSlowHeartbeatsIsKeptAndTakesOver() {
    for (int beats = 0; beats < 4; beats++) {
      fixture.pass(400);
      current.answerPing();
    }
    current.laptop.onClosed();
    fixture.pass(1);

    assertThat(fixture.links()).containsExactly("a1", "b2");
    assertThat(standby.closed).isFalse();
  }

  @Test
  void laptopsThatLoseTheirStandbysTogetherSpreadTheirDialsOverFiveSeconds() {
    var dialsBySecond = new int[7];
    for (int seed = 0; seed < 100; seed++) {
      var other = new LaptopFixture(seed);
      other.open(other.start(false), "budget");
      Call lost = awaitDialWhileAnswering(other);
      lost.welcome();
      lost.laptop.onClosed();
      long lostAtMillis = other.nowMillis();
      dialsBySecond[(int) (awaitDialWhileAnswering(other).atMillis - lostAtMillis) / 1_000]++;
    }

    assertThat(dialsBySecond[0]).isZero();
    assertThat(Arrays.stream(dialsBySecond)).allMatch(dials -> dials < 50);
  }

  @Test
  void sentToItsStandbysRackItKeepsTheNodeThatItLeftAsTheStandby() {
    current.say(new Reply.Nearer(1, "b1"));
    fixture.calls.getLast().welcome();

    assertThat(fixture.links()).containsExactly("a1", "b1");
    assertThat(List.of(current.closed, standby.closed)).containsExactly(false, true);
  }

  @Test
  void aSilentStandbyIsReplacedByOneInTheThirdRack() {
    for (int beats = 0; beats < 8; beats++) {
      fixture.pass(400);
      current.answerPing();
    }

    assertThat(fixture.calls.get(2).node).isEqualTo("c2");
    assertThat(current.closed).isFalse();
  }

  @Test
  void aSilentNodeIsLeftForAStandbyThatTakesHalfASecondToAnswer() {
    fixture.pass(1_200);
    for (int answers = 0; answers < 5; answers++) {
      fixture.pass(500);
      standby.answerPing();
    }

    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  @Test
  void aStandbyWithAWrongClockDoesNotSignTheUserOut() {
    standby.say(new Reply.Rejected(false, "the token has expired"));

    assertThat(standby.closed).isTrue();
    assertThat(current.closed).isFalse();
  }

  @Test
  void aTokenThatItsOwnNodeRejectsEndsBothConnections() {
    current.say(new Reply.Rejected(false, "the token is revoked"));
    fixture.pass(10_000);

    assertThat(fixture.calls).hasSize(2).allMatch(call -> call.closed);
  }

  @Test
  void onceItsOwnNodeIsSilentItBelievesARejectionFromAnother() {
    fixture.pass(1_300);
    standby.say(new Reply.Rejected(false, "the token is revoked"));

    assertThat(fixture.calls).allMatch(call -> call.closed);
  }

  private static Call awaitDialWhileAnswering(LaptopFixture fixture) {
    for (int before = fixture.calls.size(); fixture.calls.size() == before; fixture.pass(10)) {
      fixture.calls.getFirst().answerPing();
    }
    return fixture.calls.getLast();
  }

  private void hearHeartbeats() {
    current.answerPing();
    standby.answerPing();
  }
}
