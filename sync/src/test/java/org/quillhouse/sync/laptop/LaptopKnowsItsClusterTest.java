package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.RestoredCluster.Person;

/// Promise 24: a restore of a story's own desk gets the user's words back, and no other desk gets
/// any.
class LaptopKnowsItsClusterTest {
  private final RestoredCluster desk = new RestoredCluster();
  private final Person ana = desk.arrive("ana");
  private final Person ben = desk.arrive("ben");

  LaptopKnowsItsClusterTest() {
    desk.script(0, "Verdict: .");
    desk.backUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoryThatNobodyOpensAgainGetsItsWordsBack(boolean isInterrupted) {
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
    desk.renameCluster(1);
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
}
