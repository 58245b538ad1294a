package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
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

  @Test
  @KnownBug("the text once the write's node is back")
  void anUnansweredWriteDoesNotLandBesideAKeyThatWasSavedSince() {
    OpenStory desk = cluster.laptop("ben", cluster.servers.getLast(), true).open("roll");
    desk.insert(0, "Dead: 1");
    cluster.pass(500);
    Server first = cluster.servers.getFirst();
    Laptop script = cluster.laptop("ana", first, true);
    OpenStory read = script.open("roll");
    read.take(List.of(new Edit.Field(WRITE, 0, new CausalStamp(0, List.of()), PutField.NAME, "")));
    cluster.pass(500);

    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(first);
    read.take(planIn(read));
    cluster.pass(500);
    script.machine.offline();
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    assertThat(desk.replica().text()).isEqualTo("Unconfirmed. Dead: 1");
    mend.run();
    cluster.pass(10_000);

    assertThat(desk.replica().text())
        .as("the text once the write's node is back")
        .isEqualTo("Unconfirmed. Dead: 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCureMustLetAWriteMergeWithLiveTypingAndRaiseNoAlarm(boolean isAHomeDown) {
    OpenStory desk = openBeforeAWrite(cluster.servers.getLast());
    if (isAHomeDown) {
      cluster.servers.get(1).process().pause();
    }
    OpenStory script = cluster.laptop("ana", cluster.servers.getFirst(), true).open("roll");
    cluster.pass(5_000);

    script.take(planIn(script));
    desk.insert(0, "Unconfirmed. ");
    cluster.pass(10_000);

    assertThat(desk.replica().text()).isEqualTo("Unconfirmed. Dead: 13");
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.DISPUTES_TOTAL) == 0);
  }

  @Test
  @KnownBug("the write's steps while a home is down")
  void aWriteThatCrossesItsCancellationIsDecidedByTwoHomes() {
    OpenStory desk = openBeforeAWrite(cluster.servers.getLast());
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
    assertThat(cluster.servers).anyMatch(it -> it.node.meter(Meter.DISPUTES_TOTAL) > 0);

    assertThat(meanwhile).as("the write's steps while a home is down").isGreaterThan(1);
  }

  @Test
  void soMustItIfAKeyIsSavedWhileTheWriteIsBeingPlanned() {
    OpenStory desk = openBeforeAWrite(cluster.servers.getLast());
    OpenStory script = cluster.laptop("ana", cluster.servers.getFirst(), true).open("roll");
    cluster.pass(5_000);
    List<Edit> plan = planIn(script);
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);

    script.take(plan);
    cluster.pass(10_000);

    // A laptop, unlike a node, would make a refused write again under another author.
    assertThat(desk.replica().history().count(WRITE)).isEqualTo(plan.getLast().end());
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.DISPUTES_TOTAL) == 0);
  }

  private OpenStory openBeforeAWrite(Server server) {
    OpenStory desk = cluster.laptop("ben", server, true).open("roll");
    desk.insert(0, "Dead: 1");
    cluster
        .laptop("ana", server, true)
        .open("roll")
        .take(List.of(new Edit.Field(WRITE, 0, new CausalStamp(0, List.of()), PutField.NAME, "")));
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
