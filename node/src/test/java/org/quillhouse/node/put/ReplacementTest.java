package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// Which text a PUT may replace.
class ReplacementTest {
  private static final Author ANA = new Author("ana", 1);

  private final MemoryTarget desk = new MemoryTarget();

  @Test
  void aPutWithNoTagOnlyFillsATextThatWasNeverWrittenOrRepeatsItself() {
    assertThat(put("robot", "He is guilty.")).isEqualTo(200);
    assertThat(put("other", "He is guilty.")).isEqualTo(200);
    desk.story.insert(ANA, 6, "not ", 0);

    assertThat(put("robot", "He is guilty.")).isEqualTo(200);
    assertThat(put("other", "He is guilty.")).isEqualTo(428);
    assertThat(put("robot", "He is guilty!")).isEqualTo(428);
    assertThat(put("robot", "He is guilty!", "*")).isEqualTo(428);
    assertThat(desk.story.text()).isEqualTo("He is not guilty.");

    desk.story.delete(ANA, 0, desk.story.length(), 0);
    assertThat(put("robot", "Acquitted.")).isEqualTo(428);
    assertThat(put("robot", "Acquitted.", desk.tag())).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Acquitted.");
  }

  @Test
  void aPutThatChangesNothingAndAnEmptyPatchEachShutOutTheOtherKindAfterAnyNumberOfThem() {
    repeatOverAndOver();
    String version = desk.version();
    put("robot", "Dead: 12", desk.tag());
    assertThat(desk.statusOf(desk.patch("robot", version, new Splice(8, 0, "0")))).isEqualTo(412);

    String tag = "";
    for (int i = 0; i < 300; i++) {
      tag = desk.tag();
      assertThat(desk.statusOf(desk.patch("robot", desk.version()))).isEqualTo(200);
    }

    assertThat(put("robot", "Dead: 120", tag)).isEqualTo(412);
    assertThat(put("robot", "Dead: 13", desk.tag())).isEqualTo(200);
  }

  @Test
  void aHeldUpFirstPutDoesNotFillATextThatWasTypedAndEmptiedSince() {
    desk.story.insert(ANA, 0, "Acquitted.", 0);
    desk.story.delete(ANA, 0, desk.story.length(), 0);

    assertThat(put("robot", "Guilty.")).isEqualTo(428);
    assertThat(putIfNew("Guilty.")).isEqualTo(412);
    assertThat(desk.story.text()).isEmpty();
  }

  @Test
  void aTagOutlastsALateCopyOfTheFirstPut() {
    put("robot", "Dead: none");
    String tag = desk.tag();

    assertThat(put("robot", "Dead: none")).isEqualTo(200);

    assertThat(put("robot", "Dead: 12", tag)).isEqualTo(200);
    assertThat(put("robot", "Dead: 13", tag)).isEqualTo(412);
  }

  @Test
  void aRepeatGetsTheTagThatItsWriteHadThoughOthersHaveWrittenSince() {
    put("zoe", "Dead: 12");
    String named = desk.tag();
    put("robot", "Dead: 13", named);
    String written = desk.tag();
    put("ana", "Dead: 14", written);

    Replacement repeat = desk.put("robot", "Dead: 13", named);

    assertThat(tagAfter(repeat)).isEqualTo(written);
  }

  @Test
  void oneThatFindsItsTextThereGetsTheCurrentTag() {
    put("robot", "Dead: 12");
    put("ana", "Dead: 13", desk.tag());
    put("ana", "Dead: 12", desk.tag());

    Replacement again = desk.put("robot", "Dead: 12");

    assertThat(tagAfter(again)).isEqualTo(desk.tag());
  }

  @Test
  void aLateCopyDoesNotLandOnceTheOldTextIsBack() {
    put("robot", "Dead: 12");
    String tag = desk.tag();
    put("robot", "Dead: 13", tag);
    put("robot", "Dead: 12", desk.tag());

    assertThat(put("robot", "Dead: 13", tag)).isEqualTo(412);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void aRepeatDoesNotFillATextThatWasEmptiedSince() {
    put("robot", "The minister has died.");
    desk.story.delete(ANA, 0, desk.story.length(), 0);

    assertThat(put("robot", "The minister has died.")).isEqualTo(200);
    assertThat(desk.story.text()).isEmpty();

    put("robot", "The minister is ill.", desk.tag());
    desk.story.delete(ANA, 0, desk.story.length(), 0);

    assertThat(put("robot", "The minister has died.")).isEqualTo(428);
    assertThat(desk.story.text()).isEmpty();
  }

  @Test
  void oneThatChangesNothingStillShutsOutAnEarlierTry() {
    put("robot", "Dead: 12");
    String tag = desk.tag();

    assertThat(put("robot", "Dead: 12", tag)).isEqualTo(200);

    assertThat(put("robot", "Dead: 13", tag)).isEqualTo(412);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void aRobotThatRepeatsItsFileSeldomAddsToTheStoryAndReadsNoLongLedger() {
    repeatOverAndOver();
    for (int i = 0; i < 300; i++) {
      assertThat(tagAfter(desk.put("other", "Dead: 12", desk.tag()))).isEqualTo(desk.tag());
      assertThat(put("robot", "Dead: 12", desk.tag())).isEqualTo(200);
    }

    assertThat(desk.openings())
        .as("the first PUT, and one of 900 repeats for each user of each of four ledgers")
        .hasSize(8);
    assertThat(desk.ledgers.values())
        .flatMap(Map::values)
        .allMatch(it -> it.size() <= WriteLog.TURNS_A_LEDGER + 1);
  }

  @Test
  void aPutThatChangesNothingShutsOutAnEarlierTryAfterAnyNumberOfThem() {
    repeatOverAndOver();
    for (int repeats = 1; repeats < 5; repeats++) {
      String abandoned = desk.tag();
      for (int i = 0; i < repeats; i++) {
        assertThat(put("robot", "Dead: 12", desk.tag())).isEqualTo(200);
      }

      assertThat(put("robot", "Dead: 13", abandoned)).isEqualTo(412);
      assertThat(put("robot", "Dead: 13", abandoned)).isEqualTo(412);
      assertThat(desk.story.text()).isEqualTo("Dead: 12");
    }
  }

  @Test
  void aChangeAfterManyRepeatsIsMadeAtItsFirstTry() {
    desk.story.insert(ANA, 0, "Dead: 12", 0);
    repeatOverAndOver();

    assertThat(putOverOwnWords("Dead: 13")).isEqualTo(200);
    assertThat(putOverOwnWords("Dead: 14")).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Dead: 14");
  }

  @Test
  void anAbandonedFirstPutDoesNotFillATextThatWasPutAndEmptiedSince() {
    put("robot", "Acquitted.");
    desk.story.delete(ANA, 0, desk.story.length(), 0);

    assertThat(putIfNew("Guilty.")).isEqualTo(412);
  }

  @Test
  void aTryThatItsTwinOvertakesStillGets200() {
    Replacement slow = desk.put("robot", "Dead: 12");
    desk.planOf(slow);
    put("robot", "Dead: 12");
    desk.story.setField(slow.author(), PutField.NAME, "", 0);

    assertThat(desk.statusOf(slow)).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void soDoesOneThatWaitsForItsTwinAndItSpoilsNoTag() {
    List<Edit> twin =
        desk.takeTurnAndDie(desk.put("robot", "Dead: 12"), MemoryTarget.CLUSTER, 3_000);
    var tags = new ArrayList<String>();
    desk.duringPause =
        () -> {
          desk.offer(twin);
          tags.add(desk.tag());
        };

    assertThat(put("robot", "Dead: 12")).isEqualTo(200);

    assertThat(put("ana", "Dead: 13", tags.getFirst())).isEqualTo(200);
  }

  @Test
  void aFirstPutIsRefusedIfSomebodyTypesAndDeletesWhileItWaitsForItsTurn() {
    Replacement slow = desk.put("robot", "Dead: 12");
    desk.planOf(slow);
    desk.story.setField(slow.author(), PutField.NAME, "", 0);
    desk.story.insert(ANA, 0, "Dead: 12", 0);
    desk.story.delete(ANA, 0, 8, 0);

    assertThat(desk.statusOf(slow)).isEqualTo(428);
    assertThat(desk.story.text()).isEmpty();
  }

  @Test
  void oneThatIsRefusedStoresNothingAndSpoilsNoTag() {
    put("robot", "Dead: 12");
    String tag = desk.tag();
    String version = desk.version();

    assertThat(put("robot", "Dead: 13", "\"other\"")).isEqualTo(412);

    assertThat(desk.version()).isEqualTo(version);
    assertThat(desk.turns(Part.BODY, 0)).hasSize(1);
    assertThat(put("robot", "Dead: 13", tag)).isEqualTo(200);
  }

  @Test
  void theCommandReplacesOnlyATextInWhichItsUserHadTheLastWord() {
    desk.story.insert(new Author("robot", 99), 0, "He is not guilty.", 0);
    assertThat(putOverOwnWords("He is not guilty!")).isEqualTo(200);

    desk.story.delete(ANA, 6, 10, 0);
    assertThat(putOverOwnWords("He is not guilty?")).isEqualTo(409);

    desk.story.insert(ANA, 0, "Jury: ", 0);
    put("robot", "Jury: He is guilty.", desk.tag());
    assertThat(putOverOwnWords("Jury: He is guilty. More soon.")).isEqualTo(200);

    put("other", "Jury: He is guilty. Ends.", desk.tag());
    assertThat(putOverOwnWords("Jury: He is guilty. More later.")).isEqualTo(409);
  }

  @Test
  void aCorrectionBackToTheUsersOldFigureIsNotTheUsersOwn() {
    put("robot", "Dead: 12");
    correctTo("21");
    put("robot", "Dead: 21", desk.tag());
    correctTo("12");

    assertThat(putOverOwnWords("Dead: 21")).isEqualTo(409);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void norIsATextFromWhichAColleagueTookBackWordsThatTheUserHadTakenIn() {
    put("robot", "He is guilty.");
    desk.story.insert(ANA, 6, "not ", 0);
    put("robot", "He is not guilty.", desk.tag());
    desk.story.delete(ANA, 6, 10, 0);

    assertThat(putOverOwnWords("He is not guilty.")).isEqualTo(409);
  }

  @Test
  void aColleaguesHeadlineLeavesTheTextTheUsersOwn() {
    desk.story.insert(new Author("robot", 99), 0, "Dead: 12", 0);
    desk.story.insert(ANA, Section.HEADLINE, 0, "Quake", 0);

    assertThat(putOverOwnWords("Dead: 13")).isEqualTo(200);
  }

  @Test
  void aCorrectionCanBeTakenInAfterManyRepeats() {
    repeatOverAndOver();
    correctTo("21");
    assertThat(put("robot", "Dead: 21", desk.tag())).isEqualTo(200);

    assertThat(putOverOwnWords("Dead: 22")).isEqualTo(200);
  }

  @Test
  void whatTheFirstReleaseStoredOfAnUnfinishedPutMakesNoStoryAndStopsNoOther() {
    store("part 7 AAAA", "change 7 5 abc", "arrived 1", "vote 1 1 7", "vote 1 2 7");
    assertThat(exists()).isFalse();

    assertThat(put("robot", "Dead: 12")).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void butItsPutOfAnEmptyTextStillMakesOne() {
    store("arrived 1", "vote 1 1 7");

    assertThat(exists()).isTrue();
  }

  private void correctTo(String figure) {
    desk.story.delete(ANA, 6, 8, 0);
    desk.story.insert(ANA, 6, figure, 0);
  }

  private void store(String... values) {
    for (String value : values) {
      desk.story.setField(new Author("robot", 99), PutField.NAME, value, 0);
    }
  }

  private boolean exists() {
    return StoryExistence.exists(TextSnapshot.of(desk.read()));
  }

  private int put(String user, String text, String... ifMatch) {
    return desk.statusOf(desk.put(user, text, ifMatch));
  }

  private String tagAfter(Replacement put) {
    return put.tagAt(desk.land(put, Calls.DIRECT).count());
  }

  private int putIfNew(String text) {
    var ifNew = new Conditions(List.of(), List.of("*"));
    return desk.statusOf(
        new Replacement(Section.BODY, text, ifNew, false, desk.plannerFor("robot")));
  }

  private int putOverOwnWords(String text) {
    var conditions = new Conditions(List.of(desk.tag()), List.of());
    return desk.statusOf(
        new Replacement(Section.BODY, text, conditions, true, desk.plannerFor("robot")));
  }

  private void repeatOverAndOver() {
    put("robot", "Dead: 12");
    for (int i = 0; i < 300; i++) {
      assertThat(put("robot", "Dead: 12", desk.tag())).isEqualTo(200);
    }
  }
}
