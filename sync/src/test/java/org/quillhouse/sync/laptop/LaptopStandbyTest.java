package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// What a laptop does with its standby. It reads from a1, and the story's homes are a2, b2 and c2.
class LaptopStandbyTest {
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
        .containsExactly(new Request.Watch(1, "budget", "a1"));
  }

  @Test
  void aReaderTakesEachEditFromWhicheverNodeSendsItFirst() {
    var ben = new Replica();
    Edit first = ben.insert(new Author("ben", 1), 0, "Not", 0);
    Edit second = ben.insert(new Author("ben", 1), 3, " guilty", 0);

    standby.say(new Reply.Suspected(1));
    standby.say(edits(first));
    assertThat(story.replica().text()).isEqualTo("Not");
    fixture.pass(300);
    current.say(edits(first, second));
    standby.say(edits(second));
    hearHeartbeats();
    fixture.passWithHealthyOthers(1_500);

    assertThat(story.replica().text()).isEqualTo("Not guilty");
    assertThat(fixture.links()).containsExactly("a1");
  }

  @Test
  void aReaderSoonMovesIfTheStandInBuildsOnEditsThatNeverCame() {
    var ben = new Replica();
    ben.insert(new Author("ben", 1), 0, "Not", 0);

    standby.say(new Reply.Suspected(1));
    standby.say(edits(ben.insert(new Author("cleo", 1), 3, " guilty", 0)));
    fixture.passWithHealthyOthers(241);

    assertThat(story.replica().text()).isEmpty();
    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  @Test
  void soDoesACloneIfTheStandInBuildsOnIdsThatItHasUsedItself() {
    story.insert(0, "Now");
    fixture.pass(1);
    Author shared = current.offered.getFirst().author();
    var twin = new Replica();
    twin.insert(shared, 0, "Not", 0);

    standby.say(new Reply.Suspected(1));
    standby.say(edits(twin.insert(shared, 3, " guilty", 0)));
    fixture.passWithHealthyOthers(241);

    assertThat(story.replica().text()).isEqualTo("Now");
    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  @Test
  void soDoesALaptopThatIsUploading() {
    story.insert(0, "x".repeat(1_000));
    fixture.pass(100);
    assertThat(standby.offered).isEmpty();

    standby.say(new Reply.Suspected(1));
    fixture.passWithHealthyOthers(241);

    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  @Test
  void butNotIfItsNodeOnlyWaitsForAProcessorAgainAndAgain() {
    story.insert(0, "x".repeat(1_000));

    for (int stalls = 0; stalls < 10; stalls++) {
      standby.say(new Reply.Suspected(1));
      fixture.passWithHealthyOthers(200);
      current.answerPing();
    }

    assertThat(fixture.links()).containsExactly("a1");
  }

  @Test
  void aReaderWhoExpectsAnEditInVainPingsHerNodeAndThenInsists() {
    fixture.pass(400);
    standby.say(new Reply.Suspected(1));
    fixture.pass(79);
    assertThat(current.heard.getLast()).isEqualTo(new Request.Ping(2));
    assertThat(standby.heard).doesNotContain(new Request.More(1));

    fixture.pass(500);

    assertThat(standby.heard).containsOnlyOnce(new Request.More(1));
  }

  @Test
  void aLaptopOnABusyNodeStillReplacesItsStandby() {
    current.say(new Reply.Busy(1));
    standby.laptop.onClosed();

    for (int beats = 0; beats < 16; beats++) {
      fixture.pass(400);
      current.answerPing();
    }

    assertThat(fixture.calls).element(2).extracting(call -> call.node).isEqualTo("c2");
  }

  @Test
  void behindALoadBalancerItFollowsNoRedirect() {
    var other = new LaptopFixture(1);
    var laptop = other.start(new LaptopSettings("ana", "token", List.of("desk"), true, false));
    laptop.open("budget", _ -> {}, _ -> {});
    other.pass(0);
    other.calls.getFirst().welcomeAs("a1");
    other.calls.getFirst().say(new Reply.Live(1, List.of()));
    Call second = awaitDialWhileAnswering(other);
    second.welcomeAs("b2");

    other.calls.getFirst().say(new Reply.Nearer(1, "b2"));
    second.answerPing();

    assertThat(other.links()).containsExactly("a1");
  }

  @Test
  void aLateKeyIsSavedByTheStandbyAndSoAreTheNextWithoutDelay() {
    story.insert(0, "H");
    fixture.pass(14);
    assertThat(standby.offered).isEmpty();

    for (int keys = 1; keys <= 4; keys++) {
      fixture.pass(2);
      standby.acknowledge();
      assertThat(story.unsaved()).isZero();
      story.insert(keys, "m");
    }
    assertThat(fixture.links()).containsExactly("a1");
  }

  @Test
  void itInsistsIfATimeoutPassesWithNoAnswerFromEither() {
    story.insert(0, "H");
    fixture.pass(54);
    assertThat(standby.heard).doesNotContain(new Request.More(1));

    fixture.pass(500);

    assertThat(standby.heard).containsOnlyOnce(new Request.More(1));
  }

  @Test
  void whenBothNodesAreSlowALaptopStaysAndInsistsOnceForEachSlowKey() {
    for (int keys = 0; keys < 30; keys++) {
      story.insert(0, "x");
      // Two saves in five are slow, which leaves the median and so the timeout low.
      fixture.pass(keys % 5 < 3 ? 1 : 100);
      current.acknowledge();
      hearHeartbeats();
    }

    assertThat(fixture.links()).hasSize(1);
    assertThat(standby.heard).filteredOn(Request.More.class::isInstance).hasSize(12);
  }

  /// Its answers may be waiting to be read, and a second stream would slow it further.
  @Test
  void aLaptopThatIsShortOfCpuNeverInsists() {
    for (int keys = 0; keys < 20; keys++) {
      story.insert(0, "x");
      fixture.pass(0);
      // Two saves in five wait for the laptop, which leaves the median and so the timeout low.
      for (int turns = keys % 5 < 3 ? 0 : 4; turns > 0; turns--) {
        fixture.freeze(70);
        fixture.pass(1);
      }
      current.acknowledge();
      hearHeartbeats();
    }

    assertThat(standby.heard).noneMatch(Request.More.class::isInstance);
  }

  @Test
  void aCopyOfWhatItsOwnNodeHasSentIsNotStoredAgain() {
    Edit edit = new Replica().insert(new Author("ben", 1), 0, "Not guilty", 0);
    current.say(edits(edit));
    for (int beats = 0; beats < 15; beats++) {
      fixture.pass(400);
      hearHeartbeats();
    }
    int bytes = fixture.storedBytes();

    standby.say(edits(edit));
    fixture.pass(1_000);

    assertThat(fixture.storedBytes()).isEqualTo(bytes);
  }

  @Test
  void aNodeThatRefusesAnEditForNowIsNotLeft() {
    story.insert(0, "Hello");
    fixture.pass(1);
    current.say(new Reply.Refused(1, true, "busy"));

    fixture.passWithHealthyOthers(1_000);

    assertThat(fixture.events).containsExactly("link a1", "refused: busy");
    assertThat(standby.offered).isEmpty();
  }

  @Test
  void aSuspectedNodeThatAnswersNoPingIsLeftWithinTwoAndAHalfSeconds() {
    standby.say(new Reply.Suspected(1));
    fixture.passWithHealthyOthers(1_200);
    assertThat(fixture.links()).containsExactly("a1");

    fixture.passWithHealthyOthers(1_300);

    assertThat(fixture.links()).containsExactly("a1", "b2");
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
  void itDoesNotDialBecauseTheNodeThatHasJustTakenOverIsSlowToOpen() {
    current.laptop.onClosed();

    fixture.pass(999);

    assertThat(fixture.calls).hasSize(2);
  }

  @Test
  void whenItsNodeDiesTheStandbyTakesOverWithoutADial() {
    current.laptop.onClosed();
    story.insert(0, "H");
    fixture.pass(0);
    assertThat(standby.heard).contains(new Request.More(1));
    assertThat(standby.offered).hasSize(1);

    fixture.pass(1_000);

    assertThat(fixture.events).containsExactly("link a1", "link b2");
    assertThat(fixture.awaitStandby().node).isEqualTo("c2");
  }

  @Test
  void aStandbyWithNoHeartbeatsIsKeptAndTakesOver() {
    for (int beats = 0; beats < 20; beats++) {
      fixture.pass(400);
      current.answerPing();
    }
    current.laptop.onClosed();
    fixture.pass(1_000);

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
  void aStandbyThatAnswersNoPingIsReplacedByOneInTheThirdRack() {
    for (int beats = 0; beats < 37; beats++) {
      fixture.pass(400);
      current.answerPing();
    }

    assertThat(fixture.calls.get(2).node).isEqualTo("c2");
    assertThat(current.closed).isFalse();
  }

  /// A standby is seldom pinged, so it can be dead for a long time unnoticed.
  @ParameterizedTest
  @MethodSource("twentySecondsOfBeats")
  void aSilentNodeIsLeftWithinFiveSecondsThoughItsStandbyFellSilentFirst(int beatsEarlier) {
    for (int beats = 0; beats < beatsEarlier; beats++) {
      passWithOnlyTheThirdRack(400);
      current.answerPing();
    }

    passWithOnlyTheThirdRack(5_000);

    assertThat(fixture.links().getLast()).startsWith("c");
  }

  @Test
  void aSilentNodeIsLeftForAStandbyThatTakesHalfASecondToAnswer() {
    fixture.pass(2_400);
    for (int answers = 0; answers < 5; answers++) {
      fixture.pass(500);
      standby.answerPing();
    }

    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  /// Only an Open shows a restored cluster that it has lost the story's access list.
  @Test
  void aRestoredClusterGetsNoKeyBeforeAnOpen() {
    standby.laptop.onClosed();
    story.insert(0, "Secret");
    while (fixture.calls.size() == 2) {
      fixture.pass(1);
    }
    Call restored = fixture.calls.getLast();

    restored.welcome(new ClusterIdentity(2, 0));
    fixture.pass(100);

    assertThat(restored.heard)
        .filteredOn(Request.OnSubscription.class::isInstance)
        .first()
        .isInstanceOf(Request.Open.class);
    assertThat(current.closed).isTrue();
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
    fixture.pass(2_900);
    standby.say(new Reply.Rejected(false, "the token is revoked"));

    assertThat(fixture.calls).allMatch(call -> call.closed);
  }

  static IntStream twentySecondsOfBeats() {
    return IntStream.rangeClosed(0, 50);
  }

  private void passWithOnlyTheThirdRack(int millis) {
    for (int passed = 0; passed < millis; passed++) {
      fixture.pass(1);
      for (Call call :
          fixture.calls.stream().filter(it -> it.node.startsWith("c") && !it.closed).toList()) {
        if (call.welcomed) {
          call.answerPing();
        } else {
          call.welcome();
        }
      }
    }
  }

  private static Reply edits(Edit... edits) {
    return new Reply.Edits(1, Batch.encode(List.of(edits)), List.of());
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
