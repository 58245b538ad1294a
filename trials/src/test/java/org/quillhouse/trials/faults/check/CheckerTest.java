package org.quillhouse.trials.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.faults.history.Guarantee.EXACTLY_ONCE;
import static org.quillhouse.trials.faults.history.Guarantee.EXACT_DELETES;
import static org.quillhouse.trials.faults.history.Guarantee.FIVE_SECONDS;
import static org.quillhouse.trials.faults.history.Guarantee.FRESH_READS;
import static org.quillhouse.trials.faults.history.Guarantee.LAPTOP_DISK;
import static org.quillhouse.trials.faults.history.Guarantee.NOTHING_LOST;
import static org.quillhouse.trials.faults.history.Guarantee.NO_SILENT_LOSS;
import static org.quillhouse.trials.faults.history.Guarantee.OWN_EDITS;
import static org.quillhouse.trials.faults.history.Guarantee.RIGHT_PLACE;
import static org.quillhouse.trials.faults.history.Guarantee.SAME_TEXT;
import static org.quillhouse.trials.faults.history.Guarantee.TRUE_EVENTS;
import static org.quillhouse.trials.faults.history.Guarantee.TWO_DISKS;
import static org.quillhouse.trials.faults.history.Guarantee.WHOLE_RUNS;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.WatcherText;

/// Each test pairs a record that breaks one promise with the nearest record that keeps it.
class CheckerTest {
  /// Ana has typed `abc`, and it is saved.
  private static HandWrittenHistory abc() {
    return new HandWrittenHistory().start("ana").start("ben").types("ana", "[abc]").saved("ana");
  }

  @Test
  void aRunInWhichNothingWasSavedDoesNotPass() {
    assertThat(new HandWrittenHistory().start("ana").types("ana", "[a]").endingAs("a"))
        .isNotEmpty();
  }

  @Test
  void aSavedEditMayNotVanishButAnUnsavedOneMay() {
    assertThat(abc().types("ben", "abc[d]").endingAs("abc")).isEmpty();
    assertThat(abc().types("ben", "abc[d]").saved("ben").endingAs("abc"))
        .containsExactly(NOTHING_LOST);
  }

  @Test
  void textThatSomebodyElseWasShownMayNotVanish() {
    assertThat(abc().types("ben", "abc[d]").hears("ana", 3, 0, "d").endingAs("abc"))
        .containsExactly(NOTHING_LOST);
  }

  @Test
  void honestUsersMayBeToldToWaitButNotBecauseOneUserAttacks() {
    assertThat(abc().round("flood").refusedForNow("ben").read(503, "").endingAs("abc")).isEmpty();
    assertThat(abc().round("attack").refusedForNow("ben").endingAs("abc"))
        .containsExactly(Guarantee.OWN_SHARE);
    assertThat(abc().round("attack").read(503, "").endingAs("abc"))
        .containsExactly(Guarantee.OWN_SHARE);
  }

  @Test
  void anAttackMayNotHaveOthersToldOfMoreDelaysThanTheMachineCausesAlone() {
    assertThat(abc().round("attack").delayed("ben").endingAs("abc"))
        .containsExactly(Guarantee.OWN_SHARE);
    assertThat(abc().round("none").delayed("ben").round("attack").delayed("ben").endingAs("abc"))
        .isEmpty();
    var worse = abc().round("none").delayed("ben").round("attack").delayed("ben").delayed("ben");
    assertThat(worse.endingAs("abc")).containsExactly(Guarantee.OWN_SHARE);
  }

  @Test
  void anAttackMaySlowAnHonestSaveButNotForLong() {
    assertThat(abc().round("attack").types("ben", "abc[d]").after(9).saved("ben").endingAs("abcd"))
        .isEmpty();
    assertThat(abc().round("attack").types("ben", "abc[d]").after(11).saved("ben").endingAs("abcd"))
        .containsExactly(Guarantee.OWN_SHARE);
  }

  @Test
  void anIdWithTwoContentsMayShowOnlyOne() {
    assertThat(abc().equivocates("x", "y").endingAs("abc")).isEmpty();
    assertThat(abc().equivocates("x", "y").read(200, "abcy").endingAs("abcy")).isEmpty();
    assertThat(abc().equivocates("x", "y").read(200, "abcx").endingAs("abcy"))
        .contains(EXACTLY_ONCE);
  }

  @Test
  void anEquivocatorGetsAnAcknowledgementOnlyForTheSavedContent() {
    assertThat(abc().equivocates("x", "y").equivocationSaved("y").endingAs("abcy")).isEmpty();
    assertThat(abc().equivocates("x", "y").equivocationSaved("x").endingAs("abcy"))
        .contains(NOTHING_LOST);
  }

  @Test
  void aSavedEditOnOneDiskIsCaught() {
    assertThat(abc().disks("abc", "abc", "").endingAs("abc")).isEmpty();
    assertThat(abc().disks("abc", "ab", "").endingAs("abc")).containsExactly(TWO_DISKS);
  }

  @Test
  void aSavedDeleteOnOneDiskIsCaught() {
    assertThat(abc().deletes("ben", "a[b]c").saved("ben").disks("ac", "abc", "abc").endingAs("ac"))
        .containsExactly(TWO_DISKS);
  }

  @Test
  void aDeleteThatTakesTheWrongCharacterIsCaught() {
    assertThat(abc().deletes("ben", "a[b]c").saved("ben").endingAs("ac")).isEmpty();
    assertThat(abc().deletes("ben", "a[b]c").saved("ben").endingAs("ab"))
        .containsExactly(NOTHING_LOST, EXACT_DELETES);
  }

  @Test
  void aDeleteThatSwallowsAConcurrentInsertIsCaught() {
    assertThat(
            abc()
                .types("ana", "a[x]bc")
                .deletes("ben", "[ab]c")
                .saved("ana")
                .saved("ben")
                .endingAs("c"))
        .containsExactly(NOTHING_LOST);
  }

  @Test
  void anEditThatLandsTwiceOrWasNeverMadeIsCaught() {
    assertThat(abc().endingAs("abcabc")).containsExactly(EXACTLY_ONCE);
    assertThat(abc().endingAs("abcz")).containsExactly(EXACTLY_ONCE);
  }

  @Test
  void aCharacterOutsideItsNeighboursIsCaught() {
    assertThat(abc().types("ben", "a[x]bc").endingAs("axbc")).isEmpty();
    assertThat(abc().types("ben", "a[x]bc").endingAs("abcx")).containsExactly(RIGHT_PLACE);
  }

  @Test
  void aWrongPlaceIsCaughtEvenThroughADeletedNeighbour() {
    assertThat(abc().types("ben", "ab[x]c").deletes("ana", "a[bc]").endingAs("xa"))
        .containsExactly(RIGHT_PLACE);
  }

  @Test
  void twoCopiesThatOrderATieDifferentlyAreCaughtThoughTheyEndUpEqual() {
    assertThat(
            abc()
                .types("ana", "[x]abc")
                .types("ben", "[y]abc")
                .read(200, "yxabc")
                .endingAs("xyabc"))
        .containsExactly(RIGHT_PLACE);
  }

  @Test
  void aRunSplitBySomebodyWhoHadNotSeenItsEndIsCaught() {
    assertThat(abc().types("ana", "abc[d]").types("ben", "abc[x]").endingAs("abcdx")).isEmpty();
    assertThat(abc().types("ana", "abc[d]").types("ben", "abc[x]").endingAs("abcxd"))
        .containsExactly(WHOLE_RUNS);
  }

  @Test
  void aRunSplitBySomebodyWhoTypedFirstIsCaughtThoughItsEndWasAimedAt() {
    assertThat(
            abc()
                .types("ben", "abc[x]")
                .types("ana", "abc[d]")
                .deletes("ana", "abc[d]")
                .endingAs("abcxd"))
        .containsExactly(WHOLE_RUNS);
  }

  @Test
  void somebodyWhoHasSeenARunMayTypeIntoIt() {
    assertThat(abc().types("ana", "abc[d]").types("ben", "abc[x]d").endingAs("abcxd")).isEmpty();
  }

  @Test
  void aRestartEndsARun() {
    assertThat(
            abc()
                .dies("ana", 1)
                .start("ana")
                .types("ana", "abc[d]")
                .types("ben", "abc[x]")
                .endingAs("abcxd"))
        .isEmpty();
  }

  @Test
  void staleTextAndAFalse404AreCaughtButA503IsAllowed() {
    assertThat(abc().read(503, "").read(0, "").read(200, "abc").endingAs("abc")).isEmpty();
    assertThat(abc().read(200, "ab").endingAs("abc")).containsExactly(FRESH_READS);
    assertThat(abc().read(404, "").endingAs("abc")).containsExactly(FRESH_READS);
    assertThat(abc().read(500, "").endingAs("abc")).containsExactly(FRESH_READS);
  }

  @Test
  void aReadThatMissesASavedDeleteIsCaught() {
    assertThat(abc().deletes("ben", "a[b]c").read(200, "abc").endingAs("ac")).isEmpty();
    assertThat(abc().deletes("ben", "a[b]c").saved("ben").read(200, "abc").endingAs("ac"))
        .containsExactly(FRESH_READS);
  }

  @Test
  void aNewLaptopThatOpensOldTextIsCaught() {
    assertThat(abc().firstOpens("cat", "abc").endingAs("abc")).isEmpty();
    assertThat(abc().firstOpens("cat", "").endingAs("abc")).containsExactly(FRESH_READS);
  }

  @Test
  void aLaptopThatComesBackWithoutItsSavedEditsIsCaughtUnlessItsDiskWasLost() {
    assertThat(abc().dies("ana", 1).start("ana").shows("ana", "").endingAs("abc"))
        .containsExactly(OWN_EDITS);
    assertThat(
            abc()
                .dies("ana", 0)
                .add(new HistoryEntry.LaptopsReplaced(List.of("ana")))
                .start("ana")
                .shows("ana", "")
                .types("ana", "[x]")
                .endingAs("abcx"))
        .isEmpty();
  }

  @Test
  void aKilledLaptopMayLoseItsLastQuarterSecondAndNoMore() {
    assertThat(
            abc()
                .types("ben", "abc[x]")
                .after(0.1)
                .dies("ben", 0)
                .start("ben")
                .types("ben", "abc[y]")
                .saved("ben")
                .endingAs("abcy"))
        .isEmpty();
    assertThat(
            abc()
                .types("ben", "abc[x]")
                .after(0.3)
                .dies("ben", 0)
                .start("ben")
                .types("ben", "abc[y]")
                .endingAs("abcy"))
        .containsExactly(LAPTOP_DISK);
  }

  @Test
  void anEditThatWasNeverRepliedToMayLandOrNot() {
    assertThat(abc().diesTyping("ben", "x").quiet().settled().endingAs("abc")).isEmpty();
    assertThat(abc().diesTyping("ben", "x").quiet().settled().endingAs("abcx")).isEmpty();
  }

  @Test
  void anEditThatIsNeverSavedOrSentIsCaught() {
    assertThat(abc().types("ben", "abc[x]").quiet().settled().endingAs("abcx"))
        .containsExactly(NO_SILENT_LOSS);
    assertThat(
            abc()
                .types("ben", "abc[x]")
                .after(1)
                .dies("ben", 1)
                .start("ben")
                .quiet()
                .settled()
                .endingAs("abc"))
        .containsExactly(NO_SILENT_LOSS);
    assertThat(abc().refusedForGood("ben").endingAs("abc")).containsExactly(NO_SILENT_LOSS);
  }

  @Test
  void copiesThatMatchLateOrNeverAreCaught() {
    assertThat(
            abc().quiet().after(4.9).look("abc", "ab").look("abc", "abc").settled().endingAs("abc"))
        .isEmpty();
    assertThat(
            abc().quiet().after(5).look("abc", "ab").look("abc", "abc").settled().endingAs("abc"))
        .containsExactly(FIVE_SECONDS);
    assertThat(abc().quiet().after(5).look("ab", "ab").look("abc", "abc").settled().endingAs("abc"))
        .containsExactly(FIVE_SECONDS);
    assertThat(abc().quiet().after(60).look("abc", "ab").settled().endingAs("abc"))
        .containsExactly(SAME_TEXT);
  }

  @Test
  void a503IsAllowedOnlyUntilTheFiveSecondsAreOver() {
    assertThat(abc().quiet().after(4.9).read(503, "").settled().endingAs("abc")).isEmpty();
    assertThat(abc().quiet().after(5).read(503, "").settled().endingAs("abc"))
        .containsExactly(FIVE_SECONDS);
  }

  @Test
  void aLateLookShowsWhetherTheCopiesMatchedInTime() {
    assertThat(abc().quiet().after(9).lookAtUnchanged(4.1, "abc", "abc").settled().endingAs("abc"))
        .isEmpty();
    assertThat(abc().quiet().after(9).lookAtUnchanged(3.9, "abc", "abc").settled().endingAs("abc"))
        .containsExactly(FIVE_SECONDS);
    assertThat(abc().quiet().after(9).lookAtUnchanged(10, "abc", "abc").settled().endingAs("abc"))
        .as("a copy that has an edit, and says that it is older")
        .containsExactly(FIVE_SECONDS);
    assertThat(
            abc()
                .quiet()
                .after(5)
                .look("abc", "ab")
                .lookAtUnchanged(1, "abc", "abc")
                .settled()
                .endingAs("abc"))
        .as("a copy that was seen to differ, whatever it says")
        .containsExactly(FIVE_SECONDS);
  }

  @Test
  void eventsThatDoNotRebuildTheTextAreCaught() {
    assertThat(abc().shows("ben", "").hears("ben", 0, 0, "abc").shows("ben", "abc").endingAs("abc"))
        .isEmpty();
    assertThat(abc().shows("ben", "").hears("ben", 0, 0, "ab").shows("ben", "abc").endingAs("abc"))
        .containsExactly(TRUE_EVENTS);
    assertThat(abc().shows("ben", "").hears("ben", 1, 0, "abc").endingAs("abc"))
        .containsExactly(TRUE_EVENTS);
  }

  @Test
  void theWatcherTextAgreesWithAPlainString() {
    var random = new Random(1);
    var model = new StringBuilder("x".repeat(10_000));
    var watcherText = new WatcherText(model.toString());
    for (int step = 0; step < 2000; step++) {
      int at = random.nextInt(model.length() + 1);
      int count = Math.min(random.nextInt(3000), model.length() - at);
      assertThat(watcherText.delete(at, count)).isEqualTo(model.substring(at, at + count));
      String text = Integer.toString(step).repeat(random.nextInt(800));
      watcherText.insert(at, text);
      model.replace(at, at + count, text);
      assertThat(watcherText.at(at - 1))
          .isEqualTo(at == 0 ? RecordedEdit.EDGE : model.charAt(at - 1));
    }
    assertThat(watcherText.text()).isEqualTo(model.toString());
  }
}
