package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.laptop.Stage.Call;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.sync.wire.Wire;

/// When a laptop leaves its node, and where it goes. The story's homes are a2, b2 and c2.
class LaptopFailsOverTest {
  private static final Reply ALL_REPLACED = new Reply.Members(List.of(new Member("b3", "b", "b3")));

  private final Stage stage = new Stage(1);
  private final LaptopMachine laptop = stage.start(false);
  private final OpenStory story = stage.open(laptop, "budget");
  private final Call first = stage.calls.getFirst();

  @Test
  void whenItsNodeDiesATypistIsAtAHomeInAnotherRackAtOnce() {
    story.insert(0, "Hello");
    stage.pass(1);

    first.laptop.onClosed();
    stage.pass(5);

    Call second = stage.calls.getLast();
    assertThat(second.node).isIn("b2", "c2");
    second.welcome();
    second.acknowledge();
    assertThat(stage.events)
        .containsExactly("link a1", "link null", "link " + second.node, "saved 1");
  }

  @Test
  void anOverdueAcknowledgementMovesItWithoutLosingItsConnection() {
    story.insert(0, "Hello");
    stage.pass(149);
    assertThat(stage.calls).hasSize(1);
    stage.pass(1);
    assertThat(first.closed).isFalse();

    Call second = stage.calls.getLast();
    second.welcome();

    assertThat(first.closed).isTrue();
    assertThat(second.offered).isEqualTo(first.offered);
    assertThat(stage.events).containsExactly("link a1", "link " + second.node);
  }

  @Test
  void aNodeThatSavesABacklogASliceAtATimeIsNotLeftUntilItStops() {
    story.insert(0, "x".repeat(1_000));
    stage.pass(1);
    long nonce = first.offered.getFirst().author().nonce();

    for (int saved = 100; saved < 1_000; saved += 100) {
      first.say(new Reply.Saved(1, List.of(new Reply.Ack(nonce, saved))));
      stage.pass(300);
    }
    assertThat(stage.calls).hasSize(1);

    stage.pass(150);
    assertThat(stage.calls).hasSize(2);
  }

  @Test
  void afterGoingOfflineItDoesNotReturnToTheNodeThatJustFailedIt() {
    story.insert(0, "Hello");
    stage.pass(150);
    stage.calls.getLast().welcome();

    laptop.offline();
    laptop.online();

    assertThat(stage.calls.getLast().node).isNotEqualTo(first.node);
  }

  @Test
  void aFalseAlarmLeavesItWhereItWas() {
    story.insert(0, "Hello");
    stage.pass(160);

    first.acknowledge();

    assertThat(stage.calls).hasSize(2);
    assertThat(stage.calls.getLast().closed).isTrue();
    assertThat(stage.events).containsExactly("link a1", "saved 1");
  }

  @Test
  void aDialThatHangsIsRacedByOneToTheThirdRack() {
    story.insert(0, "Hello");

    stage.pass(350);

    assertThat(stage.calls.stream().map(call -> call.node))
        .containsExactlyInAnyOrder("a1", "b2", "c2");
  }

  @Test
  void whenACutHealsOnlyTheFirstOfItsDialsGoesOnToAHandshake() {
    stage.pass(8_000);
    assertThat(stage.calls).filteredOn(call -> !call.closed).hasSize(4);

    Call answered = stage.calls.getLast();
    answered.laptop.onPickedUp();
    stage.pass(999);
    assertThat(stage.calls).filteredOn(call -> !call.closed).containsExactly(answered);

    // A paused node picks up too.
    stage.pass(1);
    assertThat(stage.calls).filteredOn(call -> !call.closed).hasSize(2);
  }

  @Test
  void aNodeIsNotBlamedForTheLaptopsOwnPause() {
    story.insert(0, "Hello");
    stage.pass(1);

    stage.freeze(5_000);
    stage.pass(1);
    first.acknowledge();
    stage.pass(1_000);

    assertThat(stage.calls).hasSize(1);
  }

  @Test
  void aWatcherLeavesASilentNodeAfterThreeHeartbeats() {
    stage.pass(1_199);
    assertThat(stage.calls).hasSize(1);
    stage.pass(1);
    assertThat(stage.calls.getLast().node).doesNotStartWith("a");
  }

  @Test
  void oneStrayMessageAfterACutDoesNotBuyANodeItsWholePatienceAgain() {
    getUsedToABusyCluster();

    stage.pass(3_000);
    first.say(new Reply.Pong(0));
    stage.pass(1_200);

    stage.calls.getLast().welcome();
    assertThat(first.closed).isTrue();
  }

  @Test
  void aNodeThatAnswersAfterACutIsKept() {
    getUsedToABusyCluster();

    stage.pass(3_000);
    answerThePing();
    stage.pass(3_000);

    assertThat(stage.calls.getLast().atMillis).isLessThan(3_600);
  }

  @Test
  void aBigMessageOnAThinLineIsNotSilence() {
    story.insert(0, "Hello");
    for (int packets = 0; packets < 300; packets++) {
      stage.pass(12);
      first.laptop.onPartOfMessage();
    }

    assertThat(stage.calls).hasSize(1);
  }

  @Test
  void aSlowLineTeachesItPatience() {
    for (int keys = 0; keys < 20; keys++) {
      story.insert(0, "x");
      stage.pass(320);
      first.acknowledge();
    }

    assertThat(stage.calls.getLast().atMillis).isLessThan(1_000);
    assertThat(first.closed).isFalse();
  }

  @Test
  void withNoNodeAtAllItTriesAboutOnceASecondForEver() {
    first.laptop.onClosed();
    for (int answered = 1; stage.nowMillis() < 60_000; stage.pass(1)) {
      while (answered < stage.calls.size()) {
        stage.calls.get(answered++).laptop.onClosed();
      }
    }

    assertThat(stage.calls).hasSizeBetween(60, 130);
    for (int i = 1; i < stage.calls.size(); i++) {
      assertThat(stage.calls.get(i).atMillis - stage.calls.get(i - 1).atMillis).isLessThan(1_002);
    }
  }

  @Test
  void aClusterThatCanSaveNothingIsNotStormed() {
    story.insert(0, "Hello");
    for (int answered = 1; stage.nowMillis() < 60_000; stage.pass(10)) {
      while (answered < stage.calls.size()) {
        stage.calls.get(answered++).welcome();
      }
      stage.calls.getLast().say(new Reply.Pong(0));
    }

    assertThat(stage.calls).hasSizeLessThan(30);
  }

  @Test
  void toldToKeepToItsServersItDialsNoOther() {
    var pinned = new Stage(2);
    LaptopMachine laptop = pinned.start(new Settings("ana", "token", List.of("a1"), true, false));
    pinned.open(laptop, "budget").insert(0, "Hello");

    pinned.pass(20_000);

    assertThat(pinned.calls).hasSizeGreaterThan(10).allMatch(call -> call.node.equals("a1"));
    assertThat(pinned.events).containsExactly("link a1", "link null");
  }

  @Test
  void itFindsANodeThatJoinedWhileItWasConnected() {
    first.say(ALL_REPLACED);
    story.insert(0, "Hello");

    first.laptop.onClosed();
    stage.pass(5);

    assertThat(stage.calls.getLast().node).isEqualTo("b3");
  }

  @Test
  void afterAPowerCutItStillKnowsWhereTheClusterWent() {
    first.say(ALL_REPLACED);
    stage.pass(10);
    stage.cutPower();

    stage.start(false);
    stage.calls.getFirst().laptop.onClosed();
    stage.pass(5);

    assertThat(stage.calls).map(call -> call.node).containsExactly("a1", "b3");
  }

  @Test
  void toldToKeepToItsServersItDialsNoneThatItRemembersOrHearsOf() {
    stage.pass(10);
    stage.cutPower();

    stage.start(new Settings("ana", "token", List.of("a1"), true, false));
    stage.pass(5_000);
    stage.calls.getLast().welcome();
    stage.calls.getLast().say(ALL_REPLACED);
    stage.pass(20_000);

    assertThat(stage.calls).hasSizeGreaterThan(10).allMatch(call -> call.node.equals("a1"));
  }

  @Test
  void aWatcherWhoseOpenIsNotHeardDoesNotWaitAsForASlowCatchUp() {
    hearHeartbeats(2, () -> {});

    first.say(new Reply.Reopen(1));
    hearHeartbeats(3, () -> {});

    assertThat(stage.calls).hasSize(2);
  }

  @Test
  void aNodeThatHearsIsGivenThreeSecondsToCatchAWatcherUp() {
    hearHeartbeats(2, () -> {});

    first.say(new Reply.Reopen(1));
    hearHeartbeats(7, () -> first.say(new Reply.Pong(2)));

    assertThat(stage.calls).hasSize(1);
  }

  /// Three saves take 1.2 s each, which makes the laptop as patient as it gets.
  private void getUsedToABusyCluster() {
    for (int i = 0; i < 3; i++) {
      story.insert(0, "x");
      hearHeartbeats(3, () -> {});
      first.acknowledge();
    }
    answerThePing();
  }

  private void answerThePing() {
    first.say(new Reply.Pong(first.heard.stream().filter(Request.Ping.class::isInstance).count()));
  }

  private void hearHeartbeats(int count, Runnable withEach) {
    for (int beats = 0; beats < count; beats++) {
      stage.pass(Wire.HEARTBEAT_MILLIS);
      first.say(new Reply.Pong(0));
      withEach.run();
    }
  }
}
