package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.Conditions;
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
  void withNoTagItOnlyFillsAStoryOrRepeatsItself() {
    assertThat(put("robot", "He is guilty.")).isEqualTo(200);
    assertThat(put("other", "He is guilty.")).isEqualTo(200);
    desk.story.insert(ANA, 6, "not ", 0);

    assertThat(put("robot", "He is guilty.")).isEqualTo(200);
    assertThat(put("other", "He is guilty.")).isEqualTo(200);
    assertThat(put("third", "He is guilty.")).isEqualTo(428);
    assertThat(put("robot", "He is guilty!")).isEqualTo(428);
    assertThat(put("robot", "He is guilty!", "*")).isEqualTo(428);
    assertThat(desk.story.text()).isEqualTo("He is not guilty.");

    desk.story.delete(ANA, 0, desk.story.length(), 0);
    assertThat(put("robot", "Acquitted.")).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Acquitted.");
  }

  @Test
  void aRepeatGetsTheTagThatItsWriteHadThoughOthersHaveWrittenSince() {
    put("zoe", "Dead: 12");
    String named = desk.tag();
    put("robot", "Dead: 13", named);
    String written = desk.tag();
    put("ana", "Dead: 14", written);

    Replacement repeat = desk.put("robot", "Dead: 13", named);

    assertThat(desk.statusOf(repeat)).isEqualTo(200);
    assertThat(repeat.tagIn(desk.read())).isEqualTo(written);
  }

  @Test
  void oneThatFindsItsTextThereGetsTheCurrentTag() {
    put("robot", "Dead: 12");
    put("ana", "Dead: 13", desk.tag());
    put("ana", "Dead: 12", desk.tag());

    Replacement again = desk.put("robot", "Dead: 12");

    assertThat(desk.statusOf(again)).isEqualTo(200);
    assertThat(again.tagIn(desk.read())).isEqualTo(desk.tag());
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

    put("robot", "The minister is ill.");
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
  void aRobotThatRepeatsItsFileSoonStoresNothingMore() {
    repeatUntilQuiet();
    String version = desk.version();

    assertThat(put("robot", "Dead: 12", desk.tag())).isEqualTo(200);
    Replacement bare = desk.put("other", "Dead: 12");
    assertThat(desk.statusOf(bare)).isEqualTo(200);

    assertThat(bare.tagIn(desk.read())).isEqualTo(desk.tag());
    assertThat(desk.turns).hasSize(101);
    assertThat(desk.version()).isEqualTo(version);
  }

  @Test
  void itStillShutsOutEveryCopyOfAnEarlierTry() {
    repeatUntilQuiet();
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
  void itsNextChangeIsMadeOnceItHasReadTheTagAgain() {
    desk.story.insert(ANA, 0, "Dead: 12", 0);
    repeatUntilQuiet();

    assertThat(putOverOwnWords("Dead: 13")).isEqualTo(412);
    assertThat(putOverOwnWords("Dead: 13")).isEqualTo(200);
    assertThat(putOverOwnWords("Dead: 14")).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Dead: 14");
  }

  @Test
  void anAbandonedFirstPutDoesNotFillATextThatWasPutAndEmptiedSince() {
    put("robot", "Acquitted.");
    desk.story.delete(ANA, 0, desk.story.length(), 0);
    var ifNew = new Conditions(List.of(), List.of("*"));

    assertThat(
            desk.statusOf(
                new Replacement(Section.BODY, "Guilty.", ifNew, false, desk.plannerFor("robot"))))
        .isEqualTo(412);
  }

  @Test
  void aTryThatItsTwinOvertakesStillGets200() {
    Replacement slow = desk.put("robot", "Dead: 12");
    Author author = slow.planFor(desk.read()).getFirst().author();
    put("robot", "Dead: 12");
    desk.story.setField(author, PutField.NAME, "", 0);

    assertThat(desk.statusOf(slow)).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void soDoesOneThatWaitsForItsTwinAndItSpoilsNoTag() {
    List<Edit> twin = desk.put("robot", "Dead: 12").planFor(desk.read());
    desk.story.setField(twin.getFirst().author(), PutField.NAME, "", 0);
    desk.turns.add(new WriteTurn(MemoryTarget.CLUSTER, 3_000, twin.getFirst().author()));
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
  void soDoesOneWhoseTextIsDeletedMeanwhile() {
    desk.story.insert(ANA, 0, "Dead: 12", 0);
    Replacement slow = desk.put("robot", "Dead: 12");
    desk.story.setField(slow.planFor(desk.read()).getFirst().author(), PutField.NAME, "", 0);
    desk.story.delete(ANA, 0, 8, 0);

    assertThat(desk.statusOf(slow)).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Dead: 12");
  }

  @Test
  void oneThatIsRefusedStoresNothingAndSpoilsNoTag() {
    put("robot", "Dead: 12");
    String tag = desk.tag();
    String version = desk.version();

    assertThat(put("robot", "Dead: 13", "\"other\"")).isEqualTo(412);

    assertThat(desk.version()).isEqualTo(version);
    assertThat(desk.turns).hasSize(1);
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
  void aCorrectionOfAQuietTextCanBeTakenIn() {
    repeatUntilQuiet();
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

  private int putOverOwnWords(String text) {
    var conditions = new Conditions(List.of(desk.tag()), List.of());
    return desk.statusOf(
        new Replacement(Section.BODY, text, conditions, true, desk.plannerFor("robot")));
  }

  private void repeatUntilQuiet() {
    put("robot", "Dead: 12");
    for (int i = 0; i < 300; i++) {
      assertThat(put("robot", "Dead: 12", desk.tag())).isEqualTo(200);
    }
  }
}
