package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.store.FolderIndex;
import org.quillhouse.sync.protocol.Reply;

/// A frame in the middle of a story's file is damaged, so those after it cannot be read either.
class DamagedStoryFileTest {
  private static final String FILE = FolderIndex.fileOf("budget");

  private final LaptopFixture fixture = new LaptopFixture(1);

  @Test
  void unsavedWordsBehindDamageAreKeptAndReportedAtEachStartUntilTheirFileIsDeleted() {
    typeAndDamage(fixture, false);

    assertThat(fixture.open(fixture.start(true), "budget").replica().text()).isEqualTo("He is ");

    String kept = fixture.filesWith("guilty").getFirst();
    assertThat(fixture.damaged).containsExactly("budget " + kept);
    restart();
    assertThat(fixture.damaged).containsExactly("budget " + kept);
    fixture.delete(kept);
    fixture.damaged.clear();
    fixture.start(true);
    assertThat(fixture.damaged).isEmpty();
  }

  @Test
  void unsavedWordsBehindDamageOutliveAPowerCutWhileTheyAreSetAside() {
    for (long seed = 0; seed < 50; seed++) {
      var cut = new LaptopFixture(seed);
      typeAndDamage(cut, false);
      cut.syncMillis = 10;
      cut.start(true);

      cut.cutPower();

      assertThat(cut.filesWith("guilty")).as("seed %d", seed).isNotEmpty();
    }
  }

  @Test
  void unsavedWordsBehindDamageOutliveTheErasureOfADeniedCopy() {
    typeAndDamage(fixture, false);
    LaptopMachine laptop = fixture.start(false);
    fixture.pass(10);
    fixture.calls.getFirst().goLive();
    fixture.calls.getFirst().acknowledge();
    fixture.open(laptop, "budget");

    fixture.calls.getFirst().say(new Reply.Denied(2, true));

    assertThat(fixture.filesWith("He is ")).isEmpty();
    assertThat(fixture.filesWith("guilty")).hasSize(1);
  }

  @Test
  void anEarlierRefusalForNowDoesNotStopThatErasure() {
    typeAndDamage(fixture, false);
    LaptopMachine laptop = fixture.start(false);
    fixture.pass(10);
    fixture.calls.getFirst().goLive();
    fixture.calls.getFirst().acknowledge();
    fixture.open(laptop, "budget");
    fixture.calls.getFirst().say(new Reply.Refused(2, true, "this node has fallen behind"));

    fixture.calls.getFirst().say(new Reply.Denied(2, true));

    assertThat(fixture.filesWith("He is ")).isEmpty();
  }

  @Test
  void savedWordsBehindDamageAreNeitherKeptNorReported() {
    typeAndDamage(fixture, true);

    fixture.open(fixture.start(true), "budget");

    assertThat(fixture.filesWith("guilty")).isEmpty();
    assertThat(fixture.damaged).isEmpty();
  }

  private void restart() {
    fixture.pass(100);
    fixture.cutPower();
    fixture.damaged.clear();
    fixture.start(true);
  }

  private static void typeAndDamage(LaptopFixture fixture, boolean isSaved) {
    LaptopMachine laptop = fixture.start(!isSaved);
    OpenStory story = fixture.open(laptop, "budget");
    for (String words : new String[] {"He is ", "not ", "guilty"}) {
      story.insert(story.replica().length(), words);
      fixture.pass(10);
      if (isSaved) {
        fixture.calls.getFirst().acknowledge();
      }
    }
    laptop.stop(() -> {});
    fixture.pass(100);
    fixture.calls.clear();
    fixture.syncMillis = 0;
    fixture.damage(FILE, "not ");
  }
}
