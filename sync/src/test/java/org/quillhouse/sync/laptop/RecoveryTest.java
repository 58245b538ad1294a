package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.RestoredDesk.Person;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Promise 24: the cluster has gone back to a backup, and laptops have steps that it lacks.
class RecoveryTest {
  private final RestoredDesk desk = new RestoredDesk(1);
  private final Person ana = desk.arrive("ana");
  private final Person ben = desk.arrive("ben");

  RecoveryTest() {
    desk.script(0, "Verdict: .");
    desk.backUp();
  }

  @Test
  void wordsTypedAfterAScriptsLostEditComeBackAndAreUnsavedUntilThen() {
    desk.script(0, "Tally 7. ");
    ana.typeAfter("Verdict: ", "guilty");
    ana.story.setField("slug", "TRIAL");
    desk.pass(20);
    MovingCaret caret = ana.story.newCaret();
    caret.moveTo("Tally 7. Verdict: gui".length());
    desk.restore();

    ana.laptop.online();
    desk.pass(1_000);
    assertThat(ana.story.unsaved()).isPositive();
    assertThat(ana.story.isLive()).isFalse();
    ana.fixture.events.clear();

    assertThat(desk.agreedText(ana, ben)).isEqualTo("Verdict: guilty.");
    assertThat(desk.saved().history().fields()).containsEntry("slug", "TRIAL");
    assertThat(caret.position()).isEqualTo("Verdict: gui".length());
    assertThat(ana.fixture.events).contains("saved 2");
    assertThat(ana.story.insert(0, "!")).isEqualTo(3);
    ana.fixture.list(files -> assertThat(files).anyMatch(name -> name.endsWith(".txt")));
    ana.fixture.pass(1);
  }

  @Test
  void colleaguesWhoReturnTogetherRestoreTheVerySameEdits() {
    ben.typeAfter("Verdict: ", "not ");
    ana.typeAfter("not ", "guilty");
    ben.typeAfter("guilty", " at all");
    var version = desk.saved().history().version();
    desk.restore();

    assertThat(desk.agreedText(ana, ben)).isEqualTo("Verdict: not guilty at all.");
    assertThat(desk.saved().history().version()).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aColleagueWhoReturnsLaterPutsHisWordsWhereTheyWere(boolean anaIsFirst) {
    desk.script(0, "Tally 7. ");
    ben.typeAfter("Verdict: ", "he is surely ");
    ana.typeAfter("surely ", "guilty of theft");
    ana.delete("surely ");
    ben.typeAfter("he is ", "not ");
    ben.delete("theft");
    ben.typeAfter("guilty of ", "fraud");
    desk.restore();

    desk.agreedText(anaIsFirst ? ana : ben);

    assertThat(desk.agreedText(ana, ben)).isEqualTo("Verdict: he is not guilty of fraud.");
  }

  @Test
  void soDoesOneWhoNeverSawWhatWasTypedAmongThem() {
    ben.typeAfter("Verdict: ", "he is surely guilty");
    ben.laptop.offline();
    ana.typeAfter("Verdict: ", "so ");
    ana.typeAfter("he is ", "not ");
    ana.delete("surely ");
    ana.typeAfter("guilty", " at all");
    desk.restore();

    assertThat(desk.agreedText(ana)).isEqualTo("Verdict: so not  at all.");
    ana.typeAfter(" at all", "!");

    assertThat(desk.agreedText(ana, ben)).isEqualTo("Verdict: so he is not guilty at all!.");
  }

  @Test
  void aUsersSecondLaptopDoesNotBringHerWordsAgain() {
    Person second = desk.arrive("ana");
    ben.typeAfter("Verdict: ", "not ");
    ana.typeAfter("not ", "guilty");
    desk.restore();

    desk.agreedText(ana);
    desk.agreedText(ben);

    assertThat(desk.agreedText(second, ana, ben)).isEqualTo("Verdict: not guilty.");
  }

  @Test
  void aRecoveryThatCrossesWithTheLostEditsLeavesTheWordsOnce() {
    Person second = desk.arrive("ana");
    ben.typeAfter("Verdict: ", "not ");
    ana.typeAfter("not ", "guilty");
    desk.restore();
    ana.laptop.online();
    ana.fixture.syncMillis = 100;
    for (int waited = 0; waited < 10_000 && ana.screen.indexOf("not") >= 0; waited += 5) {
      desk.pass(5);
    }
    ana.laptop.offline();

    assertThat(desk.agreedText(second, ben)).isEqualTo("Verdict: not guilty.");
    assertThat(desk.agreedText(ana, second, ben)).isEqualTo("Verdict: not guilty.");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15, 20, 40})
  void aPowerCutDuringTheRecoveryNeitherLosesNorDoubles(int afterMillis) {
    desk.script(0, "Tally 7. ");
    ana.typeAfter("Verdict: ", "guilty");
    desk.restore();
    ana.typeAfter("guilty", " as charged");
    ana.fixture.syncMillis = 8;
    ana.laptop.online();
    for (int waited = 0; waited < 10_000 && ana.screen.indexOf("Tally") >= 0; waited += 5) {
      desk.pass(5);
    }

    desk.pass(afterMillis);
    ana.cutPower();

    assertThat(ana.story.lastEdit()).isEqualTo(2);
    assertThat(desk.agreedText(ana)).isEqualTo("Verdict: guilty as charged.");
  }

  @Test
  void nobodyCanCancelLostWordsBySayingThatSheDeletedThemWithoutHavingSeenThem() {
    ana.typeAfter("Verdict: ", "not guilty");
    Author typist = desk.saved().history().authorsOf("ana").getFirst();
    desk.restore();
    var notes = new ByteWriter();
    notes.writeVarint(2);
    for (int length : List.of(4, 1_000_000)) {
      notes.writeAuthor(typist);
      IntStream.of(0, length, 2, 0).forEach(notes::writeVarint);
    }
    String body = "remade " + Base64.getEncoder().encodeToString(notes.toBytes());
    desk.saved().apply(new Edit.Annotation(new Author("eve", 1), 0, null, false, body));

    assertThat(desk.agreedText(ana)).isEqualTo("Verdict: not guilty.");
  }

  @Test
  void wordsThatAColleagueDeletedStayDeletedThoughSheHasLeft() {
    ben.typeAfter("Verdict: ", "he is surely ");
    ben.delete("he ");
    ben.typeAfter("surely ", "not guilty");
    ana.delete("not ");
    desk.restore();
    desk.agreedText(ana);
    ana.laptop.offline();

    assertThat(desk.agreedText(ben)).isEqualTo("Verdict: is surely guilty.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoryThatNobodyOpensAgainGetsItsWordsBack(boolean isInterrupted) {
    desk.script(0, "Tally 7. ");
    ana.typeAfter("Verdict: ", "guilty");
    ana.story.close();
    desk.restore();

    if (isInterrupted) {
      ana.laptop.online();
      desk.pass(5);
      ana.cutPowerAndOpenNothing();
    }
    ana.laptop.online();
    desk.pass(15_000);

    assertThat(desk.saved().text()).isEqualTo("Verdict: guilty.");
    ana.cutPowerAndOpenNothing();
    ana.laptop.online();
    desk.pass(1_000);
    ana.fixture.list(files ->
        assertThat(files)
            .filteredOn(name -> name.endsWith(".cluster"))
            .singleElement()
            .asString()
            .endsWith("2-0000000000000001.cluster"));
    ana.fixture.pass(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherDeskGetsNoStoryAndHerOwnStillGetsHerWordsBack(boolean restarts) {
    ben.story.close();
    ana.typeAfter("Verdict: ", "guilty");
    ana.story.close();

    // An unrelated cluster, and then a restore of that one.
    for (int cluster = 0; cluster < 2; cluster++) {
      desk.replaceCluster(2);
      if (restarts) {
        ana.cutPowerAndOpenNothing();
      }
      ana.laptop.online();
      desk.pass(15_000);
      assertThat(desk.saved().text()).isEmpty();
    }

    desk.restore();
    ana.laptop.online();
    desk.pass(15_000);
    assertThat(desk.saved().text()).isEqualTo("Verdict: guilty.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "closed", "restarted"})
  void aStoryWithUnsavedEditsIsKeptFromAnotherDeskWhichHasItsOwnCopy(String state) {
    ben.story.close();
    ana.typeAfter("Verdict: ", "guilty");
    desk.replaceCluster(2);
    ana.typeAfter("guilty", " as charged");
    switch (state) {
      case "closed" -> ana.story.close();
      case "restarted" -> ana.cutPowerAndOpenNothing();
      default -> {}
    }

    ana.laptop.online();
    desk.pass(15_000);
    assertThat(desk.saved().history().steps()).isZero();
    if (state.equals("open")) {
      assertThat(ana.fixture.events).anyMatch(event -> event.contains("another desk"));
      ana.story.close();
    }
    ana.reopen();
    ana.typeAfter("", "Rain.");
    assertThat(desk.agreedText(ana)).isEqualTo("Rain.");
    ana.story.close();

    desk.restore();
    ana.laptop.online();
    desk.pass(15_000);
    assertThat(desk.saved().text()).isEqualTo("Verdict: guilty as charged.");
  }

  @Test
  void aLaptopThatStartsOfflineShowsTheCopyOfItsTokensDesk() {
    ben.typeAfter("Verdict: ", "guilty");
    ben.story.close();
    desk.replaceCluster(2);
    desk.script(0, "Rain.");
    ben.laptop.online();
    desk.pass(50);
    ben.reopen();
    ben.typeAfter("Rain", " again");

    for (int issuer = 1; issuer <= 2; issuer++) {
      byte[] claims = "{\"iss\":\"%016x\"}".formatted(issuer).getBytes(StandardCharsets.UTF_8);
      ben.token = "." + Base64.getUrlEncoder().encodeToString(claims) + ".";
      ben.cutPower();
      assertThat(ben.screen).hasToString(issuer == 1 ? "Verdict: guilty." : "Rain again.");
    }
  }

  @Test
  void aClusterThatIsGivenTheOldDesksIdLateIsRememberedAsThatDesk() {
    ben.typeAfter("Verdict: ", "guilty");
    ben.story.close();
    desk.replaceCluster(2);
    ben.laptop.online();
    desk.pass(50);
    desk.renameDesk(1);
    ben.laptop.online();
    desk.pass(15_000);
    byte[] claims = "{\"iss\":\"%016x\"}".formatted(2).getBytes(StandardCharsets.UTF_8);
    ben.token = "." + Base64.getUrlEncoder().encodeToString(claims) + ".";
    ben.reopen();
    ben.typeAfter("guilty", "!");
    desk.pass(500);

    ben.cutPower();

    assertThat(ben.screen.toString()).contains("guilty!");
  }

  @Test
  void aRestoreAtANewAddressGetsHerWordsBackToo() {
    ana.typeAfter("Verdict: ", "guilty");
    ana.story.close();
    desk.restore();

    desk.address = "b1";
    ana.cutPowerAndOpenNothing();
    ana.laptop.online();
    desk.pass(15_000);

    assertThat(desk.saved().text()).isEqualTo("Verdict: guilty.");
  }

  @Test
  void aCheckThatWasInterruptedDoesNotGoOnAtAnotherDesk() {
    ana.typeAfter("Verdict: ", "guilty");
    ana.story.close();
    desk.restore();
    desk.isCatchingUpStalled = true;
    ana.laptop.online();
    desk.pass(200);

    desk.replaceCluster(2);
    desk.isCatchingUpStalled = false;
    ana.laptop.online();
    desk.pass(15_000);

    assertThat(desk.saved().text()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSecondRestoreDoesNotMakeHerOtherLaptopDoubleHerWords(boolean otherIsFirst) {
    Person other = desk.arrive("ana");
    desk.script(0, "Tally 7. ");
    ana.typeAfter("Verdict: ", "not guilty");
    desk.restore();
    desk.script(0, "Tally 8. ");
    desk.agreedText(ana);
    desk.restore();

    desk.agreedText(otherIsFirst ? other : ana);

    assertThat(desk.agreedText(ana, other)).isEqualTo("Verdict: not guilty.");
  }

  /// Each laptop is cut off between making its words again and sending them.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLaterOfTwoRecoveriesThatCrossedPutsTheWordsInOrder(boolean anaIsFirst) {
    desk.script(0, "Tally 7. ");
    ben.typeAfter("Verdict: ", "not ");
    ana.typeAfter("not ", "guilty ");
    ben.typeAfter("guilty ", "at all");
    desk.restore();
    ana.recoverWithoutSending("Tally");
    ben.recoverWithoutSending("Tally");
    Person first = anaIsFirst ? ana : ben;
    Person later = anaIsFirst ? ben : ana;
    desk.agreedText(first);
    first.laptop.offline();

    later.cutPowerAndOpenNothing();
    later.laptop.online();
    desk.pass(3_000);

    assertThat(desk.saved().text()).isEqualTo("Verdict: not guilty at all.");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("recoveries", 25));
  }

  /// Every character is different, so that one which is lost, doubled or back from the dead shows.
  @ParameterizedTest
  @MethodSource("seeds")
  void howeverLaptopsReturnAndFailEachWordEndsUpThereOnce(int seed) {
    var random = new SplittableRandom(seed);
    var storm = new RestoredDesk(seed);
    List<Person> all = List.of("ana", "ben", "cleo", "ana").stream().map(storm::arrive).toList();
    storm.script(0, "backup");
    storm.backUp();
    var expected = new HashSet<Integer>("backup".chars().boxed().toList());
    var scripted = new ArrayList<Integer>();
    for (int turn = 0; turn < 80; turn++) {
      Person person = all.get(random.nextInt(all.size()));
      int at = random.nextInt(person.screen.length() + 1);
      int letter = 0x4e00 + turn;
      int act = random.nextInt(10);
      if (turn == 40) {
        storm.restore();
      } else if (turn < 40 && act == 0) {
        storm.script(0, Character.toString(letter));
        scripted.add(letter);
      } else if (turn > 40 && act < 3) {
        person.laptop.online();
      } else if (turn > 40 && act == 3) {
        person.laptop.offline();
      } else if (turn > 40 && act == 4) {
        person.cutPower();
      } else if (turn < 40 && act < 3 && at < person.screen.length()) {
        expected.remove((int) person.screen.charAt(at));
        person.delete(at, at + 1);
      } else {
        person.type(at, Character.toString(letter));
        expected.add(letter);
      }
      storm.pass(turn > 40 ? 10 + random.nextInt(2_000) : 20);
    }

    storm.agreedText(all.toArray(Person[]::new));

    assertThat(storm.saved().text().chars().boxed())
        .as("seed %d", seed)
        .doesNotContainAnyElementsOf(scripted.isEmpty() ? List.of(0) : scripted)
        .containsExactlyInAnyOrderElementsOf(expected);
  }
}
