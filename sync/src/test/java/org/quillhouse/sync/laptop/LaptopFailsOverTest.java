package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Reply;

/// When a laptop leaves its node, and where it goes. The story's homes are a2, b2 and c2.
class LaptopFailsOverTest {
  /// What a healthy node in the fixture takes to welcome a laptop and to answer its ping.
  private static final int HANDSHAKE_MILLIS = 2;

  private static final int BEAT_MILLIS = 400;

  private static final Reply ALL_REPLACED = new Reply.Members(List.of(new Member("b3", "b", "b3")));

  private final LaptopFixture fixture = new LaptopFixture(1);
  private final LaptopMachine laptop = fixture.start(false);
  private final OpenStory story = fixture.open(laptop, "budget");
  private final Call first = fixture.calls.getFirst();

  @Test
  void whenItsNodeDiesATypistIsAtAHomeInAnotherRackAtOnce() {
    story.insert(0, "Hello");
    fixture.pass(1);

    first.laptop.onClosed();
    fixture.pass(5);

    Call second = fixture.calls.getLast();
    assertThat(second.node).isIn("b2", "c2");
    second.welcome();
    second.acknowledge();
    assertThat(fixture.events)
        .containsExactly("link a1", "link null", "link " + second.node, "saved 1");
  }

  @Test
  void aBusyNodeThatRefusesAnEditAndPointsElsewhereIsLeftAtOnce() {
    first.say(new Reply.Busy(1_000));
    for (int seconds = 0; seconds < 4; seconds++) {
      hearHeartbeats(2, fixture::pass);
      answerThePing();
    }
    story.insert(0, "Hello");
    fixture.pass(1);

    first.say(new Reply.Refused(1, true, "this home is still copying the story"));
    first.say(new Reply.Elsewhere(1));
    fixture.pass(5);
    Call second = fixture.calls.getLast();
    second.welcome();
    fixture.pass(1);
    second.answerPing();
    fixture.pass(5);

    assertThat(second).isNotSameAs(first);
    assertThat(fixture.events).contains("link " + second.node);
  }

  @Test
  void anOverdueAcknowledgementGetsItAStandbyAtOnce() {
    story.insert(0, "Hello");
    fixture.pass(39);
    assertThat(fixture.calls).hasSize(1);
    fixture.pass(1);

    Call second = fixture.calls.getLast();
    second.welcome();

    assertThat(second.offered).isEqualTo(first.offered);
    assertThat(first.closed).isFalse();
  }

  @Test
  void aNodeThatNeitherSavesNorHearsIsLeftWithoutLosingTheConnection() {
    story.insert(0, "Hello");

    fixture.passWithHealthyOthers(1_700);

    assertThat(fixture.events).containsExactly("link a1", "link b2");
  }

  @Test
  void anEditThatBothNodesAcknowledgeIsSavedOnce() {
    story.insert(0, "Hello");
    fixture.passWithHealthyOthers(50);

    fixture.calls.getLast().acknowledge();
    first.acknowledge();

    assertThat(fixture.events).containsExactly("link a1", "saved 1");
  }

  /// The story may have made other edits under those ids since (R8).
  @Test
  void anAcknowledgementOnAClosedSubscriptionIsNotBelieved() {
    story.insert(0, "Hello");
    fixture.pass(1);
    first.say(new Reply.Reopen(1));

    first.acknowledge();
    fixture.pass(1);
    assertThat(story.unsaved()).isEqualTo(1);

    first.say(new Reply.Live(2, List.of()));
    fixture.pass(1);
    first.say(new Reply.Saved(2, List.of(new Reply.Ack(nonce(), 5))));
    assertThat(story.unsaved()).isZero();
  }

  @Test
  void norIsOneFromTheNodeThatWasLeft() {
    story.insert(0, "Hello");
    fixture.passWithHealthyOthers(1_700);
    assertThat(fixture.links()).containsExactly("a1", "b2");

    first.acknowledge();

    assertThat(story.unsaved()).isEqualTo(1);
  }

  @Test
  void aNodeThatSavesABacklogASliceAtATimeIsNotLeftUntilItStops() {
    story.insert(0, "x".repeat(1_000));
    fixture.pass(1);

    for (int saved = 100; saved < 1_000; saved += 100) {
      first.say(new Reply.Saved(1, List.of(new Reply.Ack(nonce(), saved))));
      fixture.passWithHealthyOthers(300);
    }
    assertThat(fixture.links()).containsExactly("a1");
    assertThat(fixture.calls.getLast().offered).isEmpty();

    fixture.passWithHealthyOthers(1_300);
    assertThat(fixture.links()).hasSize(2);
  }

  @Test
  void afterGoingOfflineItDoesNotReturnToTheNodeThatWasJustSuspected() {
    story.insert(0, "x".repeat(1_000));
    fixture.passWithHealthyOthers(100);
    fixture.calls.getLast().say(new Reply.Suspected(1));
    fixture.passWithHealthyOthers(241);

    laptop.offline();
    assertThat(fixture.calls).allMatch(call -> call.closed);
    laptop.online();

    assertThat(fixture.calls.getLast().node).isNotEqualTo(first.node);
  }

  @Test
  void afterGoingOfflineItDoesNotReturnToTheNodeThatJustFailedIt() {
    fixture.passWithHealthyOthers(2_900);

    laptop.offline();
    laptop.online();

    assertThat(fixture.calls.getLast().node).isNotEqualTo(first.node);
  }

  @Test
  void aFalseAlarmLeavesItWhereItWas() {
    story.insert(0, "Hello");
    fixture.passWithHealthyOthers(160);

    first.acknowledge();

    assertThat(fixture.events).containsExactly("link a1", "saved 1");
  }

  @Test
  void aDialThatHangsIsRacedByOneToTheThirdRack() {
    story.insert(0, "Hello");

    fixture.pass(350);

    assertThat(fixture.calls.stream().map(call -> call.node))
        .containsExactlyInAnyOrder("a1", "b2", "c2");
  }

  @Test
  void whenACutHealsOnlyTheFirstOfItsDialsGoesOnToAHandshake() {
    fixture.pass(12_000);
    assertThat(fixture.calls).filteredOn(call -> !call.closed).hasSize(8);

    Call answered = fixture.calls.getLast();
    answered.laptop.onPickedUp();
    fixture.pass(999);
    assertThat(fixture.calls).filteredOn(call -> !call.closed).containsExactly(answered);

    // A paused node picks up too.
    fixture.pass(1);
    assertThat(fixture.calls).filteredOn(call -> !call.closed).hasSize(2);
  }

  @Test
  void aHangingDialForAStandbyDoesNotDelayTheNextOnceItsNodeHangsUp() {
    while (fixture.calls.size() < 3) {
      fixture.pass(100);
      answerThePing();
    }

    first.laptop.onClosed();
    fixture.pass(1_000);

    assertThat(fixture.calls).hasSizeGreaterThan(3);
  }

  @Test
  void aNodeIsNotBlamedForTheLaptopsOwnPause() {
    story.insert(0, "Hello");
    fixture.pass(1);

    fixture.freeze(5_000);
    fixture.passWithHealthyOthers(3);
    first.acknowledge();
    answerThePing();
    fixture.passWithHealthyOthers(1_000);

    assertThat(fixture.links()).containsExactly("a1");
  }

  @Test
  void aWatcherLeavesASilentNodeWithinThreeSeconds() {
    fixture.passWithHealthyOthers(2_799);
    assertThat(fixture.links()).containsExactly("a1");
    fixture.passWithHealthyOthers(3);
    assertThat(fixture.links()).containsExactly("a1", "b2");
  }

  @Test
  void oneStrayMessageAfterACutDoesNotRestartTheTimeout() {
    getUsedToABusyCluster();

    fixture.pass(3_000);
    first.say(new Reply.Pong(0));
    fixture.passWithHealthyOthers(2_202);

    assertThat(first.closed).isTrue();
  }

  @Test
  void aNodeThatAnswersAfterACutIsKept() {
    getUsedToABusyCluster();

    fixture.pass(3_000);
    answerThePing();
    fixture.passWithHealthyOthers(3_000);

    assertThat(fixture.links()).containsExactly("a1");
  }

  @Test
  void aBigMessageOnASlowNetworkIsNotSilence() {
    story.insert(0, "Hello");
    for (int packets = 0; packets < 300; packets++) {
      fixture.passWithHealthyOthers(12);
      first.laptop.onPartOfMessage();
    }

    assertThat(fixture.links()).containsExactly("a1");
  }

  @Test
  void aSlowNetworkLengthensItsTimeout() {
    for (int keys = 0; keys < 20; keys++) {
      story.insert(0, "x");
      fixture.passWithHealthyOthers(320);
      first.acknowledge();
      answerThePing();
    }

    assertThat(fixture.calls.getLast().offered).hasSizeLessThan(3);
    assertThat(first.closed).isFalse();
  }

  @Test
  void withNoNodeAtAllItTriesAboutOnceASecondForEver() {
    first.laptop.onClosed();
    for (int answered = 1; fixture.nowMillis() < 60_000; fixture.pass(1)) {
      while (answered < fixture.calls.size()) {
        fixture.calls.get(answered++).laptop.onClosed();
      }
    }

    assertThat(fixture.calls).hasSizeBetween(60, 130);
    for (int i = 1; i < fixture.calls.size(); i++) {
      assertThat(fixture.calls.get(i).atMillis - fixture.calls.get(i - 1).atMillis)
          .isLessThan(1_002);
    }
  }

  @Test
  void aClusterThatCanSaveNothingIsNotStormed() {
    story.insert(0, "Hello");
    for (int answered = 1; fixture.nowMillis() < 60_000; fixture.pass(10)) {
      while (answered < fixture.calls.size()) {
        fixture.calls.get(answered++).welcome();
      }
      List.copyOf(fixture.calls).stream().filter(call -> !call.closed).forEach(Call::answerPing);
    }

    assertThat(fixture.calls).hasSizeLessThan(30);
  }

  @Test
  void toldToKeepToItsServersItDialsNoOther() {
    var pinned = new LaptopFixture(2);
    LaptopMachine laptop =
        pinned.start(new LaptopSettings("ana", "token", List.of("a1"), true, false));
    pinned.open(laptop, "budget").insert(0, "Hello");

    pinned.pass(20_000);

    assertThat(pinned.calls).hasSizeGreaterThan(10).allMatch(call -> call.node.equals("a1"));
    assertThat(pinned.events).containsExactly("link a1", "link null");
  }

  @Test
  void behindABalancerItTriesEightTimesInTwelveSecondsForAnotherRackAndThenSeldom() {
    var behind = new LaptopFixture(2);
    behind.start(new LaptopSettings("ana", "token", List.of("balancer"), true, false));

    for (int answered = 0; behind.nowMillis() < 60_000; behind.pass(10)) {
      while (answered < behind.calls.size()) {
        String node = answered == 0 ? "a1" : "a2";
        behind
            .calls
            .get(answered++)
            .say(
                new Reply.Welcome(
                    1,
                    node,
                    "ana",
                    UserRole.REPORTER,
                    LaptopFixture.MEMBERS,
                    ClusterIdentity.NONE));
      }
      List.copyOf(behind.calls).stream().filter(call -> !call.closed).forEach(Call::answerPing);
    }

    assertThat(behind.calls).hasSize(9).allMatch(call -> call.atMillis < 12_000);
  }

  @Test
  void itFindsANodeThatJoinedWhileItWasConnected() {
    first.say(ALL_REPLACED);
    story.insert(0, "Hello");

    first.laptop.onClosed();
    fixture.pass(5);

    assertThat(fixture.calls.getLast().node).isEqualTo("b3");
  }

  @Test
  void afterAPowerCutItStillKnowsWhereTheClusterWent() {
    first.say(ALL_REPLACED);
    fixture.pass(10);
    fixture.cutPower();

    fixture.start(false);
    fixture.calls.getFirst().laptop.onClosed();
    fixture.pass(5);

    assertThat(fixture.calls).map(call -> call.node).containsExactly("a1", "b3");
  }

  @Test
  void toldToKeepToItsServersItDialsNoneThatItRemembersOrHearsOf() {
    fixture.pass(10);
    fixture.cutPower();

    fixture.start(new LaptopSettings("ana", "token", List.of("a1"), true, false));
    fixture.pass(5_000);
    fixture.calls.getLast().welcome();
    fixture.calls.getLast().say(ALL_REPLACED);
    fixture.pass(20_000);

    assertThat(fixture.calls).hasSizeGreaterThan(10).allMatch(call -> call.node.equals("a1"));
  }

  @Test
  void aWatcherWhoseOpenIsNotHeardDoesNotWaitAsForASlowCatchUp() {
    hearHeartbeats(2, fixture::passWithHealthyOthers);

    first.say(new Reply.Reopen(1));
    hearHeartbeats(3, fixture::passWithHealthyOthers);
    fixture.passWithHealthyOthers(HANDSHAKE_MILLIS);

    assertThat(fixture.links()).hasSize(2);
  }

  @Test
  void aNodeThatHearsIsGivenThreeSecondsToCatchAWatcherUp() {
    hearHeartbeats(2, fixture::passWithHealthyOthers);

    first.say(new Reply.Reopen(1));
    for (int beats = 0; beats < 7; beats++) {
      fixture.passWithHealthyOthers(BEAT_MILLIS);
      answerThePing();
    }

    assertThat(fixture.links()).containsExactly("a1");
  }

  private long nonce() {
    return first.offered.getFirst().author().nonce();
  }

  /// Three saves take 1.2 s each, which raises the laptop's timeout to its maximum.
  private void getUsedToABusyCluster() {
    for (int i = 0; i < 3; i++) {
      story.insert(0, "x");
      hearHeartbeats(3, fixture::pass);
      answerThePing();
      first.acknowledge();
    }
    answerThePing();
  }

  private void answerThePing() {
    first.answerPing();
  }

  private void hearHeartbeats(int count, LongConsumer pass) {
    for (int beats = 0; beats < count; beats++) {
      pass.accept(BEAT_MILLIS);
      first.say(new Reply.Pong(0));
    }
  }
}
