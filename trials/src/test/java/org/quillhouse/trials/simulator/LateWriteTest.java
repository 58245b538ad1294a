package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A node offers a script's write as a laptop would, so here a laptop offers the same steps.
class LateWriteTest {
  private static final Author WRITE = new Author("ana", 7);

  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final Laptop ben = cluster.laptop("ben", cluster.servers.getLast(), true);

  enum Meanwhile {
    NOTHING,
    THE_OTHER_HOMES_RESTART,
    ANOTHER_HOME_RESTARTS_AND_THE_THIRD_STOPS,
    ANOTHER_HOME_LOSES_ITS_DISK
  }

  @ParameterizedTest
  @EnumSource
  void anUnansweredPutDoesNotLandBesideAKeyThatWasSavedSince(Meanwhile meanwhile) {
    OpenStory desk = openBeforeAPut();
    Server first = cluster.servers.getFirst();
    Laptop script = cluster.laptop("ana", first, true);
    OpenStory read = script.open("roll");
    cluster.pass(500);

    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(first);
    read.take(planIn(read));
    cluster.pass(500);
    script.machine.offline();
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    Server second = cluster.servers.get(1);
    Server third = cluster.servers.getLast();
    switch (meanwhile) {
      case NOTHING -> {}
      case THE_OTHER_HOMES_RESTART -> List.of(second, third).forEach(cluster::restart);
      case ANOTHER_HOME_RESTARTS_AND_THE_THIRD_STOPS -> {
        cluster.restart(second);
        third.process().pause();
      }
      case ANOTHER_HOME_LOSES_ITS_DISK -> cluster.wipe(second);
    }
    mend.run();
    cluster.pass(10_000);
    if (meanwhile == Meanwhile.ANOTHER_HOME_RESTARTS_AND_THE_THIRD_STOPS) {
      cluster.restart(third);
      cluster.pass(10_000);
    }

    assertThat(savedText()).isEqualTo("Unconfirmed. Dead: 1");
    assertNoAlarm();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatIsSavedWhileAPutIsPlannedCancelsItWithNoAlarm(boolean isAHomeDown) {
    OpenStory desk = openBeforeAPut();
    OpenStory script = scriptBeside(isAHomeDown);
    List<Edit> plan = planIn(script);
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);

    script.take(plan);
    cluster.pass(10_000);

    // A laptop, unlike a node, makes a refused write again under another author.
    assertThat(desk.replica().history().editsOf(WRITE, 1, 3))
        .containsExactly(PutField.cancellationOf(WRITE));
    assertNoAlarm();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyInTheHeadlineDoesNotCancelAPutOfTheBody(boolean isAHomeDown) {
    OpenStory desk = openBeforeAPut();
    OpenStory script = scriptBeside(isAHomeDown);
    List<Edit> plan = planIn(script);
    desk.setField("headline", "Toll rises");
    cluster.millisUntil(() -> desk.unsaved() == 0);

    script.take(plan);
    cluster.pass(10_000);

    assertThat(desk.replica().history().count(WRITE)).isEqualTo(plan.getLast().end());
    assertNoAlarm();
  }

  @Test
  void aPutThatARestoreLostComesBackBesideLaterKeys() {
    openBeforeAPut();
    List<byte[]> backup = cluster.savedBatches("roll");
    Laptop witness = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory script = witness.open("roll");
    cluster.pass(500);
    List<Edit> plan = planIn(script);
    script.take(plan);
    cluster.millisUntil(() -> script.unsaved() == 0);
    witness.machine.offline();
    ben.machine.offline();

    cluster.restore("roll", backup, true);
    OpenStory desk = cluster.laptop("cy", cluster.servers.getLast(), true).open("roll");
    cluster.millisUntil(desk::isLive);
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    witness.machine.online();
    cluster.pass(10_000);

    assertThat(desk.replica().history().editsOf(WRITE, 1, 3)).isEqualTo(plan);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPatchMergesWithLiveTypingAndRaisesNoAlarm(boolean isAHomeDown) {
    OpenStory desk = openBeforeAPatch();
    OpenStory script = scriptBeside(isAHomeDown);

    script.take(planIn(script));
    desk.insert(0, "Unconfirmed. ");
    cluster.pass(10_000);

    assertThat(desk.replica().text()).isEqualTo("Unconfirmed. Dead: 13");
    assertNoAlarm();
  }

  @Test
  @KnownBug("the write's steps while a home is down")
  void aWriteThatCrossesItsCancellationIsDecidedByTwoHomes() {
    OpenStory desk = openBeforeAPatch();
    OpenStory slow = cluster.laptop("ana", cluster.servers.getFirst(), true).open("roll");
    OpenStory next = cluster.laptop("ana", cluster.servers.getLast(), true).open("roll");
    cluster.servers.get(1).process().pause();
    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(cluster.servers.getFirst());

    slow.take(planIn(slow));
    next.take(List.of(PutField.cancellationOf(WRITE)));
    cluster.pass(500);
    mend.run();
    cluster.pass(60_000);
    int meanwhile = desk.replica().history().count(WRITE);
    assertNoAlarm();

    assertThat(meanwhile).as("the write's steps while a home is down").isGreaterThan(1);
  }

  @Test
  void aPatchMergesWithAKeyThatIsSavedWhileItIsPlanned() {
    OpenStory desk = openBeforeAPatch();
    OpenStory script = cluster.laptop("ana", cluster.servers.getFirst(), true).open("roll");
    cluster.pass(5_000);
    List<Edit> plan = planIn(script);
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);

    script.take(plan);
    cluster.pass(10_000);

    // A laptop, unlike a node, would make a refused write again under another author.
    assertThat(desk.replica().history().count(WRITE)).isEqualTo(plan.getLast().end());
    assertNoAlarm();
  }

  private OpenStory scriptBeside(boolean isAHomeDown) {
    if (isAHomeDown) {
      cluster.servers.get(1).process().pause();
    }
    OpenStory script = cluster.laptop("ana", cluster.servers.getFirst(), true).open("roll");
    cluster.pass(5_000);
    return script;
  }

  private String savedText() {
    return Replica.load(cluster.savedBatches("roll")).text();
  }

  private void assertNoAlarm() {
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.DISPUTES_TOTAL) == 0);
  }

  private OpenStory openBeforeAPatch() {
    return openBeforeAWrite("");
  }

  private OpenStory openBeforeAPut() {
    return openBeforeAWrite(new PutPrecondition(Set.of(Section.BODY), 7, LossStamp.NONE).spelled());
  }

  private OpenStory openBeforeAWrite(String opening) {
    OpenStory desk = ben.open("roll");
    desk.insert(0, "Dead: 1");
    cluster
        .laptop("ana", cluster.servers.getLast(), true)
        .open("roll")
        .take(
            List.of(
                new Edit.Field(WRITE, 0, new CausalStamp(0, List.of()), PutField.NAME, opening)));
    cluster.pass(500);
    return desk;
  }

  private static List<Edit> planIn(OpenStory read) {
    Id last = read.replica().idAt(6);
    String record = PutField.recordPrefix(Section.BODY.fieldName()) + "request text";
    return List.of(
        new Edit.Field(WRITE, 1, new CausalStamp(0, List.of(last), 2), PutField.NAME, record),
        new Edit.Insert(WRITE, 2, null, last, Side.RIGHT, "3"));
  }
}
