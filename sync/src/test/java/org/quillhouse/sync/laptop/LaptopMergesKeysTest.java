package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;

/// A slower or busier node gets the same keys in fewer offers.
class LaptopMergesKeysTest {
  private final LaptopFixture fixture = new LaptopFixture(1);
  private final OpenStory story = fixture.open(fixture.start(false), "budget");
  private final Call node = fixture.calls.getFirst();

  @Test
  void keysTypedWhileTwoOffersAreUnacknowledgedGoAsOneEdit() {
    type("Markets");
    assertThat(offers()).isEqualTo(2);

    node.acknowledge();

    assertThat(offers()).isEqualTo(3);
    assertThat(node.offered).extracting(edit -> edit.end()).containsExactly(1, 2, 7);
  }

  @Test
  void aBusyNodeGetsItsGapAndTheUserHearsOfItOnce() {
    node.say(new Reply.Busy(1_000));
    type("M");
    node.acknowledge();

    type("arkets");
    fixture.pass(929);
    assertThat(offers()).isEqualTo(1);
    fixture.pass(1);
    node.acknowledge();

    assertThat(fixture.events)
        .containsExactly("link a1", "saved 1", "delayed: the desk is busy", "saved 7");
  }

  @Test
  void aKeyThatABusyNodeKeepsWaitingIsReportedThoughItWasNeverHeldBack() {
    type("M");
    node.say(new Reply.Busy(20));

    fixture.pass(1_000);

    assertThat(fixture.events).containsExactly("link a1", "delayed: the desk is busy");
  }

  @Test
  void aLaptopThatStandsStillDoesNotCallTheDeskBusy() {
    node.answerPing();
    node.say(new Reply.Busy(1));
    type("M");

    // Timers run before the acknowledgement, which has been waiting in the socket, is read.
    for (int turns = 0; turns < 2; turns++) {
      fixture.freeze(400);
      fixture.pass(0);
    }
    node.acknowledge();

    assertThat(fixture.events).containsExactly("link a1", "saved 1");
  }

  @Test
  void aPasteIsNotHeldBackSinceWaitingCouldNotMakeItCheaper() {
    node.say(new Reply.Busy(1_000));
    type("M");

    story.insert(1, "x".repeat(1_000));
    fixture.pass(1);

    assertThat(node.offered.getLast().end()).isEqualTo(1_001);
  }

  @Test
  void aBusyNodeIsNotLeftForBeingSlowButIsIfItSavesNothing() {
    node.say(new Reply.Busy(20));
    type("M");

    for (int i = 0; i < 100; i++) {
      fixture.pass(100);
      node.answerPing();
    }
    assertThat(fixture.calls).hasSize(1);

    fixture.pass(200);
    assertThat(fixture.calls).hasSizeGreaterThan(1);
  }

  @Test
  void aBusyNodeMayBeSilentForLongerThanItsGap() {
    node.answerPing();
    node.say(new Reply.Busy(1_500));

    fixture.pass(2_700);
    assertThat(fixture.calls).hasSize(1);

    fixture.pass(200);
    assertThat(fixture.calls).hasSizeGreaterThan(1);
  }

  private void type(String keys) {
    for (int i = 0; i < keys.length(); i++) {
      story.insert(story.replica().length(), keys.substring(i, i + 1));
      fixture.pass(10);
    }
  }

  private long offers() {
    return node.heard.stream().filter(Request.Offer.class::isInstance).count();
  }
}
